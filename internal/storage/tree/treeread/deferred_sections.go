package treeread

import (
	"cmp"
	"context"
	"slices"

	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/series"
)

// deferredSectionBytes exceeds the sections of a journal, because each section reads whole blobs.
const deferredSectionBytes = 4 << 20

// deferredSections is the PendingMutations of one stream whose deferred mutations exceed maxDeferredReadBytes.
type deferredSections struct {
	store *StreamStore
	// state has the root with the deferred mutations, and the pending ones that follow them.
	state RangeState
	blobs []treeformat.DeferredBlob
}

// PageDeferredDeltas returns a state that is equivalent for the stream id. If the deferred
// mutations of that stream do not fit in memory, they are pending in the result.
func (s *StreamStore) PageDeferredDeltas(ctx context.Context, state RangeState, id series.StreamID) (RangeState, error) {
	root, err := treeformat.ParseRoot(state.Root)
	if err != nil || !root.Deferred.IsStored() {
		return state, err
	}
	blobs, sizeBytes, err := s.selectDeferredBlobs(ctx, &root, func(blob treeformat.DeferredBlob) bool { return blob.Stream == id })
	if err != nil || sizeBytes <= maxDeferredReadBytes {
		return state, err
	}
	root.Deferred = treeformat.Pointer{}
	sections := &deferredSections{store: s, state: RangeState{Root: state.Root, Pending: state.Pending}, blobs: blobs}
	return RangeState{Root: root.Encode(), Pending: sections, Deltas: state.Deltas}, nil
}

// ReadIdentities implements PendingMutations.
func (d *deferredSections) ReadIdentities(ctx context.Context) (map[series.StreamID][]memtable.Delta, error) {
	state, err := d.state.LoadIdentities(ctx)
	if err == nil {
		state, err = d.store.ResolveDeferredIdentities(ctx, state)
	}
	return state.Deltas, err
}

// ReadSection implements PendingMutations. It holds one blob at a time.
func (d *deferredSections) ReadSection(ctx context.Context, request SectionRequest) (deltas []memtable.Delta, interval series.Interval, err error) {
	var later []memtable.Delta
	if interval = request.Interval; d.state.Pending != nil {
		if later, interval, err = d.state.Pending.ReadSection(ctx, request); err != nil {
			return nil, interval, err
		}
	}
	loader := d.store.NewLoader(ctx)
	for index := range d.blobs {
		if request.IsBackward { // The latest points are probably in the last blobs, which then narrow the interval.
			index = len(d.blobs) - 1 - index
		}
		selected, err := loader.LoadDeferredInterval(&d.blobs[index].Pointer, interval)
		if err != nil {
			return nil, interval, err
		}
		switch {
		case len(selected) == 0:
			continue
		case request.IsBackward:
			deltas = slices.Concat(selected, deltas)
		default:
			deltas = append(deltas, selected...)
		}
		interval = narrowSection(deltas, interval, request.IsBackward)
		deltas = memtable.SelectDeltas(deltas, interval)
	}
	return append(deltas, later...), interval, nil
}

// narrowSection returns a non-empty prefix of interval, or a suffix, in which deltas have about deferredSectionBytes.
func narrowSection(deltas []memtable.Delta, interval series.Interval, isBackward bool) series.Interval {
	var chunks []*memtable.Chunk
	for _, delta := range deltas {
		for index := range delta.Chunks() {
			chunks = append(chunks, &delta.Chunks()[index])
		}
	}
	slices.SortFunc(chunks, func(a, b *memtable.Chunk) int {
		if isBackward {
			return cmp.Compare(b.Last, a.Last)
		}
		return cmp.Compare(a.First, b.First)
	})
	sizeBytes := 0
	for _, chunk := range chunks {
		switch sizeBytes += len(chunk.Block); {
		case sizeBytes <= deferredSectionBytes:
		case isBackward && chunk.Last+1 < interval.End:
			return series.Interval{Start: chunk.Last + 1, End: interval.End}
		case !isBackward && chunk.First > interval.Start:
			return series.Interval{Start: interval.Start, End: chunk.First}
		}
	}
	return interval
}
