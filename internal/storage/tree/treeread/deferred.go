package treeread

import (
	"context"
	"slices"

	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/series"
)

// maxDeferredReadBytes bounds the deferred mutations that a query holds in memory for one stream or listing.
const maxDeferredReadBytes = 64 << 20

// PrependDeferredDeltas returns the deferred mutations of the stream id in root, followed by later.
func (s *StreamStore) PrependDeferredDeltas(
	ctx context.Context, root *treeformat.RangeRoot, id series.StreamID, later []memtable.Delta,
) ([]memtable.Delta, error) {
	if !root.Deferred.IsStored() {
		return later, nil
	}
	deferred, err := s.loadDeferred(ctx, root, func(blob treeformat.DeferredBlob) bool { return blob.Stream == id })
	return slices.Concat(deferred[id], later), err
}

// ResolveDeferredIdentities returns a state with the same streams, tags and deletions, whose root has no deferred
// mutations. It lacks some of their points. state must have no pending mutations.
func (s *StreamStore) ResolveDeferredIdentities(ctx context.Context, state RangeState) (RangeState, error) {
	root, err := treeformat.ParseRoot(state.Root)
	if err != nil || !root.Deferred.IsStored() {
		return state, err
	}
	// Of consecutive blobs with only points, just the first can create its stream.
	followsPoints := map[series.StreamID]bool{}
	deltas, err := s.loadDeferred(ctx, &root, func(blob treeformat.DeferredBlob) bool {
		isRedundant := blob.HasOnlyPoints && followsPoints[blob.Stream]
		followsPoints[blob.Stream] = blob.HasOnlyPoints
		return !isRedundant
	})
	if err != nil {
		return state, err
	}
	for id, later := range state.Deltas {
		deltas[id] = append(deltas[id], later...)
	}
	root.Deferred = treeformat.Pointer{}
	return RangeState{Root: root.Encode(), Deltas: deltas}, nil
}

func (s *StreamStore) loadDeferred(
	ctx context.Context, root *treeformat.RangeRoot, isSelected func(treeformat.DeferredBlob) bool,
) (map[series.StreamID][]memtable.Delta, error) {
	loader := s.NewLoader(ctx)
	blobs, err := loader.LoadDeferredList(root)
	if err != nil {
		return nil, err
	}
	var selected []treeformat.DeferredBlob
	var sizeBytes int64
	for _, blob := range blobs {
		if isSelected(blob) {
			selected, sizeBytes = append(selected, blob), sizeBytes+int64(blob.Length)
		}
	}
	if sizeBytes > maxDeferredReadBytes {
		return nil, series.Errorf(series.CodeDataLoss,
			"range %d is damaged (see 'phasordb verify --range %[1]d'), and the query needs %d bytes of deferred writes, above the limit of %d",
			root.RangeIndex, sizeBytes, maxDeferredReadBytes)
	}
	return loader.LoadDeferredDeltas(selected)
}
