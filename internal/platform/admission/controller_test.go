package admission

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/test/simulation/virtual"
)

// processModel runs 8 endless tasks in each of classes.
type processModel struct {
	processorCount int
	classes        []Class
	// Until congestionEnd, the commits of live writes are slow.
	congestionEnd time.Duration
	// isCharged selects Charge instead of a slot.
	isCharged bool
}

// measureProcessors returns the mean number of processors that each class has used in the second of two seconds.
func (m processModel) measureProcessors(t *testing.T) (processors [classCount]float64) {
	const step = time.Millisecond
	loop := virtual.NewLoop(1)
	scheduler := loop.NewProcess("node").GetScheduler()
	controller := NewController(scheduler, m.processorCount)
	ctx := WithController(context.Background(), controller)
	compute := func(ctx context.Context) error {
		scheduler.Sleep(ctx, step)
		return ctx.Err()
	}
	runSteps := func(class Class) {
		for {
			if m.isCharged {
				require.NoError(t, Charge(ctx, class, step))
				scheduler.Sleep(ctx, step)
			} else {
				require.NoError(t, RunInClass(ctx, class, compute))
			}
			if loop.Now() > time.Second {
				processors[class] += step.Seconds()
			}
		}
	}
	for _, class := range m.classes {
		for range 8 {
			scheduler.Go(func() { runSteps(class) })
		}
	}
	scheduler.Go(func() {
		for loop.Now() < m.congestionEnd && scheduler.Sleep(ctx, step/4) {
			controller.recordCommitDelay(2 * maxCommitDelay)
		}
	})
	loop.Schedule(2*time.Second, loop.Stop)
	require.NoError(t, loop.Run())
	return processors
}

func TestClassesShareHalfOfTheProcessors(t *testing.T) {
	all := []Class{Write, Flush, Maintenance, Query, Bulk}
	for name, test := range map[string]struct {
		model    processModel
		expected [classCount]float64
	}{
		"by priority":                {processModel{2, all, 0, false}, [classCount]float64{1, 8.0 / 15, 4.0 / 15, 2.0 / 15, 1.0 / 15}},
		"one class alone":            {processModel{2, []Class{Bulk}, 0, false}, [classCount]float64{Bulk: 1}},
		"minimum shares":             {processModel{2, all, time.Hour, false}, [classCount]float64{minShare, minShare, minShare, minShare, minShare}},
		"minimum shares of 4 slots":  {processModel{8, []Class{Write, Query}, time.Hour, false}, [classCount]float64{Write: minShare, Query: 4 * minShare}},
		"after a congestion":         {processModel{2, []Class{Bulk}, time.Second / 2, false}, [classCount]float64{Bulk: 1}},
		"charges without congestion": {processModel{2, []Class{Bulk}, 0, true}, [classCount]float64{Bulk: 8}},
		"charges under congestion":   {processModel{2, []Class{Bulk}, time.Hour, true}, [classCount]float64{Bulk: minShare}},
	} {
		t.Run(name, func(t *testing.T) {
			actual := test.model.measureProcessors(t)
			require.InDeltaSlice(t, test.expected[:], actual[:], 0.025, "actual=%v", actual)
		})
	}
}

func TestLateWakeUpsReduceTheShareUntilTheSampleIsStale(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller := NewController(task.System, 2)
		controller.recordWakeUpDelay(timerResolution)
		require.Zero(t, controller.getPause(Query, time.Microsecond))
		controller.recordWakeUpDelay(quantum)
		require.Equal(t, time.Microsecond, controller.getPause(Query, time.Microsecond))
		time.Sleep(2 * maxSampleAge)
		require.Zero(t, controller.getPause(Query, time.Microsecond))
		StartSlowly(WithController(t.Context(), controller))
		require.Equal(t, 7*time.Microsecond, controller.getPause(Query, time.Microsecond))
	})
}

func TestFlushesDoNotPauseWhileTheBuffersAreNearlyFull(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		controller := NewController(task.System, 2)
		ctx := WithController(t.Context(), controller)
		getPauseAt := func(usedBytes int64, class Class) time.Duration {
			time.Sleep(2 * maxSampleAge)
			StartSlowly(ctx)
			RecordBufferSpace(ctx, Space{UsedBytes: usedBytes, LimitBytes: 100})
			return controller.getPause(class, time.Microsecond)
		}
		require.Zero(t, getPauseAt(70, Flush))
		require.InDelta(t, time.Microsecond, getPauseAt(50, Flush), 1)
		require.Equal(t, 7*time.Microsecond, getPauseAt(85, Query))
		require.Equal(t, 7*time.Microsecond, getPauseAt(35, Flush))
	})
}

func TestCanceledTaskLeavesTheQueue(t *testing.T) {
	controller := NewController(task.System, 2)
	held := controller.acquireSlot(t.Context(), Query, new(jobRounds))
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	require.Nil(t, controller.acquireSlot(ctx, Query, new(jobRounds)))
	controller.releaseSlot(held, 0)
	require.NotNil(t, controller.acquireSlot(ctx, Query, new(jobRounds)), "a free slot needs no wait")
}
