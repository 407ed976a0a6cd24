package coordinator

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/cluster/peer"
	"github.com/phasordb/phasordb/internal/control/configstore"
	"github.com/phasordb/phasordb/internal/control/configstore/etcd"
	"github.com/phasordb/phasordb/internal/journal/protocol"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/test/simulation/memetcd"
	"github.com/phasordb/phasordb/test/simulation/network"
	"github.com/phasordb/phasordb/test/simulation/virtual"
)

const (
	testRangeCount = 12
	testGroupSize  = 3
	// settleTime is longer than every timeout and interval of a coordinator. The clock is virtual.
	settleTime = 10 * time.Second
	// requestTime covers a short sequence of config store requests.
	requestTime = 40 * time.Millisecond
	seedCount   = 5
)

var errConnectionRefused = errors.New("connection refused")

// taskT is the testing.T of a virtual task. The loop recovers a task's panic, but not runtime.Goexit.
type taskT struct{ *testing.T }

func (taskT) FailNow() { panic("an assertion failed") }

// testCluster runs real coordinators and config store clients against an in-memory etcd
// and fake peers. All of them are tasks of one virtual process, so they need no locks.
type testCluster struct {
	peer.Network
	t         taskT
	scheduler task.Scheduler
	store     *configstore.Store
	// stopFirstCoordinator stops the coordinator that startTestCluster starts.
	stopFirstCoordinator context.CancelFunc
	// The keys are the addresses.
	nodes    map[string]*fakeNode
	replicas map[string]*fakeReplica
	// openedConnectionCounts has the argument of each call of OpenConnections.
	openedConnectionCounts []int
}

// runTest runs body on a new cluster for each seed, which determines the order of the tasks.
func runTest(t *testing.T, body func(taskT, *testCluster)) {
	for seed := range uint64(seedCount) {
		loop := virtual.NewLoop(seed)
		process := loop.NewProcess("test")
		host := network.New(loop, func() time.Duration { return 100 * time.Microsecond }).AddHost()
		host.AddAddress("etcd")
		endpoint := host.NewEndpoint(process)
		members := memetcd.NewCluster(loop, []string{"etcd"})
		members.StartMember(0, endpoint)
		isFinished := false
		process.Go(func() {
			c := startTestCluster(taskT{t}, process.GetScheduler(), members.NewConnector(endpoint))
			body(c.t, c)
			isFinished = true
			loop.Stop()
		})
		loop.Schedule(time.Hour, loop.Stop)
		require.NoError(t, loop.Run(), "seed %d", seed)
		require.True(t, isFinished, "seed %d", seed)
	}
}

// startTestCluster returns one coordinator, the group "a", and the nodes 1 to 3 with four ranges each.
func startTestCluster(t taskT, scheduler task.Scheduler, connect etcd.Connector) *testCluster {
	store, err := configstore.Open(scheduler, connect)
	require.NoError(t, err)
	require.NoError(t, store.CreateCluster(t.Context(), testRangeCount))
	require.NoError(t, store.Load(t.Context()))
	c := &testCluster{t: t, scheduler: scheduler, store: store, nodes: map[string]*fakeNode{}, replicas: map[string]*fakeReplica{}}
	c.addGroup("a")
	for id := range cluster.JournalID(3) {
		c.addNode(id + 1)
	}
	_, c.stopFirstCoordinator = c.startCoordinator()
	c.advanceTime(settleTime)
	require.Equal(t, rangeCounts{1: 4, 2: 4, 3: 4}, c.countRanges())
	return c
}

// advanceTime also leaves time for the requests that start at the end of duration.
func (c *testCluster) advanceTime(duration time.Duration) {
	c.scheduler.Sleep(c.t.Context(), duration+requestTime)
}

func (c *testCluster) startCoordinator() (*Coordinator, context.CancelFunc) {
	ctx, stop := context.WithCancel(c.t.Context())
	dependencies := Dependencies{Scheduler: c.scheduler, Network: c, OpenConfigStore: c.store.Redial}
	coordinator := New(dependencies, Config{RangeCount: testRangeCount})
	c.scheduler.Go(func() { require.ErrorIs(c.t, coordinator.Run(ctx), context.Canceled) })
	return coordinator, stop
}

func (c *testCluster) commitStep(step cluster.Step) {
	require.NoError(c.t, c.store.Commit(c.t.Context(), c.store.Snapshot(), []cluster.Step{step}))
}

func (c *testCluster) updateState(decide cluster.Decision) {
	_, err := c.store.Update(c.t.Context(), decide)
	require.NoError(c.t, err)
}

func (c *testCluster) addGroup(group string) {
	for member := range testGroupSize {
		id := cluster.ReplicaID{Group: group, Member: member}
		c.replicas[id.String()] = &fakeReplica{cluster: c, group: group}
		c.commitStep(cluster.Step{Replica: &cluster.Replica{ID: id, GroupSize: testGroupSize, Address: id.String()}})
	}
}

func (c *testCluster) addNode(id cluster.JournalID) {
	c.nodes[id.String()] = &fakeNode{store: c.store, journal: id}
	c.commitStep(cluster.Step{Journal: &cluster.Journal{ID: id, Node: id.String(), Address: id.String(), Group: "a"}})
}

func (c *testCluster) Node(address string) peer.Node { return c.nodes[address] }

func (c *testCluster) Replica(address string) peer.Replica { return c.replicas[address] }

func (c *testCluster) getNode(id cluster.JournalID) *fakeNode { return c.nodes[id.String()] }

func (c *testCluster) getReplica(group string, member int) *fakeReplica {
	return c.replicas[cluster.ReplicaID{Group: group, Member: member}.String()]
}

type rangeCounts = map[cluster.JournalID]int

func (c *testCluster) countRanges() rangeCounts {
	counts := rangeCounts{}
	for _, r := range c.store.Snapshot().Ranges {
		counts[r.Owner]++
	}
	return counts
}

// listPendingSlices returns the pending slices of all ranges. A fakeNode never replays them.
func (c *testCluster) listPendingSlices() (pending []cluster.Slice) {
	for _, r := range c.store.Snapshot().Ranges {
		pending = append(pending, r.Pending...)
	}
	return pending
}

type fakeNode struct {
	peer.Node
	store   *configstore.Store
	journal cluster.JournalID

	omitsHeartbeats, refusesRequests, isGroupFixed bool
	isJournalNearlyFull                            bool
	requestedGroup                                 string
	unflushedBytes                                 int64
	pointsPerSecond, backlogPointsPerSecond        float64
	flushCount                                     int
}

func (n *fakeNode) crash() {
	n.omitsHeartbeats = true
	n.refusesRequests = true
}

func (n *fakeNode) GetNodeStatus(context.Context, *pb.GetNodeStatusRequest) (*pb.NodeStatus, error) {
	if n.refusesRequests {
		return nil, errConnectionRefused
	}
	revision := n.store.Snapshot().Revision
	return &pb.NodeStatus{Journal: uint64(n.journal), Revision: revision, IsGroupFixed: n.isGroupFixed, BacklogPointsPerSecond: n.backlogPointsPerSecond,
		IsJournalNearlyFull: n.isJournalNearlyFull, UnflushedJournalBytes: n.unflushedBytes, RecentPointsPerSecond: &n.pointsPerSecond}, nil
}

func (n *fakeNode) Flush(context.Context, *pb.FlushRequest) (*pb.FlushResponse, error) {
	n.flushCount++
	return &pb.FlushResponse{}, nil
}

func (n *fakeNode) HandOff(ctx context.Context, request *pb.HandOffRequest) (*pb.HandOffResponse, error) {
	var moves []cluster.Move
	for _, move := range request.Moves {
		moved := cluster.RangeEpoch{Range: move.Range, Epoch: move.Epoch}
		moves = append(moves, cluster.Move{RangeEpoch: moved, Target: cluster.JournalID(move.Target)})
	}
	_, err := n.store.Update(ctx, cluster.HandOff(n.journal, 0, moves))
	return &pb.HandOffResponse{}, err
}

func (n *fakeNode) ChangeGroup(_ context.Context, request *pb.ChangeGroupRequest) (*pb.ChangeGroupResponse, error) {
	n.requestedGroup = request.Group
	return &pb.ChangeGroupResponse{}, nil
}

type fakeReplica struct {
	peer.Replica
	cluster *testCluster
	group   string

	isDown, abstains, refusesTail bool
	// lastSequence is the last record of every journal. None is known to be committed.
	lastSequence uint64
	sealLatency  time.Duration
	afterSeal    func() // It may be nil.
}

func (r *fakeReplica) WatchWriters(
	ctx context.Context, _ *pb.WatchWritersRequest, consume func(*pb.WatchWritersResponse) error,
) error {
	for ctx.Err() == nil && !r.isDown {
		if err := consume(r.makeReport()); err != nil {
			return err
		}
		r.cluster.scheduler.Sleep(ctx, protocol.HeartbeatInterval)
	}
	return errConnectionRefused
}

func (r *fakeReplica) makeReport() *pb.WatchWritersResponse {
	report := &pb.WatchWritersResponse{}
	for _, journal := range r.cluster.store.Snapshot().ListOpenJournals() {
		switch {
		case journal.Group != r.group:
		case r.cluster.getNode(journal.ID).omitsHeartbeats:
			report.Failed = append(report.Failed, uint64(journal.ID))
		default:
			report.Alive = append(report.Alive, uint64(journal.ID))
		}
	}
	return report
}

func (r *fakeReplica) Seal(ctx context.Context, _ *pb.SealRequest) (*pb.SealResponse, error) {
	if r.isDown {
		return nil, errConnectionRefused
	}
	response := &pb.SealResponse{Abstains: r.abstains}
	for index := range r.lastSequence {
		response.Tail = append(response.Tail, &pb.Record{Sequence: index + 1})
	}
	if r.afterSeal != nil {
		r.afterSeal()
	}
	r.cluster.scheduler.Sleep(ctx, r.sealLatency)
	return response, ctx.Err()
}

func (r *fakeReplica) StoreTail(_ context.Context, request *pb.StoreTailRequest) (*pb.StoreTailResponse, error) {
	if r.isDown || r.refusesTail {
		return nil, errConnectionRefused
	}
	last := request.Records[len(request.Records)-1]
	r.lastSequence = max(r.lastSequence, last.Sequence)
	return &pb.StoreTailResponse{}, nil
}
