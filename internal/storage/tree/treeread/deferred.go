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
// root must be from a result of PageDeferredDeltas, which bounds their size.
func (s *StreamStore) PrependDeferredDeltas(
	ctx context.Context, root *treeformat.RangeRoot, id series.StreamID, later []memtable.Delta,
) ([]memtable.Delta, error) {
	if !root.Deferred.IsStored() {
		return later, nil
	}
	blobs, _, err := s.selectDeferredBlobs(ctx, root, func(blob treeformat.DeferredBlob) bool { return blob.Stream == id })
	if err != nil {
		return nil, err
	}
	deferred, err := s.NewLoader(ctx).LoadDeferredDeltas(blobs)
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
	blobs, sizeBytes, err := s.selectDeferredBlobs(ctx, &root, func(blob treeformat.DeferredBlob) bool {
		isRedundant := blob.HasOnlyPoints && followsPoints[blob.Stream]
		followsPoints[blob.Stream] = blob.HasOnlyPoints
		return !isRedundant
	})
	if err != nil {
		return state, err
	}
	loader := s.NewLoader(ctx)
	loadDeltas := loader.LoadDeferredDeltas
	if sizeBytes > maxDeferredReadBytes { // A listing covers every range, so it must not fail on the volume of one stream.
		loadDeltas = loader.LoadDeferredIdentities
	}
	deltas, err := loadDeltas(blobs)
	if err != nil {
		return state, err
	}
	for id, later := range state.Deltas {
		deltas[id] = append(deltas[id], later...)
	}
	root.Deferred = treeformat.Pointer{}
	return RangeState{Root: root.Encode(), Deltas: deltas}, nil
}

func (s *StreamStore) selectDeferredBlobs(
	ctx context.Context, root *treeformat.RangeRoot, isSelected func(treeformat.DeferredBlob) bool,
) (selected []treeformat.DeferredBlob, sizeBytes int64, _ error) {
	blobs, err := s.NewLoader(ctx).LoadDeferredList(root)
	for _, blob := range blobs {
		if isSelected(blob) {
			selected, sizeBytes = append(selected, blob), sizeBytes+int64(blob.Length)
		}
	}
	return selected, sizeBytes, err
}
