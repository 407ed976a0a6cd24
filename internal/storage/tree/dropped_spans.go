package tree

import (
	"context"
	"errors"
	"slices"

	"github.com/phasordb/phasordb/internal/storage/tree/intervalset"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/internal/storage/tree/treeread"
	"github.com/phasordb/phasordb/series"
)

// propagateDroppedSpans moves the DroppedBefore of the applied blobs to the stream's first element of remaining, if a deletion
// may follow. Otherwise its undo record would take the values that a dropped blob had replaced from the updated tree.
func (d *deferral) propagateDroppedSpans(ctx context.Context, remaining []treeformat.DeferredBlob) error {
	mayHaveDeletion := map[series.StreamID]bool{}
	for _, blob := range remaining {
		if !blob.HasOnlyPoints {
			mayHaveDeletion[blob.Stream] = true
		}
	}
	spans := map[series.StreamID][]series.Interval{}
	for _, blob := range d.stored[:d.attemptedCount] {
		if d.applied[blob.Stream] != nil && mayHaveDeletion[blob.Stream] {
			spans[blob.Stream] = append(spans[blob.Stream], blob.DroppedBefore...)
		}
	}
	for index, blob := range remaining {
		if len(spans[blob.Stream]) == 0 {
			continue
		}
		exposed, err := d.subtractLaterWrites(ctx, blob.Stream, intervalset.Merge(spans[blob.Stream]))
		if err != nil {
			return err
		}
		remaining[index].DroppedBefore = intervalset.Merge(slices.Concat(blob.DroppedBefore, exposed))
		delete(spans, blob.Stream)
	}
	return nil
}

// subtractLaterWrites returns parts of spans that cover each point of the updated stream id
// that precedes a dropped blob, and none that d.applied writes after it.
func (d *deferral) subtractLaterWrites(ctx context.Context, id series.StreamID, spans []series.Interval) (exposed []series.Interval, _ error) {
	root, _ := treeformat.ParseRoot(d.update.Root) // loadOldestBlobs has parsed it.
	catalog, err := d.flush.store.NewLoader(ctx).LoadCatalog(&root)
	if err != nil {
		return nil, err
	}
	store := &d.flush.store.StreamStore
	updated := &treeread.Reader{Store: store, ID: id, Changes: treeread.NewOverlay(d.applied[id])}
	if !updated.Changes.DeletesStream {
		updated.Tops = catalog.GetTops(id)
	}
	laterWrites := &treeread.Reader{Store: store, ID: id, Changes: treeread.NewOverlay(d.undoDeltas[id])}
	for _, span := range spans {
		start := span.Start
		err := laterWrites.Raw(ctx, span, func(points series.Points) error {
			gaps, err := listOccupiedGaps(ctx, updated, points.Times)
			exposed = append(append(exposed, series.Interval{Start: start, End: points.Times[0]}), gaps...)
			start = points.Times[len(points.Times)-1] + 1
			return err
		})
		if err != nil {
			return nil, err
		}
		exposed = append(exposed, series.Interval{Start: start, End: span.End})
	}
	return intervalset.Clip(exposed, series.AllTime), nil
}

// listOccupiedGaps returns the intervals between consecutive times in which stream has a point, or damage may hide one.
// stream must have a point at each of times.
func listOccupiedGaps(ctx context.Context, stream *treeread.Reader, times []int64) (gaps []series.Interval, _ error) {
	err := treeread.ErrStopped
	for errors.Is(err, treeread.ErrStopped) {
		err = stream.Raw(ctx, series.Interval{Start: times[0], End: times[len(times)-1] + 1}, func(points series.Points) error {
			for _, time := range points.Times {
				if time <= times[0] {
					continue
				}
				if time < times[1] {
					gaps = append(gaps, series.Interval{Start: times[0] + 1, End: times[1]})
				}
				times = times[1:]
			}
			if points.Times[len(points.Times)-1] < times[0] {
				return treeread.ErrStopped // The next read skips the rest of the gap, which can have years of points.
			}
			return nil
		})
	}
	if !series.HasCode(err, series.CodeDataLoss) {
		return gaps, err
	}
	for ; len(times) > 1; times = times[1:] {
		gaps = append(gaps, series.Interval{Start: times[0] + 1, End: times[1]})
	}
	return gaps, nil
}
