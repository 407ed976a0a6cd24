package flush

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/gc"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/internal/storage/stamp"
	"github.com/phasordb/phasordb/internal/storage/tree"
)

// hangingTrees makes progress for a minute, is then throttled, and hangs.
type hangingTrees struct{}

func (hangingTrees) FlushWithHooks(ctx context.Context, _ string, _ []tree.RangeUpdate, hooks tree.FlushHooks) ([][]byte, error) {
	for range 60 {
		time.Sleep(time.Second)
		hooks.OnProgress()
	}
	objectstore.ReportThrottling(ctx)
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestFlushWithoutProgressCountsAsFailingBeyondTheEndOfItsJournal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		state, health := cluster.NewState(1, 1), NewHealth(task.System)
		committer := NewCommitter(CommitterConfig{
			Scheduler: task.System, JournalID: 1, Trees: hangingTrees{}, Health: health,
			Pins: gc.NewTracker(func() *cluster.State { return state }), TakeStamp: func() stamp.Stamp { return stamp.Stamp{} },
		})
		getFailure := func() error {
			synctest.Wait()
			_, err := health.GetFailure()
			return err
		}
		ctx, endJournal := context.WithCancel(t.Context())
		defer endJournal()
		go func() { _, _ = committer.CommitUpdates(ctx, nil) }()
		time.Sleep(time.Minute - time.Second)
		require.NoError(t, getFailure())
		require.False(t, health.IsThrottled())
		time.Sleep(time.Second + progressTimeout)
		require.ErrorIs(t, getFailure(), errNoProgress)
		require.True(t, health.IsThrottled())
		endJournal()
		require.ErrorIs(t, getFailure(), errNoProgress)
	})
}

func TestIdleProbeEndsRepeatedFailuresAfterABackoff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		health := NewHealth(task.System)
		measureFailure := func(flushCount int64) (duration time.Duration) {
			health.RecordResult(context.DeadlineExceeded)
			for ; duration < time.Hour; duration += time.Second {
				health.RecordIdleProbe(flushCount)
				if _, err := health.GetFailure(); err == nil {
					break
				}
				time.Sleep(time.Second)
			}
			return duration
		}
		for _, expected := range []time.Duration{0, 4 * time.Second, 16 * time.Second, 64 * time.Second, 4 * time.Minute, 4 * time.Minute} {
			require.Equal(t, expected, measureFailure(0))
		}
		require.Zero(t, measureFailure(1), "a flush has succeeded")
	})
}
