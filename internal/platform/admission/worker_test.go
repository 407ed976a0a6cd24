package admission

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/platform/task"
)

func TestWaitsForAPeerUseNoSlotTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundTrip, roundCount = 2 * time.Millisecond, 4
		shared, startedAt := NewController(task.System, 2), time.Now()
		require.NoError(t, shared.runJob(t.Context(), Query, roundCount*maxWorkers, func(ctx context.Context, _ int) error {
			WaitForPeer(ctx, func() { time.Sleep(roundTrip) })
			return nil
		}))
		require.Equal(t, roundCount*roundTrip, time.Since(startedAt))
		require.Equal(t, 1, shared.freeSlotCount)
	})
}

func TestTaskThatWaitsForAPeerIsDemotedAfterAQuantumOfWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var classes []Class
		require.NoError(t, NewController(task.System, 2).runJob(t.Context(), Query, 1, func(ctx context.Context, _ int) error {
			for range 3 {
				time.Sleep(quantum * 2 / 5) // Stands for computation.
				WaitForPeer(ctx, func() { time.Sleep(time.Second) })
				classes = append(classes, findWorker(ctx).getClass())
			}
			return nil
		}))
		require.Equal(t, []Class{Query, Query, Bulk}, classes)
	})
}
