package task

import (
	"context"
	"iter"
)

// Prefetch starts sequence in a new task, and returns its elements, which can be iterated once. The task computes
// the next element while the caller uses one, so sequence may reuse the memory of the element before the last.
// The first error is the last element. The caller must cancel ctx, unless it consumes all elements.
func Prefetch[T any](ctx context.Context, scheduler Scheduler, sequence iter.Seq2[T, error]) iter.Seq2[T, error] {
	var element T
	var elementError, interruption error
	isReady, isTaken, isEnded := NewSignal(), NewSignal(), make(chan struct{})
	scheduler.Go(func() {
		defer close(isEnded)
		for next, err := range sequence {
			element, elementError = next, err
			isReady.Notify()
			if err != nil {
				return
			}
			if !scheduler.Wait(ctx, isTaken) {
				interruption = ctx.Err()
				return
			}
		}
	})
	return func(yield func(T, error) bool) {
		for scheduler.Select(Channels{isReady, isEnded}) == 0 || TryReceive(isReady) {
			next, err := element, elementError
			isTaken.Notify()
			if !yield(next, err) || err != nil {
				return
			}
		}
		if interruption != nil {
			yield(*new(T), interruption)
		}
	}
}
