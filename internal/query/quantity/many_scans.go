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
	// preloadedCount is the number of quantities whose first pages are fetched together.
	preloadedCount = 2048
	// maxPreloadedGroups includes the group that is being scanned.
	maxPreloadedGroups = 4
)

// Preloader returns a Source whose joins of ids in interval start without a request.
type Preloader func(ctx context.Context, ids []series.StreamID, interval series.Interval) (Source, error)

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
		scheduler, groups, start := r.Source.GetScheduler(), slices.Collect(slices.Chunk(quantities, budget.ScaleBatch(ctx, preloadedCount))), 0
		var started []iter.Seq2[Source, error]
		for groupIndex, group := range groups {
			for len(started) < min(maxPreloadedGroups, len(groups)-groupIndex) {
				ids := ListInputIDs(groups[groupIndex+len(started)])
				started = append(started, task.Prefetch(ctx, scheduler, func(yield func(Source, error) bool) {
					yield(preload(ctx, ids, r.GetInputInterval(interval)))
				}))
			}
			for source, err := range started[0] {
				if err != nil {
					yield(series.Part[series.Points]{}, err)
					return
				}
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
			started[0], started, start = nil, started[1:], start+len(group)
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
