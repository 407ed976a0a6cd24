package node

import (
	"cmp"
	"context"
	"errors"
	"io"
	"sync"
	"sync/atomic"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/cluster/peer"
	"github.com/phasordb/phasordb/internal/control/configstore"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/platform/transport"
)

// fakeConfigStore commits every step at once.
type fakeConfigStore struct {
	ConfigStore
	mutex      sync.Mutex
	state      *cluster.State
	superseded task.Broadcast

	refusesUpdates atomic.Bool
	refusedCount   atomic.Int64
}

func (c *fakeConfigStore) LimitMirror()                    {}
func (c *fakeConfigStore) SetOwner(cluster.JournalID)      {}
func (c *fakeConfigStore) Load(context.Context) error      { return nil }
func (*fakeConfigStore) ProbeCommit(context.Context) error { return nil }

func (c *fakeConfigStore) WaitForQuorum(context.Context) error { return nil }
func (c *fakeConfigStore) IsBlocked() bool                     { return false }

func (c *fakeConfigStore) ListRegisteredNodes(context.Context) ([]configstore.Registration, error) {
	return nil, nil
}

func (c *fakeConfigStore) ReadState(context.Context) (*cluster.State, error) {
	return c.Snapshot(), nil
}

func (c *fakeConfigStore) ReadVersion(context.Context) (*cluster.State, error) {
	return c.Snapshot(), nil
}

func (c *fakeConfigStore) ReadIsOpen(_ context.Context, id cluster.JournalID) (bool, error) {
	return c.Snapshot().IsOpen(id), nil
}

func (c *fakeConfigStore) ReadMarkedState(context.Context) (*cluster.State, error) {
	return c.Snapshot(), nil
}

func (c *fakeConfigStore) AdvanceCheckpointedRevision(ctx context.Context, _ int64, save func(context.Context, *cluster.State) error) (int64, error) {
	state := c.Snapshot()
	return state.Revision, save(ctx, state)
}

func (c *fakeConfigStore) Snapshot() *cluster.State {
	state, _ := c.Watch()
	return state
}

func (c *fakeConfigStore) Watch() (*cluster.State, <-chan struct{}) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.state, c.superseded.Next()
}

func (c *fakeConfigStore) WaitUntil(ctx context.Context, condition func(*cluster.State) bool) (*cluster.State, error) {
	for ctx.Err() == nil {
		state, superseded := c.Watch()
		if condition(state) {
			return state, nil
		}
		task.System.Wait(ctx, superseded)
	}
	return nil, ctx.Err()
}

func (c *fakeConfigStore) Follow(ctx context.Context, apply func(*cluster.State)) {
	for ctx.Err() == nil {
		state, superseded := c.Watch()
		apply(state)
		task.System.Wait(ctx, superseded)
	}
}

func (c *fakeConfigStore) Commit(ctx context.Context, _ *cluster.State, steps []cluster.Step) error {
	_, err := c.Update(ctx, func(*cluster.State) ([]cluster.Step, error) { return steps, nil })
	return err
}

func (c *fakeConfigStore) Update(_ context.Context, decide cluster.Decision) (*cluster.State, error) {
	if c.refusesUpdates.Load() {
		c.refusedCount.Add(1)
		return nil, errors.New("the config store refuses updates")
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	steps, err := decide(c.state)
	for _, step := range steps {
		next := c.state.Clone()
		next.Revision++
		switch {
		case step.Range != nil:
			step.Range.Revision = next.Revision
			next.Ranges[step.Range.Index] = step.Range
		case step.Replica != nil:
			step.Replica.Revision = next.Revision
			next.Replicas[step.Replica.ID] = step.Replica
		case step.Settings != nil:
			next.Settings = *step.Settings
		case step.DeleteJournal != nil:
			delete(next.Journals, step.DeleteJournal.ID)
		default:
			step.Journal.CreateRevision = cmp.Or(step.Journal.CreateRevision, next.Revision)
			next.Journals[step.Journal.ID] = step.Journal
		}
		c.state = next
		c.superseded.Notify()
	}
	return c.state, err
}

// fakeStream is the node's end of a stream.
type fakeStream struct {
	backlogBytes atomic.Int64

	ctx    context.Context
	cancel context.CancelFunc
	input  chan pb.Message
	// consume receives each encoded message that the node sends.
	consume func(encoded []byte)
}

const lengthPrefixBytes = 4

func newFakeStream(ctx context.Context) *fakeStream {
	ctx, cancel := context.WithCancel(ctx)
	return &fakeStream{ctx: ctx, cancel: cancel, input: make(chan pb.Message, 1000)}
}

func (s *fakeStream) Send(message pb.Message)              { s.SendFrame(transport.EncodeFrame(message)) }
func (s *fakeStream) SendFrame(frame []byte)               { s.consume(frame[lengthPrefixBytes:]) }
func (s *fakeStream) BacklogBytes() int                    { return int(s.backlogBytes.Load()) }
func (s *fakeStream) Serve(receive func(bool) error) error { return receive(true) }
func (s *fakeStream) HasBufferedFrame() bool               { return len(s.input) > 0 }
func (s *fakeStream) DiscardInput(time.Duration)           {}
func (s *fakeStream) Close()                               { s.cancel() }
func (s *fakeStream) isClosed() bool                       { return s.ctx.Err() != nil }

func (s *fakeStream) ReadFrame() ([]byte, error) {
	select {
	case message := <-s.input:
		return transport.EncodeFrame(message)[lengthPrefixBytes:], nil
	case <-s.ctx.Done():
		return nil, io.EOF
	}
}

func (s *fakeStream) Receive(message pb.Message) error {
	frame, err := s.ReadFrame()
	if err != nil {
		return err
	}
	decodeMessage(frame, message)
	return nil
}

func decodeMessage[Message pb.Message](encoded []byte, message Message) Message {
	if err := proto.Unmarshal(encoded, any(message).(proto.Message)); err != nil {
		panic(err)
	}
	return message
}

// fakeJournal is a journal group of one replica.
type fakeJournal struct {
	// namesNode answers the calls of ListFormerNames.
	namesNode atomic.Pointer[Node]
	peer.Network
	// readClock, unless nil, replaces time.Now on the replica.
	readClock func() time.Time

	mutex    sync.Mutex
	behavior journalBehavior
	// stream is the newest connection, and lastSequence and lastRound are what it has received.
	stream       *fakeStream
	lastSequence uint64
	lastRound    uint64
}

type journalBehavior struct {
	isSilent, isSealed, isFull bool
	freeBytes                  int64 // What remains of the quota if isFull.
}

func (j *fakeJournal) HoldPresence(context.Context, string, cluster.JournalID) error {
	return errors.ErrUnsupported
}

func (j *fakeJournal) DialAppends(ctx context.Context, _ string) (transport.Stream, error) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	j.stream = newFakeStream(ctx)
	j.stream.consume = j.receiveRequest
	j.lastSequence, j.lastRound = 0, 0
	j.behavior.isSealed = false // A node reconnects after a seal only with a new journal.
	return j.stream, nil
}

func (j *fakeJournal) receiveRequest(encoded []byte) {
	request := decodeMessage(encoded, new(pb.AppendRequest))
	j.mutex.Lock()
	defer j.mutex.Unlock()
	j.lastSequence = max(j.lastSequence, request.Record.GetSequence())
	j.lastRound = max(j.lastRound, request.Round)
	j.sendResponse()
}

// sendResponse requires the mutex.
func (j *fakeJournal) sendResponse() {
	if j.behavior.isSilent {
		return
	}
	usage := &pb.JournalUsage{QuotaBytes: 1 << 30, FreeMemoryBytes: 1 << 30}
	if j.behavior.isFull {
		usage.UsedBytes = usage.QuotaBytes - j.behavior.freeBytes
	}
	j.stream.input <- &pb.AppendResponse{
		Durable: j.lastSequence, Round: j.lastRound, Sealed: j.behavior.isSealed, Usage: usage,
	}
}

func (j *fakeJournal) setBehavior(behavior journalBehavior) {
	j.mutex.Lock()
	j.behavior = behavior
	j.sendResponse()
	j.mutex.Unlock()
	synctest.Wait()
}

func (j *fakeJournal) getLastSequence() uint64 {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	return j.lastSequence
}

func (j *fakeJournal) Node(string) peer.Node { return unconfirmedNode{namesNode: j.namesNode.Load()} }

// unconfirmedNode is the writer of any other journal.
type unconfirmedNode struct {
	peer.Node
	namesNode *Node
}

func (n unconfirmedNode) ListFormerNames(ctx context.Context, request *pb.ListFormerNamesRequest) (*pb.ListFormerNamesResponse, error) {
	if n.namesNode == nil {
		return nil, io.ErrClosedPipe
	}
	return n.namesNode.ListFormerNames(ctx, request)
}

func (unconfirmedNode) FindProbe(context.Context, *pb.FindProbeRequest) (*pb.FindProbeResponse, error) {
	return &pb.FindProbeResponse{}, nil
}

func (unconfirmedNode) GetPins(context.Context, *pb.GetPinsRequest) (*pb.GetPinsResponse, error) {
	return nil, io.ErrClosedPipe
}

func (*fakeJournal) DialLoop(context.Context, string, string) (transport.Stream, error) {
	return nil, io.ErrClosedPipe
}

// fakeReplica adds a clock to the replica of a test, which may be nil.
type fakeReplica struct {
	peer.Replica
	readClock func() time.Time
}

func (j *fakeJournal) Replica(address string) peer.Replica {
	if j.Network == nil {
		return fakeReplica{nil, j.readClock}
	}
	return fakeReplica{j.Network.Replica(address), j.readClock}
}

func (r fakeReplica) GetReplicaStatus(context.Context, *pb.GetReplicaStatusRequest) (*pb.ReplicaStatus, error) {
	if r.readClock != nil {
		return &pb.ReplicaStatus{Time: r.readClock().UnixNano()}, nil
	}
	return &pb.ReplicaStatus{Time: time.Now().UnixNano()}, nil
}
