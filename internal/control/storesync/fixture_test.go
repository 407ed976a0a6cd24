package storesync

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/checkpoint"
	"github.com/phasordb/phasordb/internal/control/gc"
	"github.com/phasordb/phasordb/internal/control/snapshot"
	"github.com/phasordb/phasordb/internal/control/storeset"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/internal/storage/objectstore/memory"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/series"
)

const (
	auditName   = "audit/entry"
	waitTimeout = 5 * time.Minute
)

// replaceableStore is a server whose volume can be exchanged between two requests.
type replaceableStore struct {
	fixture *fixture
	volume  objectstore.Store // The fixture's requestMutex guards it.
	// latency delays each request. readBytes counts the results of ReadAt.
	latency                 time.Duration
	requestCount, readBytes atomic.Int64
}

// beginRequest gives each request its own instant, so that under synctest its caller proceeds before the next one takes effect.
func (s *replaceableStore) beginRequest() objectstore.Store {
	f := s.fixture
	f.requestMutex.Lock()
	f.requestTime = slices.MaxFunc([]time.Time{f.requestTime, time.Now()}, time.Time.Compare).Add(time.Microsecond)
	delay := time.Until(f.requestTime)
	f.requestMutex.Unlock()
	s.requestCount.Add(1)
	time.Sleep(delay + s.latency)
	f.requestMutex.Lock()
	defer f.requestMutex.Unlock()
	if f.beforeRequest != nil {
		f.beforeRequest()
	}
	return s.volume
}

func (s *replaceableStore) getVolume() objectstore.Store {
	s.fixture.requestMutex.Lock()
	defer s.fixture.requestMutex.Unlock()
	return s.volume
}

func (s *replaceableStore) setVolume(volume objectstore.Store) {
	s.fixture.requestMutex.Lock()
	defer s.fixture.requestMutex.Unlock()
	s.volume = volume
}

func (s *replaceableStore) Put(ctx context.Context, name string, data []byte) error {
	return s.beginRequest().Put(ctx, name, data)
}

func (s *replaceableStore) PutIfAbsent(ctx context.Context, name string, data []byte) error {
	return s.beginRequest().PutIfAbsent(ctx, name, data)
}

func (s *replaceableStore) ReadAt(ctx context.Context, name string, offset int64, length int) ([]byte, error) {
	data, err := s.beginRequest().ReadAt(ctx, name, offset, length)
	s.readBytes.Add(int64(len(data)))
	return data, err
}

func (s *replaceableStore) List(ctx context.Context, prefix string) iter.Seq2[objectstore.ObjectInfo, error] {
	return s.beginRequest().List(ctx, prefix)
}

func (s *replaceableStore) Delete(ctx context.Context, names []string) error {
	return s.beginRequest().Delete(ctx, names)
}

// fixture is the only node of a cluster with the stores "source" and "target", and its config store.
type fixture struct {
	*Service
	t              *testing.T
	createVolume   func() objectstore.Store
	source, target *replaceableStore
	flushCount     int
	// stateReadCount counts the listings of the whole config store.
	stateReadCount atomic.Int64

	requestMutex  sync.Mutex
	requestTime   time.Time
	beforeRequest func()

	mutex   sync.Mutex
	state   *cluster.State
	changed task.Broadcast
}

func createMemoryVolume() objectstore.Store { return memory.New() }

// newEmptyFixture returns a cluster without data, whose stores are both synchronized.
func newEmptyFixture(t *testing.T, createVolume func() objectstore.Store, rangeCount int) *fixture {
	f := &fixture{t: t, createVolume: createVolume, state: cluster.NewState(7, rangeCount)}
	f.source, f.target = &replaceableStore{fixture: f, volume: createVolume()}, &replaceableStore{fixture: f, volume: createVolume()}
	f.Service = NewService(Dependencies{
		Scheduler: task.System, ConfigStore: f, Pins: gc.NewTracker(f.Snapshot), CopyBytesPerSecond: 1 << 40,
		IsAuditObjectIntact: func(_ string, content []byte) bool { return string(content) == "entry" },
		NewTreeStore:        func(objects objectstore.Store) TreeStore { return tree.NewSerialStore(task.System, objects) },
	})
	f.changeState(func(state *cluster.State) {
		state.Stores = cluster.StoreList{JoinCount: 1, Stores: []cluster.Store{{Name: "source"}, {Name: "target", JoinNumber: 1}}}
	})
	f.Stores = storeset.New(task.System, f, "source", storeset.Config{Name: "source", Objects: f.source}, storeset.Config{Name: "target", Objects: f.target})
	for joinNumber, member := range f.Stores.ListMembers() {
		require.NoError(t, errors.Join(member.BeginMembership(t.Context(), f.state, uint64(joinNumber)), member.Chain.Save(t.Context(), f.state)))
	}
	return f
}

func (f *fixture) excludeTarget() {
	_, err := f.Update(f.t.Context(), cluster.ExcludeStore(f.getStore("target"), ""))
	require.NoError(f.t, err)
}

// newFixture returns a cluster with some history, and with an absent target. That has the first part of the history if isReturning is set.
// oldSource is a copy of the source from before the last flushes.
func newFixture(t *testing.T, createVolume func() objectstore.Store, isReturning bool) (f *fixture, oldSource objectstore.Store) {
	f = newEmptyFixture(t, createVolume, 2)
	f.flushRanges()
	f.excludeTarget()
	if !isReturning {
		f.target.setVolume(createVolume())
	}
	f.flushRanges()
	oldSource = f.cloneVolume(f.source.getVolume(), slices.Clone)
	require.NoError(t, errors.Join(snapshot.WriteManifest(t.Context(), f.Stores, 1, f.Snapshot().ListRoots()), f.Stores.Put(t.Context(), auditName, []byte("entry"))))
	f.changeState(func(state *cluster.State) {
		state.Snapshots["kept"] = &cluster.Snapshot{Snapshot: series.Snapshot{ID: 1, Name: "kept"}}
	})
	f.flushRanges()
	return f, oldSource
}

// flushRanges adds a stream to each range, in an object of its own, and saves a checkpoint.
func (f *fixture) flushRanges() {
	for index := range f.Snapshot().Ranges {
		f.uploadFlush(index)()
	}
	require.NoError(f.t, f.saveCheckpoint())
}

// uploadFlush stores and checks the object of a new stream in the range index.
func (f *fixture) uploadFlush(index int) (commitFlush func()) {
	f.flushCount++
	var buffer memtable.Buffer
	stream := series.Named(fmt.Sprint("stream", f.flushCount))
	buffer.Describe(stream)
	buffer.Append([]int64{1, 2, 3}, []float64{4, 5, 6})
	roots, err := tree.NewSerialStore(task.System, f.Stores).Flush(f.t.Context(), gc.FormatObjectPrefix(1, uint64(f.flushCount)), []tree.RangeUpdate{{
		RangeState: tree.RangeState{Root: f.Snapshot().Ranges[index].Root, Deltas: map[series.StreamID][]memtable.Delta{stream.ID: {buffer.Take()}}}, Range: uint32(index),
	}})
	require.NoError(f.t, err)
	return func() {
		f.changeState(func(state *cluster.State) { state.Ranges[index] = &cluster.Range{Index: uint32(index), Root: roots[0]} })
	}
}

func (f *fixture) saveCheckpoint() error {
	saved, _ := f.ReadMarkedState(f.t.Context())
	err := f.Stores.SaveCheckpoint(f.t.Context(), saved)
	if err == nil {
		f.changeState(func(state *cluster.State) { state.Checkpointed.Revision = saved.Revision })
	}
	return err
}

// cloneVolume passes each object through change. It omits those that are deleted meanwhile.
func (f *fixture) cloneVolume(volume objectstore.Store, change func([]byte) []byte) objectstore.Store {
	ctx, clone := context.WithoutCancel(f.t.Context()), f.createVolume()
	infos, err := objectstore.ListAll(ctx, volume, "")
	for _, info := range infos {
		if data, readError := objectstore.ReadListed(ctx, volume, info); readError == nil {
			err = errors.Join(err, clone.Put(ctx, info.Name, change(data)))
		} else if !objectstore.IsAnswer(readError) {
			err = errors.Join(err, readError)
		}
	}
	if err != nil {
		f.t.Error(err)
	}
	return clone
}

// startJoins runs the node's tasks until the call of stop.
func (f *fixture) startJoins() (stop func()) {
	ctx, cancel := context.WithCancel(f.t.Context())
	var group sync.WaitGroup
	group.Go(func() { f.runJoinsOf(ctx, 1, f.Stores.FindMember("target")) })
	group.Go(func() { f.RunExclusions(ctx) })
	stop = func() {
		cancel()
		group.Wait()
	}
	f.t.Cleanup(stop)
	return stop
}

func (f *fixture) getStore(name string) cluster.Store {
	store, _ := f.Snapshot().Stores.FindStore(name)
	return store
}

func (f *fixture) waitForTarget(condition func(cluster.Store) bool) {
	f.t.Helper()
	ctx, cancel := context.WithTimeout(f.t.Context(), waitTimeout)
	defer cancel()
	_, err := f.WaitUntil(ctx, func(*cluster.State) bool { return condition(f.getStore("target")) })
	require.NoError(f.t, err, "the stores are %+v", f.Snapshot().Stores)
}

func hasReason(store cluster.Store) bool { return store.Reason != "" }

// findDamage reads every blob of state from volume alone.
func (f *fixture) findDamage(volume objectstore.Store, state *cluster.State) (damage error) {
	roots := state.ListRoots()
	for _, record := range state.ListSnapshots() {
		kept, err := snapshot.ReadManifest(f.t.Context(), volume, record.ID)
		entry, _ := objectstore.ReadWhole(f.t.Context(), volume, auditName)
		if roots, damage = append(roots, kept...), err; string(entry) != "entry" {
			damage = errors.Join(damage, fmt.Errorf("object %q is %q", auditName, entry))
		}
	}
	for index, root := range roots {
		var result tree.Verification
		damage = errors.Join(damage, tree.NewSerialStore(task.System, volume).VerifyRange(f.t.Context(), uint32(index%len(state.Ranges)), root, &result))
		for _, found := range result.Damages {
			damage = errors.Join(damage, found.Err)
		}
	}
	return damage
}

// readHead returns nil for a volume without a checkpoint.
func (f *fixture) readHead(volume objectstore.Store) *cluster.State {
	entries, err := checkpoint.List(f.t.Context(), volume)
	require.NoError(f.t, err)
	newest, isFound := checkpoint.FindNewest(entries)
	if !isFound {
		return nil
	}
	head, err := checkpoint.Read(f.t.Context(), volume, newest)
	require.NoError(f.t, err)
	return head
}

func (f *fixture) changeState(change func(*cluster.State)) *cluster.State {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.commitChange(change)
}

// commitChange requires the mutex.
func (f *fixture) commitChange(change func(*cluster.State)) *cluster.State {
	f.state = f.state.Clone()
	f.state.Revision++
	f.state.Writers[1] = f.state.Revision
	change(f.state)
	f.changed.Notify()
	return f.state
}

func (f *fixture) Update(_ context.Context, decide cluster.Decision) (*cluster.State, error) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	steps, err := decide(f.state)
	for _, step := range steps {
		f.commitChange(func(state *cluster.State) { state.Stores = *step.Stores })
	}
	return f.state, err
}

func (f *fixture) Watch() (*cluster.State, <-chan struct{}) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	return f.state, f.changed.Next()
}

func (f *fixture) Snapshot() *cluster.State {
	state, _ := f.Watch()
	return state
}

func (f *fixture) WaitUntil(ctx context.Context, condition func(*cluster.State) bool) (*cluster.State, error) {
	for {
		state, superseded := f.Watch()
		if condition(state) {
			return state, nil
		}
		if !task.System.Wait(ctx, superseded) {
			return nil, ctx.Err()
		}
	}
}

func (f *fixture) ReadState(context.Context) (*cluster.State, error) {
	f.stateReadCount.Add(1)
	return f.Snapshot(), nil
}

func (f *fixture) ReadMarkedState(context.Context) (*cluster.State, error) {
	f.stateReadCount.Add(1)
	return f.changeState(func(*cluster.State) {}), nil
}

func (f *fixture) AdvanceCheckpointedRevision(context.Context, int64, func(context.Context, *cluster.State) error) (int64, error) {
	return f.Snapshot().Checkpointed.Revision, nil
}

func (*fixture) ListStoreLocations(context.Context) ([]string, error) { return nil, nil }

func (*fixture) AddStoreLocation(context.Context, string, []string) error { return nil }
