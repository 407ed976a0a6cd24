package quantity

import (
	"context"
	"iter"

	"github.com/phasordb/phasordb/internal/platform/budget"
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

// PrefetchScans is ConcatenateScans with several scans in progress. A scan must not reuse its parts.
func PrefetchScans[T any](ctx context.Context, streamCount int, open func(ctx context.Context, index int) iter.Seq2[T, error],
) iter.Seq2[series.Part[T], error] {
	type result struct {
		data T
		err  error
	}
	workerCount := selectScanCount(ctx)
	if streamCount > 1 {
		ctx = budget.WithShortage(ctx) // Concurrent scans share the memory of one.
	}
	return func(yield func(series.Part[T], error) bool) {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		// A worker does not stop at ctx.Done, because the consumer must receive the error of a canceled scan.
		isAbandoned := make(chan struct{})
		defer close(isAbandoned)
		runScan := func(index int, results chan<- result) {
			defer close(results)
			for data, err := range open(ctx, index) {
				select {
				case results <- result{data, err}:
				case <-isAbandoned:
					return
				}
			}
		}
		var queue []chan result
		for index := range streamCount {
			for len(queue) < min(workerCount, streamCount-index) {
				results := make(chan result, 1)
				go runScan(index+len(queue), results)
				queue = append(queue, results)
			}
			for next := range queue[0] {
				if !yield(series.Part[T]{StreamIndex: index, Data: next.data}, next.err) || next.err != nil {
					return
				}
			}
			queue = queue[1:]
		}
	}
}
