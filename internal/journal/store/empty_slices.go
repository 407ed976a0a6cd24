package store

import (
	"context"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/span"
	"github.com/phasordb/phasordb/internal/pb"
)

// findEmptySlices returns the indexes of the slices that have no record. It omits one that is released or incomplete, or that would need the disk.
func (s *Store) findEmptySlices(ctx context.Context, id cluster.JournalID, probed []*pb.ProbedSlice) (indexes []uint32) {
	for index, slice := range probed {
		read := &filteredRead{store: s, journal: id, requested: span.FromMessage(slice.Span), key: cluster.RangeEpoch{Range: slice.Range, Epoch: slice.Epoch}}
		if ctx.Err() == nil && read.isCertainlyEmpty() {
			indexes = append(indexes, uint32(index))
		}
	}
	return indexes
}

func (r *filteredRead) isCertainlyEmpty() bool {
	segments, err := r.listSegments()
	r.store.mutex.Lock()
	defer r.store.mutex.Unlock()
	for _, stored := range segments {
		if stored.outline == nil || stored.outline.Covers(r.key) {
			return false
		}
	}
	return err == nil
}
