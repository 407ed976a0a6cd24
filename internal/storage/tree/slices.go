package tree

import (
	"cmp"
	"context"
	"slices"
	"sort"

	"github.com/phasordb/phasordb/internal/platform/admission"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
)

// layout is the order of the blobs in the objects of one flush. Readers do not depend on it.
//
// A small flush stores the blobs of each stream together. A query of all streams reads it whole, and one of a single
// stream sends one request. A large flush is sliced: each batch of streams has its leaves in the order of slices of
// time, and the nodes have their own objects. See journal/decisions/fleet-reads.md.
type layout struct {
	isSliced bool
	// sliceBits is the binary logarithm of the duration of a slice.
	sliceBits int
}

// planLayout returns the longest slices that have at most shape.MaxSliceBytes.
func planLayout(updates []RangeUpdate, shape *treeformat.Shape) layout {
	type streamSize struct{ sizeBytes, span float64 }
	var streams []streamSize
	isIndexing := false
	for index := range updates {
		isIndexing = isIndexing || updates[index].AddsIndex
		for _, deltas := range updates[index].Deltas {
			var stream streamSize
			for _, delta := range deltas {
				for _, chunk := range delta.Chunks() {
					stream.sizeBytes += float64(len(chunk.Block))
					stream.span += float64(uint64(chunk.Last - chunk.First))
				}
			}
			streams = append(streams, stream)
		}
	}
	const maxSliceBits = 63
	exceedsLimit := func(sliceBits int) bool {
		sliceBytes := 0
		for _, stream := range streams {
			sliceBytes += int(stream.sizeBytes * min(float64(uint64(1)<<sliceBits)/(stream.span+1), 1))
		}
		return sliceBytes > shape.MaxSliceBytes
	}
	if !exceedsLimit(maxSliceBits) {
		return layout{isSliced: isIndexing, sliceBits: maxSliceBits}
	}
	return layout{isSliced: true, sliceBits: max(sort.Search(maxSliceBits, exceedsLimit)-1, shape.MinSliceBits)}
}

// getLifetime returns the kind of object for the long-lived blobs of a height.
func (l layout) getLifetime(height uint8) lifetime {
	switch {
	case !l.isSliced || height == 0:
		return longLived
	case height == 1:
		return bottomNodes
	default:
		return upperNodes
	}
}

// writeSlices writes all but the edges of the streams that have not done so.
func (f *flush) writeSlices(ctx context.Context, update *RangeUpdate, streams []streamFlush) error {
	layout := f.uploader.layout
	for height, hasTaller := uint8(0), true; hasTaller; height++ {
		var blobs []newBlob
		hasTaller = false
		for index := range streams {
			if stream := &streams[index]; len(stream.drafts) > 0 {
				blobs = f.newDraftWriter(update, stream.result.ID).appendLevel(blobs, stream.drafts, height, stream.getEdgeHeight())
				hasTaller = hasTaller || stream.drafts[0].Height > height
			}
		}
		if height == 0 {
			slices.SortStableFunc(blobs, func(a, b newBlob) int {
				return cmp.Compare(a.extent.First>>layout.sliceBits, b.extent.First>>layout.sliceBits)
			})
		}
		f.uploader.writeBlobs(layout.getLifetime(height), blobs)
		if err := admission.Yield(ctx); err != nil {
			return err
		}
	}
	return nil
}
