package flush

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/platform/admission"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/server/node/writebuffer"
)

func TestFlushesDoNotPauseWhileTheJournalIsNearlyFull(t *testing.T) {
	const stepCount, stepDuration = 4, 5 * time.Millisecond
	for usedPercent, expectsPause := range map[int64]bool{40: true, 85: false} {
		synctest.Test(t, func(t *testing.T) {
			ctx := admission.WithController(t.Context(), admission.NewController(task.System, 2))
			journal := &flushingNode{cluster: &flushCluster{usedPercent: usedPercent}}
			go NewFlusher(FlusherConfig{
				Scheduler: task.System, Health: NewHealth(task.System), Journal: journal, Buffers: writebuffer.NewSet(task.System, 1<<20, 1),
				GetState: func() *cluster.State { return cluster.NewState(1, 1) },
			}).Run(ctx)
			time.Sleep(2 * flushCheckInterval)

			admission.StartSlowly(ctx)
			startTime := time.Now()
			for range stepCount {
				require.NoError(t, admission.RunInClass(ctx, admission.Flush, func(context.Context) error {
					time.Sleep(stepDuration)
					return nil
				}))
			}
			require.Equal(t, expectsPause, time.Since(startTime) > stepCount*stepDuration, "usedPercent=%d", usedPercent)
		})
	}
}
