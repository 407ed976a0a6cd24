package tree

import (
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
)

func TestRangesShareTheirReads(t *testing.T) {
	f := newUnflushedFleet(t, 625)
	var readCount atomic.Int64
	roots, err := f.flushIntercepted(FlushHooks{}, func(request treeformat.Pointer) error {
		if request.Length > 0 {
			readCount.Add(1)
		}
		return nil
	})
	require.NoError(t, err)
	require.False(t, slices.ContainsFunc(roots, func(root []byte) bool { return root == nil }))
	require.Less(t, int(readCount.Load()), len(f.updates)/4)
}

func TestFailedSharedReadLeavesOutNoRange(t *testing.T) {
	const rangeCount = 16
	f := newUnflushedFleet(t, rangeCount)
	var hasFailed atomic.Bool
	roots, err := f.flushIntercepted(FlushHooks{}, func(request treeformat.Pointer) error {
		if request.Length > 0 && hasFailed.CompareAndSwap(false, true) {
			return errInjected
		}
		return nil
	})
	require.NoError(t, err)
	require.Equal(t, rangeCount, f.countCompleteRoots(roots))
}
