package snapshot

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/cluster/peer"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/storage/objectstore/memory"
	"github.com/phasordb/phasordb/series"
)

// The service under test runs on the node "a". Range 0 belongs to it, and range 1 to the node "b".
const journalA, journalB cluster.JournalID = 1, 2

// fakeCluster is the config store and the network of a Service.
type fakeCluster struct {
	peer.Network
	service *Service
	// beforeCapture can delay or fail each call of CaptureRanges.
	beforeCapture func(ctx context.Context, address string, request *pb.CaptureRangesRequest) error
	checkpoint    *cluster.State

	mutex sync.Mutex
	state *cluster.State
}

func newFakeCluster() *fakeCluster {
	c := &fakeCluster{state: cluster.NewState(1, 2)}
	c.beforeCapture = func(context.Context, string, *pb.CaptureRangesRequest) error { return nil }
	c.state.Journals[journalA] = &cluster.Journal{ID: journalA, Node: "a", Address: "a", State: cluster.Open}
	c.state.Journals[journalB] = &cluster.Journal{ID: journalB, Node: "b", Address: "b", State: cluster.Open}
	c.state.Ranges[0].Owner, c.state.Ranges[1].Owner = journalA, journalB
	c.service = NewService(Dependencies{
		Scheduler: task.System, Network: c, ConfigStore: c, Objects: memory.New(),
		WaitUntilWritable: func(context.Context) (cluster.JournalID, error) { return journalA, nil },
		ResolveTicket:     func(*pb.CallTicket) (cluster.Ticket, error) { return c.Snapshot().IssueTicket(journalA) },
		SaveCheckpoint: func(_ context.Context, state *cluster.State) error {
			c.checkpoint = state
			return nil
		},
	})
	return c
}

func (c *fakeCluster) createSnapshot(t *testing.T, name string) series.SnapshotID {
	created, err := c.service.CreateSnapshot(t.Context(), &pb.CreateSnapshotRequest{Name: name})
	require.NoError(t, err)
	return series.SnapshotID(created.Id)
}

// takeOverNodeB gives its range to the node "a".
func (c *fakeCluster) takeOverNodeB() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.state = c.state.Clone()
	delete(c.state.Journals, journalB)
	c.state.Ranges[1] = &cluster.Range{Index: 1, Owner: journalA}
}

func (c *fakeCluster) Snapshot() *cluster.State {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.state
}

func (c *fakeCluster) ReadState(context.Context) (*cluster.State, error) { return c.Snapshot(), nil }

func (c *fakeCluster) SynchronizeSnapshots(ctx context.Context) (*cluster.State, error) {
	return c.ReadState(ctx)
}

func (c *fakeCluster) WaitUntil(ctx context.Context, isReached func(*cluster.State) bool) (*cluster.State, error) {
	for !isReached(c.Snapshot()) {
		if !task.System.Sleep(ctx, 10*time.Millisecond) {
			return nil, ctx.Err()
		}
	}
	return c.Snapshot(), nil
}

func (c *fakeCluster) Update(_ context.Context, decide cluster.Decision) (*cluster.State, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	steps, err := decide(c.state)
	c.state = c.state.Clone()
	for _, step := range steps {
		if step.Snapshot != nil {
			c.state.Snapshots[step.Snapshot.Name] = step.Snapshot
		} else {
			delete(c.state.Snapshots, step.DeleteSnapshot.Name)
		}
	}
	return c.state, err
}

func (c *fakeCluster) Node(address string) peer.Node { return fakeNode{cluster: c, address: address} }

// fakeNode returns its address as the root of each range, and has no stream.
type fakeNode struct {
	peer.Node
	cluster *fakeCluster
	address string
}

func (n fakeNode) CaptureRanges(ctx context.Context, request *pb.CaptureRangesRequest) (*pb.CaptureRangesResponse, error) {
	response := new(pb.CaptureRangesResponse)
	for range request.Ranges {
		response.Roots = append(response.Roots, []byte(n.address))
	}
	return response, n.cluster.beforeCapture(ctx, n.address, request)
}

func (fakeNode) GetNodeStatus(context.Context, *pb.GetNodeStatusRequest) (*pb.NodeStatus, error) {
	return &pb.NodeStatus{}, nil
}

func (n fakeNode) HandOff(_ context.Context, request *pb.HandOffRequest) (*pb.HandOffResponse, error) {
	c := n.cluster
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.state = c.state.Clone()
	for _, move := range request.Moves {
		c.state.Ranges[move.Range] = c.state.Ranges[move.Range].Transfer(cluster.JournalID(move.Target), 0)
	}
	return &pb.HandOffResponse{}, nil
}
