package storeidentity

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/cluster/peer"
	"github.com/phasordb/phasordb/internal/control/checkpoint"
	"github.com/phasordb/phasordb/internal/control/storeset"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/internal/storage/objectstore/memory"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/series"
)

// testCluster is a config store, and nodes whose addresses are their journal IDs.
type testCluster struct {
	peer.Network
	state *cluster.State
	nodes map[string]*Confirmation
	// afterAnswer, if set, runs while an answer is in transit.
	afterAnswer func()
}

func (c *testCluster) Snapshot() *cluster.State                          { return c.state }
func (c *testCluster) ReadState(context.Context) (*cluster.State, error) { return c.state, nil }

func (c *testCluster) Watch() (*cluster.State, <-chan struct{}) { return c.state, nil }

func (c *testCluster) makeStores(objects objectstore.Store, locationDigest string) *storeset.Set {
	return storeset.New(task.System, c, "", storeset.Config{Objects: objects, LocationDigest: locationDigest})
}

func (c *testCluster) makeDependencies(objects objectstore.Store) Dependencies {
	return Dependencies{
		Scheduler: task.System, Network: c, ConfigStore: c, Stores: c.makeStores(objects, ""),
		NewPresenceCheck: func(objects objectstore.Store) PresenceCheck { return tree.NewPresenceCheck(objects) },
	}
}

func (c *testCluster) Node(address string) peer.Node { return testNode{cluster: c, address: address} }

type testNode struct {
	peer.Node
	cluster *testCluster
	address string
}

func (n testNode) FindProbe(ctx context.Context, request *pb.FindProbeRequest) (*pb.FindProbeResponse, error) {
	c, address := n.cluster, n.address
	if c.nodes[address] == nil {
		return nil, errors.New("connection refused")
	}
	if c.afterAnswer != nil {
		defer c.afterAnswer()
	}
	return c.nodes[address].Answer(ctx, request)
}

func (c *testCluster) addNode(id cluster.JournalID, objects objectstore.Store) *Confirmation {
	c.state.Journals[id] = &cluster.Journal{ID: id, CreateRevision: int64(id), Address: id.String()}
	c.nodes[id.String()] = NewConfirmation(c.makeDependencies(objects), id)
	return c.nodes[id.String()]
}

func newTestCluster(t *testing.T) (*testCluster, objectstore.Store) {
	c, objects := &testCluster{state: cluster.NewState(7, 1), nodes: map[string]*Confirmation{}}, memory.New()
	c.state.Revision, c.state.Ranges[0].Epoch = 1, 1
	require.NoError(t, checkpoint.Save(t.Context(), objects, c.state))
	return c, objects
}

// flush commits a new root, and returns the name of its object.
func (c *testCluster) flush(t *testing.T, objects objectstore.Store) string {
	buffer, stream := new(memtable.Buffer), series.Named("a")
	buffer.Describe(stream)
	deltas := map[series.StreamID][]memtable.Delta{stream.ID: {buffer.Snapshot()}}
	roots, err := tree.NewStore(objects, 0).Flush(t.Context(), "flush", []tree.RangeUpdate{{RangeState: tree.RangeState{Deltas: deltas}}})
	require.NoError(t, err)
	c.state.Ranges[0].Root = roots[0]
	c.state.Revision++
	return "flush-0"
}

func copyStore(t *testing.T, source objectstore.Store) objectstore.Store {
	copied := memory.New()
	for info, err := range source.List(t.Context(), "") {
		require.NoError(t, err)
		data, err := source.ReadAt(t.Context(), info.Name, 0, int(info.Size))
		require.NoError(t, err)
		require.NoError(t, copied.Put(t.Context(), info.Name, data))
	}
	return copied
}

func TestOnlyNodesOnTheStoreOfTheOldestAreConfirmed(t *testing.T) {
	c, objects := newTestCluster(t)
	oldest, same, onCopy := c.addNode(1, objects), c.addNode(2, objects), c.addNode(3, copyStore(t, objects))
	require.ErrorIs(t, same.Attempt(t.Context(), time.Minute), ErrUnconfirmed)
	require.ErrorIs(t, onCopy.Attempt(t.Context(), time.Minute), ErrUnconfirmed)
	require.NoError(t, oldest.Attempt(t.Context(), time.Minute))
	require.NoError(t, same.Attempt(t.Context(), time.Minute))
	require.ErrorIs(t, onCopy.Attempt(t.Context(), time.Minute), ErrWrongStore)
	for info, err := range objects.List(t.Context(), ProbePrefix) {
		require.NoError(t, err)
		t.Errorf("object %s remains", info.Name)
	}
}

func TestNodeThatBecomesTheOldestDoesNotOverruleAConfirmedOne(t *testing.T) {
	c, objects := newTestCluster(t)
	first, onCopy, third := c.addNode(1, objects), c.addNode(2, copyStore(t, objects)), c.addNode(3, objects)
	require.NoError(t, first.Attempt(t.Context(), time.Minute))
	require.NoError(t, third.Attempt(t.Context(), time.Minute))
	c.state.Journals[1].State = cluster.Sealing
	require.ErrorIs(t, onCopy.Attempt(t.Context(), time.Minute), ErrWrongStore)
}

func TestOldestNodeWaitsUntilASilentOneIsSealed(t *testing.T) {
	c, objects := newTestCluster(t)
	oldest := c.addNode(1, objects)
	c.state.Journals[2] = &cluster.Journal{ID: 2, CreateRevision: 2}
	require.ErrorIs(t, oldest.Attempt(t.Context(), time.Minute), ErrUnconfirmed)
	c.state.Journals[2].State = cluster.Sealing
	require.NoError(t, oldest.Attempt(t.Context(), time.Minute))
}

func TestLateAnswerOfASealedNodeConfirmsNothing(t *testing.T) {
	c, objects := newTestCluster(t)
	first, second := c.addNode(1, objects), c.addNode(2, objects)
	require.NoError(t, first.Attempt(t.Context(), time.Minute))
	c.afterAnswer = func() { c.state.Journals[1].State = cluster.Sealing }
	require.ErrorIs(t, second.Attempt(t.Context(), time.Minute), ErrUnconfirmed)
}

func TestCopyIsAcceptedWithoutOtherNodesOnlyIfItHasTheLastFlush(t *testing.T) {
	c, objects := newTestCluster(t)
	outdated := copyStore(t, objects)
	c.flush(t, objects)
	require.ErrorIs(t, c.addNode(1, memory.New()).Attempt(t.Context(), time.Minute), ErrWrongStore)
	require.ErrorIs(t, c.addNode(1, outdated).Attempt(t.Context(), time.Minute), ErrWrongStore)
	require.NoError(t, c.addNode(1, copyStore(t, objects)).Attempt(t.Context(), time.Minute))
}

func TestDamagedStoreIsAcceptedSoThatItCanBeRepaired(t *testing.T) {
	c, objects := newTestCluster(t)
	name := c.flush(t, objects)
	require.NoError(t, checkpoint.Save(t.Context(), objects, c.state))
	withDamagedCheckpoint := copyStore(t, objects)
	for info, err := range objects.List(t.Context(), checkpoint.Prefix) {
		require.NoError(t, err)
		require.NoError(t, withDamagedCheckpoint.Put(t.Context(), info.Name, []byte("damaged")))
	}
	require.NoError(t, CheckContents(t.Context(), c.makeDependencies(withDamagedCheckpoint)))
	require.NoError(t, objects.Delete(t.Context(), []string{name}))
	require.NoError(t, CheckContents(t.Context(), c.makeDependencies(objects)))
}

func TestClusterThatWasOpenedFromACopyRefusesTheOriginalStore(t *testing.T) {
	c, original := newTestCluster(t)
	c.flush(t, original)
	copied := copyStore(t, original)
	c.state.Generation, c.state.Revision = 1, 1
	require.NoError(t, checkpoint.Save(t.Context(), copied, c.state))
	require.ErrorIs(t, c.addNode(1, original).Attempt(t.Context(), time.Minute), ErrWrongStore)
	require.NoError(t, c.addNode(1, copied).Attempt(t.Context(), time.Minute))
}

func TestStoreWithOnlyAFenceOfTheGenerationIsRefused(t *testing.T) {
	c, original := newTestCluster(t)
	c.flush(t, original)
	require.NoError(t, checkpoint.Fence(t.Context(), original, c.state.ClusterID, 1))
	c.state.Generation, c.state.Revision = 1, 1
	require.ErrorIs(t, c.addNode(1, original).Attempt(t.Context(), time.Minute), ErrWrongStore)
}

func TestOriginalStoreIsRefusedAfterAFlushToItsCopy(t *testing.T) {
	c, original := newTestCluster(t)
	copied := copyStore(t, original)
	require.NoError(t, c.addNode(1, copied).Attempt(t.Context(), time.Minute))
	c.flush(t, copied)
	require.ErrorIs(t, c.addNode(1, original).Attempt(t.Context(), time.Minute), ErrWrongStore)
}

func TestLostSnapshotIsRefusedAfterEveryWriterIsReplaced(t *testing.T) {
	c, objects := newTestCluster(t)
	c.state.FormatVersion, c.state.Revision, c.state.Writers[1] = cluster.NewestFormatVersion, 10, 10
	c.state.Snapshots["report"] = &cluster.Snapshot{Snapshot: series.Snapshot{Name: "report", ID: 1}, Revision: 10}
	require.NoError(t, checkpoint.Save(t.Context(), objects, c.state))
	c.state.Revision, c.state.Writers = 20, cluster.VersionVector{}
	for index := range cluster.WriterID(cluster.MaxWriterCount) {
		c.state.Writers[2+index] = c.state.Revision
	}
	require.NoError(t, CheckContents(t.Context(), c.makeDependencies(objects)))
	clear(c.state.Snapshots)
	require.ErrorIs(t, CheckContents(t.Context(), c.makeDependencies(objects)), ErrWrongStore)
}
