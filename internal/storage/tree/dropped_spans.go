package tree

import (
	"slices"

	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/internal/storage/tree/intervalset"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/internal/storage/tree/treeload"
	"github.com/phasordb/phasordb/series"
)

// loadAppliedDeltas returns the content of attempted by stream. Where a deletion in remaining covers the span of a dropped blob,
// it adds a permanent deletion at the position of that blob. No query returns those points, and the undo record
// of the later deletion, which refers to the updated tree, must not have the values that the dropped blob had replaced.
func loadAppliedDeltas(loader *treeload.Loader, attempted, remaining []treeformat.DeferredBlob) (map[series.StreamID][]memtable.Delta, error) {
	contents, err := loader.LoadDeferredContents(attempted)
	if err != nil {
		return nil, err
	}
	hasDroppedSpan := map[series.StreamID]bool{}
	for _, blob := range attempted {
		if len(blob.DroppedBefore) > 0 {
			hasDroppedSpan[blob.Stream] = true
		}
	}
	deleted, err := loadDeletedIntervals(loader, slices.DeleteFunc(slices.Clone(remaining), func(blob treeformat.DeferredBlob) bool {
		return blob.HasOnlyPoints || !hasDroppedSpan[blob.Stream]
	}))
	if err != nil {
		return nil, err
	}
	deltas := map[series.StreamID][]memtable.Delta{}
	for _, blob := range attempted {
		preceding := deltas[blob.Stream]
		for _, span := range blob.DroppedBefore {
			preceding = appendDeletions(preceding, intervalset.Clip(deleted[blob.Stream], span))
		}
		deltas[blob.Stream] = append(preceding, contents[blob.Pointer]...)
	}
	return deltas, nil
}

// loadDeletedIntervals returns, by stream, the union of the deletions in blobs that can be undone.
func loadDeletedIntervals(loader *treeload.Loader, blobs []treeformat.DeferredBlob) (map[series.StreamID][]series.Interval, error) {
	identities, err := loader.LoadDeferredIdentities(blobs)
	deleted := map[series.StreamID][]series.Interval{}
	for id, deltas := range identities {
		marked, _ := memtable.ListMarked(deltas)
		for _, deletion := range marked {
			deleted[id] = append(deleted[id], deletion.Interval)
		}
		deleted[id] = intervalset.Merge(deleted[id])
	}
	return deleted, err
}
