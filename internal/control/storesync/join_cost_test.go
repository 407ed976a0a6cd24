package storesync

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/cluster/peer"
	"github.com/phasordb/phasordb/internal/control/gc"
	"github.com/phasordb/phasordb/internal/control/snapshot"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/expectedfailure"
)

var errRefused = errors.New("refused")

// flushTogether appends pointCount points to one stream of each range, with one flush for each rangesPerFlush ranges.
func (f *fixture) flushTogether(rangesPerFlush, pointCount int) {
	ranges := slices.Clone(f.Snapshot().Ranges)
	for flushed := range slices.Chunk(ranges, rangesPerFlush) {
		f.flushCount++
		var updates []tree.RangeUpdate
		for _, record := range flushed {
			update := tree.RangeUpdate{RangeState: tree.RangeState{Root: record.Root}, Range: record.Index, Sequence: uint64(f.flushCount)}
			if pointCount > 0 {
				var buffer memtable.Buffer
				stream := series.Named(fmt.Sprint("stream", record.Index))
				buffer.Describe(stream)
				for index := range pointCount {
					buffer.AppendPoint(int64(f.flushCount*pointCount+index), float64(index))
				}
				update.Deltas = map[series.StreamID][]memtable.Delta{stream.ID: {buffer.Take()}}
			}
			updates = append(updates, update)
		}
		roots, err := tree.NewSerialStore(task.System, f.Stores).Flush(f.t.Context(), gc.FormatObjectPrefix(1, uint64(f.flushCount)), updates)
		require.NoError(f.t, err)
		for index, record := range flushed {
			flushed[index] = &cluster.Range{Index: record.Index, Root: roots[index]}
		}
	}
	f.changeState(func(state *cluster.State) { state.Ranges = ranges })
	require.NoError(f.t, f.saveCheckpoint())
}

// measureJoin returns the numbers of listings of the config store, and of requests to both stores.
func (f *fixture) measureJoin() (stateReadCount, requestCount int64) {
	countRequests := func() int64 { return f.source.requestCount.Load() + f.target.requestCount.Load() }
	stateReadCount, requestCount = f.stateReadCount.Load(), countRequests()
	stop := f.startJoins()
	f.waitForTarget(cluster.Store.IsSelfSufficient)
	stop()
	stateReadCount, requestCount = f.stateReadCount.Load()-stateReadCount, countRequests()-requestCount
	require.NoError(f.t, f.findDamage(f.target.getVolume(), f.Snapshot()))
	return stateReadCount, requestCount
}

func TestJoinWithNothingToCopyCostsTheSameForAnyNumberOfRanges(t *testing.T) {
	var stateReadCounts, requestCounts []int64
	for _, rangeCount := range []int{1, 8192} {
		runInBubble(t, func(t *testing.T) {
			f := newEmptyFixture(t, createMemoryVolume, rangeCount)
			f.excludeTarget()
			f.target.setVolume(createMemoryVolume())
			f.flushTogether(rangeCount, 0)
			startTime := time.Now()
			stateReadCount, requestCount := f.measureJoin()
			require.Less(t, time.Since(startTime), joinInterval, "no step waits for a timer")
			stateReadCounts, requestCounts = append(stateReadCounts, stateReadCount), append(requestCounts, requestCount)
		})
	}
	require.Equal(t, []int64{5, 5}, stateReadCounts)
	require.InDelta(t, requestCounts[0], requestCounts[1], 2) // The deletion of the markers can follow the measurement.
}

func TestJoinOfChangedRangesListsTheConfigStoreOnceForEachOfFewBatches(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f := newEmptyFixture(t, createMemoryVolume, 2048)
		f.flushTogether(256, 3)
		f.excludeTarget()
		f.flushTogether(256, 3)
		stateReadCount, _ := f.measureJoin()
		require.LessOrEqual(t, stateReadCount, int64(8))
	})
}

// A walk that takes 10 s must not keep the batches so small that most nodes are idle.
func TestJoinWithSlowWalksStillGrowsItsBatches(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		const walkDuration = 10 * time.Second
		f := newEmptyFixture(t, createMemoryVolume, 2048)
		f.addWorkers(32, func(ctx context.Context) error {
			task.System.Sleep(ctx, walkDuration)
			return nil
		})
		f.excludeTarget()
		f.flushTogether(2048, 3)
		startTime := time.Now()
		f.measureJoin()
		require.Less(t, time.Since(startTime), 7*walkDuration)
	})
}

// Walks and copies each take about the same time, and the one batch after the first two has most of both.
func TestJoinCopiesWhileItWalks(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		const rangeCount, rangesPerFlush, walkDuration = 2048, 8, 10 * time.Second
		f := newEmptyFixture(t, createMemoryVolume, rangeCount)
		f.flushTogether(rangeCount, 3)
		f.excludeTarget()
		f.flushTogether(rangesPerFlush, 3)
		newTreeStore := f.NewTreeStore
		f.NewTreeStore = func(objects objectstore.Store) TreeStore { return slowWalker{newTreeStore(objects), walkDuration} }
		expectedWalks := rangeCount / rangesPerWalk / maxLocalShares * walkDuration
		objectCount := len(f.listTreeObjects(f.source)) - len(f.listTreeObjects(f.target))
		f.CopyBytesPerSecond = int64(objectCount) * requestCostBytes / int64(expectedWalks/time.Second)
		startTime := time.Now()
		f.measureJoin()
		t.Log(time.Since(startTime), "for walks and copies of", expectedWalks, "each")
		require.Less(t, time.Since(startTime), expectedWalks*7/4)
	})
}

// The rate permits the copies at once.
func TestKnownIssueWalksBoundTheDurationOfAJoin(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		const rangeCount, walkDuration = 512, 10 * time.Second
		f := newEmptyFixture(t, createMemoryVolume, rangeCount)
		f.excludeTarget()
		f.flushTogether(rangeCount, 3)
		newTreeStore := f.NewTreeStore
		f.NewTreeStore = func(objects objectstore.Store) TreeStore { return slowWalker{newTreeStore(objects), walkDuration} }
		startTime := time.Now()
		f.measureJoin()
		var err error
		if elapsed := time.Since(startTime); elapsed > 2*walkDuration {
			err = fmt.Errorf("the join of one flush took %v", elapsed)
		}
		expectedfailure.RequireFailure(t, err, "the join of one flush took")
	})
}

type slowWalker struct {
	TreeStore
	duration time.Duration
}

func (w slowWalker) ListUnsharedObjects(ctx context.Context, roots, bases [][]byte, baseObjects objectstore.Store) (tree.UnsharedObjects, error) {
	task.System.Sleep(ctx, w.duration)
	return w.TreeStore.ListUnsharedObjects(ctx, roots, bases, baseObjects)
}

// fakeWorkers is the other nodes of a fixture, which share its stores.
type fakeWorkers struct {
	peer.Network
	service *Service
	// fault precedes each share and each vote.
	fault                func(context.Context) error
	walkCount, copyCount atomic.Int64
}

type fakeWorker struct {
	peer.Node
	workers *fakeWorkers
}

func (w *fakeWorkers) Node(string) peer.Node { return fakeWorker{workers: w} }

func (w fakeWorker) CheckStore(ctx context.Context, request *pb.CheckStoreRequest) (*pb.CheckStoreResponse, error) {
	if request.Store != "" && request.Probe == 0 {
		if err := w.workers.fault(ctx); err != nil {
			return nil, err
		}
	}
	return w.workers.service.CheckStore(ctx, request)
}

func (w fakeWorker) CompareRoots(ctx context.Context, request *pb.CompareRootsRequest) (*pb.CompareRootsResponse, error) {
	w.workers.walkCount.Add(1)
	if err := w.workers.fault(ctx); err != nil {
		return nil, err
	}
	return w.workers.service.CompareRoots(ctx, request)
}

func (w fakeWorker) CopyObject(ctx context.Context, request *pb.CopyObjectRequest) (*pb.CopyObjectResponse, error) {
	w.workers.copyCount.Add(1)
	if err := w.workers.fault(ctx); err != nil {
		return nil, err
	}
	return w.workers.service.CopyObject(ctx, request)
}

func (f *fixture) addWorkers(workerCount int, fault func(context.Context) error) *fakeWorkers {
	workers := &fakeWorkers{service: f.Service, fault: fault}
	f.Network = workers
	f.changeState(func(state *cluster.State) {
		for id := range cluster.JournalID(workerCount) {
			state.Journals[2+id] = &cluster.Journal{ID: 2 + id, State: cluster.Open, Node: fmt.Sprint("node-", id)}
		}
	})
	return workers
}

func injectNoFault(context.Context) error { return nil }

func injectSilence(ctx context.Context) error {
	<-ctx.Done()
	return ctx.Err()
}

func TestExclusionWaitsForNoSealedVoterAndListsNoRange(t *testing.T) {
	const sealDelay = time.Second
	runInBubble(t, func(t *testing.T) {
		f := newEmptyFixture(t, createMemoryVolume, 1)
		f.addWorkers(voterCount, injectSilence)
		f.target.setVolume(refusingStore{f.target.getVolume(), func(string) bool { return true }})
		time.AfterFunc(sealDelay, func() { f.changeState(func(state *cluster.State) { clear(state.Journals) }) })
		startTime := time.Now()
		f.excludeIfFailing(t.Context(), f.getStore("target"))
		require.Equal(t, cluster.StoreAbsent, f.getStore("target").State)
		require.Less(t, time.Since(startTime), sealDelay+comparisonDelay)
		require.Zero(t, f.stateReadCount.Load())
	})
}

func TestJoinUsesTheOtherNodesAndNeedsNone(t *testing.T) {
	const workerCount, rangeCount = 16, 64
	for name, fault := range map[string]func(context.Context) error{
		"healthy":  injectNoFault,
		"refusing": func(context.Context) error { return errRefused },
		"silent":   injectSilence,
	} {
		t.Run(name, func(t *testing.T) {
			runInBubble(t, func(t *testing.T) {
				f := newEmptyFixture(t, createMemoryVolume, rangeCount)
				workers := f.addWorkers(workerCount, fault)
				f.excludeTarget()
				f.flushTogether(1, 3)
				f.measureJoin()
				require.Positive(t, workers.walkCount.Load())
				if name == "healthy" {
					require.GreaterOrEqual(t, workers.copyCount.Load(), int64(rangeCount))
				} else {
					require.LessOrEqual(t, workers.copyCount.Load(), int64(workerCount*maxRemoteShares), "a node that has failed receives no further share")
				}
			})
		})
	}
}

func TestJoinWithOtherNodesWaitsForAMissingObject(t *testing.T) {
	for _, name := range []string{"0000000000000001/3-0", "0000000000000001/6-0"} {
		runInBubble(t, func(t *testing.T) {
			f, _ := newFixture(t, createMemoryVolume, true)
			f.addWorkers(4, injectNoFault)
			require.NoError(t, f.source.Delete(t.Context(), []string{name}))
			f.startJoins()
			time.Sleep(time.Minute)
			require.Equal(t, cluster.StoreJoining, f.getStore("target").State)
			require.Contains(t, f.getStore("target").Reason, name)
		})
	}
}

func TestJoinReachesHalfOfTheCopyRateWithDistantStores(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f := newEmptyFixture(t, createMemoryVolume, 256)
		f.addWorkers(32, injectNoFault)
		f.flushTogether(1, 3)
		f.excludeTarget()
		f.flushTogether(1, 3)
		objectCount := len(f.listTreeObjects(f.source)) - len(f.listTreeObjects(f.target))
		const expected = 20 * time.Second
		f.CopyBytesPerSecond = int64(objectCount) * requestCostBytes / int64(expected/time.Second)
		f.source.latency, f.target.latency = 40*time.Millisecond, 40*time.Millisecond
		startTime := time.Now()
		f.measureJoin()
		require.InDelta(t, 1.5*expected.Seconds(), time.Since(startTime).Seconds(), 0.5*expected.Seconds())
	})
}

// refusingStore fails the uploads for which isRefused returns true.
type refusingStore struct {
	objectstore.Store
	isRefused func(name string) bool
}

func (s refusingStore) Put(ctx context.Context, name string, data []byte) error {
	if s.isRefused(name) {
		return errRefused
	}
	return s.Store.Put(ctx, name, data)
}

func TestFailedCopyDoesNotEndTheJoin(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f, _ := newFixture(t, createMemoryVolume, false)
		var hasFailed atomic.Bool
		f.target.setVolume(refusingStore{createMemoryVolume(), func(name string) bool { return snapshot.IsTreeObjectName(name) && !hasFailed.Swap(true) }})
		f.startJoins()
		time.Sleep(joinInterval / 2)
		joining := f.getStore("target")
		require.True(t, hasFailed.Load())
		f.excludeIfFailing(t.Context(), joining)
		f.waitForTarget(cluster.Store.IsSelfSufficient)
		require.Equal(t, joining.JoinNumber, f.getStore("target").JoinNumber)
	})
}

func TestJoinAfterAnInterruptedOneReadsNoObjectAgain(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f := newEmptyFixture(t, createMemoryVolume, 2)
		f.excludeTarget()
		f.target.setVolume(createMemoryVolume())
		f.flushTogether(1, 100_000)
		f.changeState(func(state *cluster.State) { state.Snapshots["running"] = &cluster.Snapshot{Creator: 1} })
		stop := f.startJoins()
		f.waitForTarget(func(target cluster.Store) bool { return target.CopiedRangeCount > 0 })
		stop()
		copiedBytes, readBytes := f.getStore("target").CopiedBytes, f.target.readBytes.Load()
		f.excludeTarget()
		f.changeState(func(state *cluster.State) { delete(state.Snapshots, "running") })
		f.measureJoin()
		require.Less(t, f.target.readBytes.Load()-readBytes, int64(copiedBytes/4))
	})
}

func TestStoreThatLacksOnlyItsFirstCheckpointReplacesAFailingOne(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f, _ := newFixture(t, createMemoryVolume, true)
		f.source.setVolume(refusingStore{f.source.getVolume(), func(string) bool { return f.getStore("target").State == cluster.StoreSynchronized }})
		f.startJoins()
		f.waitForTarget(func(target cluster.Store) bool { return target.AwaitsCheckpoint })
		time.Sleep(time.Minute)
		revision := f.Snapshot().Revision
		f.replaceIfFailing(t.Context(), f.getStore("source"))
		require.True(t, f.getStore("target").IsSelfSufficient())
		require.Equal(t, cluster.StoreAbsent, f.getStore("source").State)
		require.GreaterOrEqual(t, f.readHead(f.target).Revision, revision)
		f.flushRanges()
		require.NoError(t, f.findDamage(f.target, f.Snapshot()))
	})
}
