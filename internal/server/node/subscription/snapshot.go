package subscription

import (
	"context"

	"github.com/phasordb/phasordb/internal/platform/admission"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/storage/tree"
)

const (
	// maxOpenSnapshots bounds the memory of each kind of read of all sessions, many of which start after the same takeover.
	maxOpenSnapshots   = 16
	maxConcurrentReads = 32
)

// readSnapshot takes a snapshot of keys, and passes the state of each to read, in a task of the admission controller.
func readSnapshot[Key any](
	ctx context.Context, s *Server, permits task.Semaphore, takeSnapshot func(context.Context, []Key) ([]tree.RangeState, func(), error),
	keys []Key, read func(ctx context.Context, index int, state tree.RangeState) error,
) error {
	admission.Release(ctx)
	defer admission.Yield(ctx) //nolint:errcheck // The next step fails if ctx has ended.
	if !permits.AcquireUnlessDone(ctx) {
		return ctx.Err()
	}
	defer permits.Release()
	states, release, err := takeSnapshot(ctx, keys)
	if err != nil {
		return err
	}
	defer release()
	return s.Scheduler.ForEach(ctx, len(keys), maxConcurrentReads, func(ctx context.Context, index int) error {
		return admission.RunInClass(ctx, admission.Subscription, func(ctx context.Context) error { return read(ctx, index, states[index]) })
	})
}
