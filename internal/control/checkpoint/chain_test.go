package checkpoint

import (
	"cmp"
	"context"
	"fmt"
	"iter"
	"math/rand/v2"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/cluster/lineage"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/internal/storage/objectstore/memory"
)

// newWrittenState returns a state whose last transaction is one of writer. States of two writers have diverged.
func newWrittenState(writer cluster.WriterID, revision int64) *cluster.State {
	state := newTestState(revision)
	state.FormatVersion, state.Writers = cluster.FormatVersion5, cluster.VersionVector{writer: revision}
	return state
}

func newVersion4State(writer cluster.WriterID, revision int64) *cluster.State {
	state := newWrittenState(writer, revision)
	state.FormatVersion = cluster.FormatVersion4
	return state
}

// saveOnce saves state as a new process would.
func saveOnce(t *testing.T, objects objectstore.Store, state *cluster.State) error {
	return NewChain(task.System, objects).Save(t.Context(), state)
}

func requireHead(t *testing.T, objects objectstore.Store, expected *cluster.State) {
	t.Helper()
	entries, err := List(t.Context(), objects)
	require.NoError(t, err)
	newest, _ := FindNewest(entries)
	actual, err := Read(t.Context(), objects, newest)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
}

func listNames(t *testing.T, objects objectstore.Store) (names []string) {
	for info, err := range objects.List(t.Context(), "") {
		require.NoError(t, err)
		names = append(names, info.Name)
	}
	return names
}

// faultyStore replaces the conditional puts of links, and fails the reads of one object.
type faultyStore struct {
	objectstore.Store
	putLink        func(ctx context.Context, name string, data []byte) error
	unreadableName string
}

func (s faultyStore) PutIfAbsent(ctx context.Context, name string, data []byte) error {
	if s.putLink != nil && strings.Contains(name, "-link-") {
		return s.putLink(ctx, name, data)
	}
	return s.Store.PutIfAbsent(ctx, name, data)
}

func (s faultyStore) ReadAt(ctx context.Context, name string, offset int64, length int) ([]byte, error) {
	if name == s.unreadableName {
		return nil, syscall.EIO
	}
	return s.Store.ReadAt(ctx, name, offset, length)
}

type unconditionalStore struct{ objectstore.Store }

func (s unconditionalStore) PutIfAbsent(ctx context.Context, name string, data []byte) error {
	return s.Put(ctx, name, data)
}

func TestChainAtEachFormatVersion(t *testing.T) {
	for objectCount, newState := range map[int]func(cluster.WriterID, int64) *cluster.State{1: newVersion4State, 2: newWrittenState} {
		t.Run(fmt.Sprint("version ", newState(1, 1).FormatVersion), func(t *testing.T) {
			objects := memory.New()
			chain := NewChain(task.System, objects)
			require.NoError(t, objects.Put(t.Context(), formatName(newTestState(5)), []byte("damaged")))
			for _, revision := range []int64{10, 20, 15, 20} {
				require.NoError(t, chain.Save(t.Context(), newState(1, revision)))
			}
			for _, revision := range []int64{19, 20, 21} {
				require.ErrorContains(t, chain.Save(t.Context(), newState(2, revision)), "went backward")
				require.ErrorContains(t, saveOnce(t, objects, newState(2, revision)), "went backward")
			}
			requireHead(t, objects, newState(1, 20))
			require.Len(t, listNames(t, objects), objectCount)

			require.NoError(t, Fence(t.Context(), objects, 7, 2))
			require.ErrorContains(t, chain.Save(t.Context(), newState(1, 20)), "a restore is superseding")
		})
	}
}

func TestChainContinuesVersion4(t *testing.T) {
	objects := memory.New()
	require.NoError(t, saveOnce(t, objects, newVersion4State(1, 10)))
	require.ErrorContains(t, saveOnce(t, objects, newWrittenState(2, 20)), "went backward")
	require.NoError(t, saveOnce(t, objects, newWrittenState(1, 20)))
	require.NoError(t, Save(t.Context(), objects, newVersion4State(1, 15)), "a node of release 0.4.0 was paused")
	require.NoError(t, saveOnce(t, objects, newVersion4State(1, 16)))
	requireHead(t, objects, newWrittenState(1, 20))
	require.Len(t, listNames(t, objects), 2)
}

func TestChainRefusesADivergedWriterThatPaused(t *testing.T) {
	for name, laterRevisions := range map[string][]int64{"its link exists": {20}, "its link is pruned": {20, 30}} {
		t.Run(name, func(t *testing.T) {
			objects := memory.New()
			require.NoError(t, saveOnce(t, objects, newWrittenState(1, 10)))
			paused := faultyStore{Store: objects, putLink: func(ctx context.Context, name string, data []byte) error {
				for _, revision := range laterRevisions {
					require.NoError(t, saveOnce(t, objects, newWrittenState(1, revision)))
				}
				return objects.PutIfAbsent(ctx, name, data)
			}}
			diverged := newWrittenState(2, 40)
			diverged.Writers[1] = 10
			require.ErrorContains(t, saveOnce(t, paused, diverged), "went backward")
			requireHead(t, objects, newWrittenState(1, laterRevisions[len(laterRevisions)-1]))
		})
	}
}

func TestChainRecognizesItsLinkAfterALostReply(t *testing.T) {
	objects := memory.New()
	retrying := faultyStore{Store: objects, putLink: func(ctx context.Context, name string, data []byte) error {
		require.NoError(t, objects.PutIfAbsent(ctx, name, data))
		return objects.PutIfAbsent(ctx, name, data)
	}}
	require.NoError(t, saveOnce(t, retrying, newWrittenState(1, 10)))
	require.Equal(t, formatLinkName(newTestState(10), 1), listNames(t, objects)[0])
}

func TestChainWithConcurrentWriters(t *testing.T) {
	objects := memory.New()
	var writers errgroup.Group
	for revision := range int64(64) {
		writers.Go(func() error { return saveOnce(t, objects, newWrittenState(1, 1+revision)) })
	}
	require.NoError(t, writers.Wait())
	requireHead(t, objects, newWrittenState(1, 64))
}

func TestChainSurvivesTheLossOfEitherCopy(t *testing.T) {
	for index, object := range []string{"link", "copy"} {
		for _, fault := range []string{"unreadable", "damaged", "missing"} {
			t.Run(fault+" "+object, func(t *testing.T) {
				objects := faultyStore{Store: memory.New()}
				require.NoError(t, saveOnce(t, objects, newWrittenState(1, 10)))
				switch name := listNames(t, objects)[index]; fault {
				case "unreadable":
					objects.unreadableName = name
				case "damaged":
					require.NoError(t, objects.Put(t.Context(), name, []byte("damaged")))
				default:
					require.NoError(t, objects.Delete(t.Context(), []string{name}))
				}
				requireHead(t, objects, newWrittenState(1, 10))
				require.ErrorContains(t, saveOnce(t, objects, newWrittenState(2, 20)), "went backward")
				require.NoError(t, saveOnce(t, objects, newWrittenState(1, 20)))
				requireHead(t, objects, newWrittenState(1, 20))
				require.Len(t, listNames(t, objects), 2)
			})
		}
	}
}

func TestChainRefusesAStoreThatIgnoresTheCondition(t *testing.T) {
	objects := unconditionalStore{memory.New()}
	require.ErrorIs(t, saveOnce(t, objects, newWrittenState(1, 10)), objectstore.ErrNoConditionalPut)
	require.Empty(t, listNames(t, objects))
}

func TestRollbackOfAFlushWithoutACheckpoint(t *testing.T) {
	objects := memory.New()
	require.NoError(t, saveOnce(t, objects, newWrittenState(1, 10)))
	flushed, rolledBack := newWrittenState(1, 11), newWrittenState(2, 12)
	flushed.Ranges[1].FlushRevision, rolledBack.Writers[1] = flushed.Revision, 10
	require.Error(t, lineage.CheckDescent(rolledBack, flushed))
	require.NoError(t, saveOnce(t, objects, rolledBack)) // So the collector may delete the objects of the flush.
	require.Nil(t, new(cluster.ReleaseTracker).Advance(flushed))
}

func newVersion6State(revision int64) *cluster.State {
	state := newWrittenState(1, revision)
	state.FormatVersion = cluster.FormatVersion6
	return state
}

func TestLinkInTransitIsDetachedInARevertedStore(t *testing.T) {
	objects, reverted := memory.New(), memory.New()
	require.NoError(t, saveOnce(t, reverted, newVersion6State(10)))
	isDetached := func(objects objectstore.Store) bool {
		entries, err := List(t.Context(), objects)
		require.NoError(t, err)
		head, _ := FindNewest(entries)
		return head.IsDetached(newVersion6State(1))
	}
	for _, revision := range []int64{10, 20, 30} {
		require.NoError(t, saveOnce(t, objects, newVersion6State(revision)))
		require.False(t, isDetached(objects))
	}
	names := listNames(t, objects)
	require.Len(t, names, 3, "the head, its copy, and the copy of its predecessor")
	for _, name := range names[1:] {
		data, _ := objectstore.ReadWhole(t.Context(), objects, name)
		require.NoError(t, reverted.Put(t.Context(), name, data))
	}
	require.True(t, isDetached(reverted))
}

func TestReplacementOfAnUnreadableHeadSuspendsCollectionUnlessThatPrecedesTheCheckpointedRevision(t *testing.T) {
	for checkpointedRevision, expected := range map[int64]bool{9: true, 10: false} {
		objects := memory.New()
		require.NoError(t, saveOnce(t, objects, newWrittenState(1, 10)))
		for _, name := range listNames(t, objects) {
			require.NoError(t, objects.Put(t.Context(), name, []byte("damaged")))
		}
		next := newWrittenState(2, 20)
		next.Checkpointed.Revision = checkpointedRevision
		require.NoError(t, saveOnce(t, objects, next))
		actual, err := objectstore.HasObject(t.Context(), objects, SuspensionMarker)
		require.NoError(t, err)
		require.Equal(t, expected, actual, "checkpointedRevision=%d", checkpointedRevision)
	}
}

// The store enforces the condition for sequential puts, so it passes the check at the start.
func TestConditionalPutThatIsNotAtomicReplacesNoAcceptedLink(t *testing.T) {
	objects := memory.New()
	require.NoError(t, saveOnce(t, objects, newWrittenState(1, 10)))
	racing := faultyStore{Store: objects, putLink: func(ctx context.Context, name string, data []byte) error {
		require.NoError(t, saveOnce(t, objects, newWrittenState(1, 20)))
		return objects.Put(ctx, name, data)
	}}
	diverged := newWrittenState(2, 40)
	diverged.Writers[1] = 10
	require.ErrorContains(t, saveOnce(t, racing, diverged), "went backward")
	requireHead(t, objects, newWrittenState(1, 20))
}

// delayedStore calls delay before each request.
type delayedStore struct {
	objectstore.Store
	delay func()
}

func (s delayedStore) PutIfAbsent(ctx context.Context, name string, data []byte) error {
	s.delay()
	return s.Store.PutIfAbsent(ctx, name, data)
}

func (s delayedStore) Put(ctx context.Context, name string, data []byte) error {
	s.delay()
	return s.Store.Put(ctx, name, data)
}

// nonAtomicStore tests the condition of a put, and stores the object after a further delay.
type nonAtomicStore struct{ delayedStore }

func (s nonAtomicStore) PutIfAbsent(ctx context.Context, name string, data []byte) error {
	s.delay()
	if isPresent, err := objectstore.HasObject(ctx, s.Store, name); err != nil || isPresent {
		return cmp.Or(err, objectstore.ErrExists)
	}
	return s.Put(ctx, name, data)
}

func (s delayedStore) List(ctx context.Context, prefix string) iter.Seq2[objectstore.ObjectInfo, error] {
	s.delay()
	return s.Store.List(ctx, prefix)
}

func (s delayedStore) ReadAt(ctx context.Context, name string, offset int64, length int) ([]byte, error) {
	s.delay()
	return s.Store.ReadAt(ctx, name, offset, length)
}

func TestHeadDescendsFromEachAcceptedStateIfTheConditionalPutIsNotAtomic(t *testing.T) {
	diverged := newWrittenState(2, 40)
	diverged.Writers[1] = 15
	states := []*cluster.State{newWrittenState(1, 15), newWrittenState(1, 20), newWrittenState(1, 30), diverged}
	for seed := range uint64(500) {
		synctest.Test(t, func(t *testing.T) {
			objects := memory.New()
			require.NoError(t, saveOnce(t, objects, newWrittenState(1, 10)))
			saveErrors := make([]error, len(states))
			var writers sync.WaitGroup
			for index, state := range states {
				random := rand.New(rand.NewPCG(seed, uint64(index)))
				delay := func() { time.Sleep(time.Duration(random.Int64N(int64(time.Second) << random.IntN(6)))) }
				writers.Go(func() { saveErrors[index] = saveOnce(t, nonAtomicStore{delayedStore{objects, delay}}, state) })
			}
			writers.Wait()
			require.Contains(t, saveErrors, nil, "seed %d", seed)
			entries, err := List(t.Context(), objects)
			require.NoError(t, err)
			newest, _ := FindNewest(entries)
			head, err := Read(t.Context(), objects, newest)
			require.NoError(t, err)
			for index, state := range states {
				if saveErrors[index] == nil {
					require.NoError(t, lineage.CheckDescent(head, state), "seed %d, accepted revision %d", seed, state.Revision)
				} else {
					require.ErrorContains(t, saveErrors[index], "went backward", "seed %d", seed)
				}
			}
		})
	}
}

// Each request takes about 30 ms, so writers that react to one listing compete for the same link.
func TestConcurrentWritersDoNotKeepContestingTheHead(t *testing.T) {
	const writerCount, latency = 16, 30 * time.Millisecond
	for seed := range uint64(20) {
		synctest.Test(t, func(t *testing.T) {
			objects := memory.New()
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			var writers errgroup.Group
			for index, revision := range rand.New(rand.NewPCG(seed, 0)).Perm(writerCount) {
				random := rand.New(rand.NewPCG(seed, uint64(index)))
				slow := delayedStore{objects, func() { time.Sleep(latency + time.Duration(random.Int64N(int64(latency/10)))) }}
				writers.Go(func() error { return NewChain(task.System, slow).Save(ctx, newWrittenState(1, int64(1+revision))) })
			}
			require.NoError(t, writers.Wait(), "seed %d", seed)
			require.LessOrEqual(t, listNames(t, objects)[0], formatLinkName(newTestState(1), 4), "seed %d", seed)
			requireHead(t, objects, newWrittenState(1, writerCount))
		})
	}
}

func TestCheckpointOfABackupSurvivesTheLossOfEitherCopy(t *testing.T) {
	for index := range 2 {
		for _, isMissing := range []bool{false, true} {
			objects := memory.New()
			for _, revision := range []int64{10, 20} {
				require.NoError(t, Save(t.Context(), objects, newVersion6State(revision)))
			}
			names := listNames(t, objects)
			require.Len(t, names, 2)
			require.NoError(t, objects.Put(t.Context(), names[index], []byte("damaged")))
			if isMissing {
				require.NoError(t, objects.Delete(t.Context(), names[index:][:1]))
			}
			requireHead(t, objects, newVersion6State(20))
		}
	}
}
