package quantity

import (
	"context"
	"iter"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/platform/admission"
	"github.com/phasordb/phasordb/series"
)

// maxSkippedDistance is the distance up to which reading the points between two intervals is faster than another request.
const maxSkippedDistance = uint64(30 * time.Second)

// aggregator reduces points, which it receives in time order, to results.
type aggregator[T any] interface {
	addPoints(series.Points)
	// takeResults removes and returns the complete results. At the end, all are complete.
	takeResults(isEnd bool) []T
}

func aggregatePoints[T any](ctx context.Context, parts iter.Seq2[series.Points, error], state aggregator[T]) iter.Seq2[[]T, error] {
	return func(yield func([]T, error) bool) {
		for points, err := range parts {
			if err == nil {
				err = admission.Run(ctx, 1, func(context.Context, int) error {
					state.addPoints(points)
					return nil
				})
			}
			if results := state.takeResults(false); (len(results) > 0 || err != nil) && !yield(results, err) || err != nil {
				return
			}
		}
		yield(state.takeResults(true), nil)
	}
}

// visitIntervals passes the points of a stored stream in each of intervals, which are disjoint and sorted, to visit.
func (r Reader) visitIntervals(ctx context.Context, stored *Quantity, intervals []series.Interval, visit func(index int, points series.Points)) error {
	for next := 0; next < len(intervals); {
		index, merged := next, intervals[next]
		for next++; next < len(intervals) && uint64(intervals[next].Start-merged.End) <= maxSkippedDistance; next++ {
			merged.End = intervals[next].End
		}
		for points, err := range r.ScanPoints(ctx, stored, merged) {
			if err != nil {
				return err
			}
			for ; len(points.Times) > 0; index++ {
				start, _ := slices.BinarySearch(points.Times, intervals[index].Start)
				end, _ := slices.BinarySearch(points.Times, intervals[index].End)
				visit(index, points.Slice(start, end))
				if end == len(points.Times) {
					break
				}
			}
		}
	}
	return nil
}
