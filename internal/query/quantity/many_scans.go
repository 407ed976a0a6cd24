package quantity

import (
	"context"
	"iter"
	"slices"

	"github.com/phasordb/phasordb/internal/platform/budget"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/series"
)

const (
	// The first pages of a group of quantities are fetched together. Its size adapts, so that those pages have all points if they can.
	minPreloadedCount, firstPreloadedCount, maxPreloadedCount = 32, 256, 2048
	// maxPreloadedGroups includes the group that is being scanned.
	maxPreloadedGroups = 4
)

// Preloaded is a Source whose joins of some streams start without a request.
type Preloaded interface {
	Source
	// GetLoad returns the part of its memory that the points need. It is above 1 if they do not fit.
	GetLoad() float64
}

// Preloader fetches the first points of ids in interval.
type Preloader func(ctx context.Context, ids []series.StreamID, interval series.Interval) (Preloaded, error)

type preloadedGroup struct {
	start, end int
	result     iter.Seq2[Preloaded, error]
}

// ScanManyPoints yields the result of ScanPoints for each of quantities in turn. Short scans share their requests, and run in parallel.
func (r Reader) ScanManyPoints(ctx context.Context, preload Preloader, quantities []*Quantity, interval series.Interval) iter.Seq2[series.Part[series.Points], error] {
	if len(quantities) == 1 {
		return ConcatenateScans(1, func(int) iter.Seq2[series.Points, error] {
			return selectOnlyColumn(r.ScanRowsInParallel(ctx, quantities, interval))
		})
	}
	return func(yield func(series.Part[series.Points], error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		scheduler, groupSize := r.Source.GetScheduler(), firstPreloadedCount
		var started []preloadedGroup
		for next := 0; next < len(quantities) || len(started) > 0; started[0], started = (preloadedGroup{}), started[1:] {
			for len(started) < maxPreloadedGroups && next < len(quantities) {
				group := preloadedGroup{start: next, end: min(next+budget.ScaleBatch(ctx, groupSize), len(quantities))}
				ids := ListInputIDs(quantities[group.start:group.end])
				group.result = task.Prefetch(ctx, scheduler, func(yield func(Preloaded, error) bool) { yield(preload(ctx, ids, r.GetInputInterval(interval))) })
				started, next = append(started, group), group.end
			}
			start, group := started[0].start, quantities[started[0].start:started[0].end]
			for source, err := range started[0].result {
				if err != nil {
					yield(series.Part[series.Points]{}, err)
					return
				}
				groupSize = int(min(max(float64(len(group))/(2*source.GetLoad()), minPreloadedCount), maxPreloadedCount))
				reader := r
				reader.Source = source
				for part, err := range prefetchScans(ctx, scheduler, len(group), selectScanCount(ctx), func(ctx context.Context, index int) iter.Seq2[series.Points, error] {
					return copyParts(reader.ScanPoints(ctx, group[index], interval))
				}) {
					if part.StreamIndex += start; !yield(part, err) || err != nil {
						return
					}
				}
			}
		}
	}
}

// copyParts lets a part outlast the next iteration.
func copyParts(parts iter.Seq2[series.Points, error]) iter.Seq2[series.Points, error] {
	return func(yield func(series.Points, error) bool) {
		parts(func(points series.Points, err error) bool {
			return yield(series.Points{Times: slices.Clone(points.Times), Values: slices.Clone(points.Values)}, err)
		})
	}
}

// KeepsStoredPoints reports whether the result of ScanPoints in interval equals the stored points of q. excluded is the result of CountExcluded.
func (r Reader) KeepsStoredPoints(q *Quantity, excluded ExcludedCounts, interval series.Interval) bool {
	return r.Resampling == nil && q.isStored() && len(q.inputs) == 1 && excluded.GetUpperBound(q) == 0 && q.LimitInterval(interval) == interval
}
