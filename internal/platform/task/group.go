package task

import (
	"context"
	"sync"
	"sync/atomic"
)

// ForEach calls body for each index below count, in at most maxConcurrency tasks, and
// returns when all of them have ended. The first error cancels the other calls and is returned.
func (s Scheduler) ForEach(ctx context.Context, count, maxConcurrency int, body func(ctx context.Context, index int) error) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var nextIndex atomic.Int64
	var firstError error
	var recordError sync.Once
	runWorker := func(int) struct{} {
		for {
			index := int(nextIndex.Add(1)) - 1
			if index >= count {
				return struct{}{}
			}
			if err := body(ctx, index); err != nil {
				recordError.Do(func() { firstError = err })
				nextIndex.Store(int64(count))
				cancel()
			}
		}
	}
	workerCount := min(count, maxConcurrency)
	workers := StartCalls(s, workerCount, runWorker)
	for range workerCount {
		workers.Next()
	}
	return firstError
}

// Calls is a set of concurrent calls, whose results one task receives as they arrive.
type Calls[Result any] struct {
	scheduler Scheduler
	results   chan indexedResult[Result]
	// isFinished has an element for each element of results.
	isFinished chan struct{}
}

type indexedResult[Result any] struct {
	index  int
	result Result
}

// StartCalls runs call for each index below count, each in its own task. The caller need not receive every result.
func StartCalls[Result any](scheduler Scheduler, count int, call func(index int) Result) Calls[Result] {
	calls := Calls[Result]{scheduler, make(chan indexedResult[Result], count), make(chan struct{}, count)}
	for index := range count {
		scheduler.Go(func() {
			calls.results <- indexedResult[Result]{index, call(index)}
			calls.isFinished <- struct{}{}
		})
	}
	return calls
}

// Next waits for the next result. It may be called once for each call.
func (c Calls[Result]) Next() (index int, result Result) {
	c.scheduler.Select(Channels{c.isFinished})
	next := <-c.results
	return next.index, next.result
}
