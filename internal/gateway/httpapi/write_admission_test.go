package httpapi

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/platform/admission"
	"github.com/phasordb/phasordb/internal/platform/task"
)

// computeFor stands for work that yields every millisecond.
func computeFor(duration time.Duration) func(context.Context) error {
	return func(ctx context.Context) (err error) {
		for step := time.Duration(0); step < duration && err == nil; step += time.Millisecond {
			time.Sleep(time.Millisecond + time.Microsecond)
			err = admission.Yield(ctx)
		}
		return err
	}
}

func TestParsingDoesNotQueueBehindQueriesOrLongerWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(admission.WithController(t.Context(), admission.NewController(task.System, 2)))
		var load sync.WaitGroup
		defer load.Wait()
		defer cancel()
		measureParsing := func(duration time.Duration) time.Duration {
			time.Sleep(5 * time.Second)
			startedAt := time.Now()
			require.NoError(t, confineWork(ctx, maxUnconfinedBytes+1, computeFor(duration)))
			return time.Since(startedAt)
		}
		for range 16 {
			load.Go(func() {
				_ = admission.Run(ctx, 8, func(ctx context.Context, _ int) error { return computeFor(time.Hour)(ctx) })
			})
		}
		require.Less(t, measureParsing(50*time.Millisecond), 200*time.Millisecond)
		for range 32 {
			load.Go(func() { _ = confineWork(ctx, maxBodyBytes, computeFor(time.Hour)) })
		}
		require.Less(t, measureParsing(5*time.Millisecond), 50*time.Millisecond)
	})
}
