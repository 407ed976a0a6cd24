package quantity

import (
	"context"
	"iter"
	"time"

	"github.com/phasordb/phasordb/internal/platform/budget"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/series"
)

const maxConcurrentScans = 16

// selectScanCount returns the number of concurrent scans that the memory of a query permits.
func selectScanCount(ctx context.Context) int {
	return max(budget.ScaleBatch(ctx, maxConcurrentScans), 1)
}

// ConcatenateScans yields the parts of each of streamCount scans in turn. An error is the last element.
func ConcatenateScans[T any](streamCount int, open func(index int) iter.Seq2[T, error]) iter.Seq2[series.Part[T], error] {
	return func(yield func(series.Part[T], error) bool) {
		for index := range streamCount {
			for data, err := range open(index) {
				if !yield(series.Part[T]{StreamIndex: index, Data: data}, err) || err != nil {
					return
				}
			}
		}
	}
}

// prefetchScans is ConcatenateScans with up to scanCount scans in progress. A scan must not reuse its parts.
func prefetchScans[T any](ctx context.Context, scheduler task.Scheduler, streamCount, scanCount int, open func(ctx context.Context, index int) iter.Seq2[T, error],
) iter.Seq2[series.Part[T], error] {
	if streamCount > 1 {
		ctx = budget.WithShortage(ctx) // Concurrent scans share the memory of one.
	}
	return func(yield func(series.Part[T], error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		var started []iter.Seq2[T, error]
		ConcatenateScans(streamCount, func(index int) iter.Seq2[T, error] {
			for len(started) < min(scanCount, streamCount-index) {
				started = append(started, task.Prefetch(ctx, scheduler, open(ctx, index+len(started))))
			}
			scan := started[0]
			started = started[1:]
			return scan
		})(yield)
	}
}

// joinLimiter is a Source whose joins each hold a permit.
type joinLimiter struct {
	Source
	permits task.Semaphore
}

// LimitJoins returns a Source that bounds the memory of its reads of points. No consumer of a join may wait for another join.
func LimitJoins(source Source, permits task.Semaphore) Source { return joinLimiter{source, permits} }

func (l joinLimiter) Join(ctx context.Context, ids []series.StreamID, interval series.Interval, tolerance time.Duration) iter.Seq2[series.Rows, error] {
	return func(yield func(series.Rows, error) bool) {
		if !l.permits.AcquireUnlessDone(ctx) {
			yield(series.Rows{}, series.AsError(ctx.Err()))
			return
		}
		defer l.permits.Release()
		l.Source.Join(ctx, ids, interval, tolerance)(yield)
	}
}
