package node

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/storeidentity"
	"github.com/phasordb/phasordb/internal/control/storeset"
	"github.com/phasordb/phasordb/internal/journal/journaltest"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/formernames"
	"github.com/phasordb/phasordb/internal/platform/ownids"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/server/node/ingest"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/internal/storage/objectstore/memory"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/series"
)

var testStream = series.Stream{ID: series.IDFromName("a"), Name: "a"}

// fixture is a running node that owns the cluster's only range, at epoch 1.
type fixture struct {
	t           *testing.T
	node        *Node
	journalID   cluster.JournalID // The node's first journal.
	journal     *fakeJournal
	configStore *fakeConfigStore
	authorizer  ingest.Authorizer
	// stop ends the context of Run.
	stop context.CancelFunc
	// These make the requests to the object store fail.
	refusesPuts, refusesReads atomic.Bool
}

type refusingStore struct {
	objectstore.Store
	refusesPuts, refusesReads *atomic.Bool
}

func (s refusingStore) ReadAt(ctx context.Context, name string, offset int64, length int) ([]byte, error) {
	if s.refusesReads.Load() {
		return nil, series.Errorf(series.CodeUnavailable, "the object store refuses reads")
	}
	return s.Store.ReadAt(ctx, name, offset, length)
}

func (s refusingStore) Put(ctx context.Context, name string, data []byte) error {
	if s.refusesPuts.Load() {
		return series.Errorf(series.CodeUnavailable, "the object store refuses writes")
	}
	return s.Store.Put(ctx, name, data)
}

func runWithNode(t *testing.T, test func(*testing.T, *fixture)) {
	runWithNodeAtVersion(t, cluster.NewestFormatVersion, test)
}

func runWithNodeAtVersion(t *testing.T, version cluster.FormatVersion, test func(*testing.T, *fixture)) {
	runWithJournal(t, version, new(fakeJournal), test)
}

func runWithJournal(t *testing.T, version cluster.FormatVersion, journal *fakeJournal, test func(*testing.T, *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		state := cluster.NewState(1, 1)
		state.Settings.FormerNames = formernames.None
		state.FormatVersion = version
		if state.Permits(cluster.FormatVersion6) {
			state.Settings.OwnIDs = ownids.Empty
		}
		replicaID := cluster.ReplicaID{Group: "a"}
		state.Replicas[replicaID] = &cluster.Replica{ID: replicaID, GroupSize: 1}
		f := &fixture{t: t, journal: journal, configStore: &fakeConfigStore{state: state}, authorizer: ingest.Unrestricted}
		f.startNode()
		f.journalID = f.configStore.Snapshot().ListJournals()[0].ID
		f.commitStep(cluster.Step{Range: f.getRange().Transfer(f.journalID, 0)})
		test(t, f)
	})
}

func (f *fixture) startNode() {
	ctx, stop := context.WithCancel(f.t.Context())
	objects := refusingStore{memory.New(), &f.refusesPuts, &f.refusesReads}
	opened, err := Open(ctx, Dependencies{
		Scheduler: task.System, Network: f.journal, ConfigStore: f.configStore, Stores: []storeset.Config{{Objects: objects}},
		NewTreeStore: func(objects objectstore.Store, cacheBytes int64) TreeStore {
			return tree.NewStore(objects, cacheBytes)
		},
		NewPresenceCheck: func(objects objectstore.Store) storeidentity.PresenceCheck { return tree.NewPresenceCheck(objects) },
	}, Config{Name: "node", FlushInterval: time.Hour, FlushQuotaPercent: 100, BufferLimitBytes: 1 << 20, CacheBytes: 1 << 20})
	require.NoError(f.t, err)
	f.node, f.stop = opened, stop
	result := startCall(func() error { return opened.Run(ctx) })
	f.t.Cleanup(func() { require.NoError(f.t, <-result) })
}

// startCall returns once call has finished or is blocked.
func startCall(call func() error) <-chan error {
	result := make(chan error, 1)
	go func() { result <- call() }()
	synctest.Wait()
	return result
}

func requireCode(t *testing.T, expected series.Code, actual error) {
	t.Helper()
	require.True(t, series.HasCode(actual, expected), "the error is %v, expected code %s", actual, expected)
}

func (f *fixture) commitStep(step cluster.Step) {
	require.NoError(f.t, f.configStore.Commit(f.t.Context(), nil, []cluster.Step{step}))
	synctest.Wait()
}

func (f *fixture) getRange() *cluster.Range { return f.configStore.Snapshot().Ranges[0] }

// queryTimes returns the timestamps of testStream.
func (f *fixture) queryTimes() ([]int64, error) {
	states, release, err := f.node.SnapshotStreams(f.t.Context(), []series.StreamID{testStream.ID})
	if err != nil {
		return nil, err
	}
	defer release()
	return f.readTimes(states[0])
}

func (f *fixture) startQuery() <-chan error {
	return startCall(func() error {
		_, err := f.queryTimes()
		return err
	})
}

func (f *fixture) startFlush() <-chan error {
	return startCall(func() error {
		_, err := f.node.Flush(f.t.Context(), &pb.FlushRequest{})
		return err
	})
}

func (f *fixture) requireTimes(expected ...int64) {
	f.t.Helper()
	actual, err := f.queryTimes()
	require.NoError(f.t, err)
	require.Equal(f.t, expected, actual)
}

func (f *fixture) readTimes(state tree.RangeState) (times []int64, _ error) {
	reader, err := f.node.GetTreeStore().(*tree.Store).OpenStream(f.t.Context(), state, testStream.ID)
	if err != nil {
		return nil, err
	}
	err = reader.Raw(f.t.Context(), series.AllTime, func(points series.Points) error {
		times = append(times, points.Times...)
		return nil
	})
	return times, err
}

// producer is a client's end of a write stream.
type producer struct {
	*fakeStream
	lastResponse atomic.Pointer[pb.WriteResponse]
}

// connectProducer defines the layout of testStream at epoch.
func (f *fixture) connectProducer(generation, epoch uint64) *producer {
	return f.connectWithHello(&pb.WriteHello{Producer: 1, Generation: generation}, epoch)
}

func (f *fixture) connectWithHello(hello *pb.WriteHello, epoch uint64) *producer {
	p := &producer{fakeStream: newFakeStream(f.t.Context())}
	p.consume = func(encoded []byte) { p.lastResponse.Store(decodeMessage(encoded, new(pb.WriteResponse))) }
	go func() {
		defer p.Close()
		f.node.ServeWrites(f.t.Context(), p.fakeStream, f.authorizer)
	}()
	hello.NumbersMutations = true
	p.input <- hello
	column := &pb.Column{Stream: pb.NewStream(testStream), Epoch: epoch}
	p.input <- &pb.WriteRequest{Layouts: []*pb.Layout{{Id: 1, Columns: []*pb.Column{column}}}}
	synctest.Wait()
	return p
}

func (p *producer) writePoint(timestamp int64) {
	mutation := journaltest.MakeConstantPoints([]int64{timestamp}, 1)
	mutation.Layout = 1
	p.input <- &pb.WriteRequest{Mutations: []*pb.Mutation{mutation}}
	synctest.Wait()
}

func (p *producer) getDurableCount() int { return int(p.lastResponse.Load().GetDurableCount()) }

func (p *producer) getRefusalCode() series.Code {
	return series.Code(p.lastResponse.Load().GetRefusal().GetCode())
}
