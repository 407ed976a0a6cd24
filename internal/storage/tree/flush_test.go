package tree

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/internal/storage/objectstore/memory"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/internal/storage/tree/treeload"
	"github.com/phasordb/phasordb/internal/storage/tree/treewalk"
)

var errInjected = errors.New("injected failure")

// interceptedStore calls intercept before each read and upload, and fails with its error. An upload has no length.
type interceptedStore struct {
	objectstore.Store
	intercept func(request treeformat.Pointer) error
}

func (s interceptedStore) ReadAt(ctx context.Context, name string, offset int64, length int) ([]byte, error) {
	if err := s.intercept(treeformat.Pointer{Object: name, Offset: uint32(offset), Length: uint32(length)}); err != nil {
		return nil, err
	}
	return s.Store.ReadAt(ctx, name, offset, length)
}

func (s interceptedStore) Put(ctx context.Context, name string, data []byte) error {
	if err := s.intercept(treeformat.Pointer{Object: name}); err != nil {
		return err
	}
	return s.Store.Put(ctx, name, data)
}

// newUnflushedFleet returns a fleet whose updates have both a root and deltas.
func newUnflushedFleet(t *testing.T, streamCount int) *fleet {
	f := newFleet(t, memory.New(), streamCount)
	f.writeFrames(1000)
	f.flush()
	f.writeFrames(1000)
	f.takeBuffers(func(delta memtable.Delta) memtable.Delta { return delta })
	return f
}

// newSeparatedFleet is newUnflushedFleet with the roots in different objects, so that no two ranges share a read.
func newSeparatedFleet(t *testing.T, rangeCount int) *fleet {
	f := newFleet(t, memory.New(), rangeCount)
	f.writeFrames(1000)
	f.takeBuffers(func(delta memtable.Delta) memtable.Delta { return delta })
	for index := range f.updates {
		roots, err := f.store.Flush(t.Context(), fmt.Sprint("range/", index), f.updates[index:index+1])
		require.NoError(t, err)
		f.updates[index].RangeState = RangeState{Root: roots[0]}
	}
	f.writeFrames(1000)
	f.takeBuffers(func(delta memtable.Delta) memtable.Delta { return delta })
	return f
}

func (f *fleet) flushIntercepted(hooks FlushHooks, intercept func(treeformat.Pointer) error) ([][]byte, error) {
	store := NewStore(interceptedStore{f.store.Blobs.Objects, intercept}, 0)
	store.Shape.ObjectBytes = 8 << 10
	f.flushCount++
	return store.FlushWithHooks(f.Context(), fmt.Sprint("journal/", f.flushCount), f.updates, hooks)
}

// countCompleteRoots requires each root that is not nil to hold all frames of one stream.
func (f *fleet) countCompleteRoots(roots [][]byte) (count int) {
	for index, root := range roots {
		if root != nil {
			var actual treewalk.Verification
			require.NoError(f, f.store.VerifyRange(f.Context(), uint32(index), root, &actual))
			require.Empty(f, actual.Damages)
			require.EqualValues(f, f.frame, actual.PointCount)
			count++
		}
	}
	return count
}

func (f *fleet) isCatalogOfFirstRange(request treeformat.Pointer) bool {
	root, _ := treeformat.ParseRoot(f.updates[0].Root)
	return request.Object == root.Catalog.Object && request.Offset <= root.Catalog.Offset && request.GetEnd() > int64(root.Catalog.Offset)
}

func TestAnyFailedRequestLeavesOutOnlyTheRangesThatNeedIt(t *testing.T) {
	// Reads and uploads interleave differently in each flush, so they are numbered separately.
	require.Zero(t, failEachRequest(t, true))
	require.Positive(t, failEachRequest(t, false))
}

// failEachRequest fails the first read or upload of one flush, then the second of another, and so on.
// The object of a failed read stays unreadable, because a flush repeats a shared request.
func failEachRequest(t *testing.T, failsReads bool) (partialUploadCount int) {
	const rangeCount = 16
	f := newSeparatedFleet(t, rangeCount)
	for failingNumber := int32(1); ; failingNumber++ {
		var requestCount atomic.Int32
		var failed atomic.Pointer[treeformat.Pointer]
		roots, err := f.flushIntercepted(FlushHooks{}, func(request treeformat.Pointer) error {
			if isRead := request.Length > 0; isRead != failsReads {
				return nil
			}
			if previous := failed.Load(); failsReads && previous != nil && previous.Object == request.Object {
				return errInjected
			}
			if number := requestCount.Add(1); number != failingNumber {
				return nil
			}
			failed.Store(&request)
			return errInjected
		})
		skipped, _ := errors.AsType[SkippedRangesError](err)
		require.Equal(t, rangeCount, f.countCompleteRoots(roots)+len(skipped), "error: %v", err)
		if failed.Load() == nil {
			break
		}
		if isRead := failed.Load().Length > 0; isRead {
			require.Len(t, skipped, 1)
		} else if errors.Is(err, ErrUploadFailed) && len(skipped) < rangeCount {
			partialUploadCount++
		}
	}
	return partialUploadCount
}

func TestFlushEndsEarlyIfTheObjectStoreIsDown(t *testing.T) {
	f := newUnflushedFleet(t, 4*treeload.MaxConcurrentRanges)
	for _, failsReads := range []bool{false, true} {
		var failureCount atomic.Int32
		hooks := FlushHooks{CheckStore: func() error { return errInjected }}
		roots, err := f.flushIntercepted(hooks, func(request treeformat.Pointer) error {
			if request.Length > 0 && !failsReads {
				return nil
			}
			failureCount.Add(1)
			return errInjected
		})
		require.ErrorContains(t, err, errInjected.Error())
		require.Nil(t, roots)
		require.LessOrEqual(t, int(failureCount.Load()), treeload.MaxConcurrentRanges)
	}
}

func TestFinishedRangesAreCommittedWhileAnotherIsSlow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rangeCount = 2 * treeload.MaxConcurrentRanges
		f := newSeparatedFleet(t, rangeCount)
		var committedCount, countBeforeSlowRead atomic.Int32
		hooks := FlushHooks{CommitStep: func(roots [][]byte) error {
			committedCount.Add(int32(f.countCompleteRoots(roots)))
			return nil
		}}
		roots, err := f.flushIntercepted(hooks, func(request treeformat.Pointer) error {
			if f.isCatalogOfFirstRange(request) {
				time.Sleep(2 * stepInterval)
				countBeforeSlowRead.Store(committedCount.Load())
			}
			return nil
		})
		require.NoError(t, err)
		require.EqualValues(t, rangeCount-1, countBeforeSlowRead.Load())
		require.Equal(t, 1, f.countCompleteRoots(roots))
		require.NotNil(t, roots[0])
	})
}
