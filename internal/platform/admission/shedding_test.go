package admission

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/test/simulation/virtual"
)

func TestShedding(t *testing.T) {
	const step, duration = time.Millisecond, 8 * time.Second
	for name, test := range map[string]struct {
		// Until lateEnd, one in latePeriod live writes is late.
		latePeriod     int
		lateEnd        time.Duration
		areTimersLate  bool
		isShedExpected bool
	}{
		"most writes are late":  {1, duration, true, true},
		"few writes are late":   {50, duration, true, false},
		"the timers are prompt": {1, duration, false, false},
		"after the overload":    {1, time.Second, true, false},
	} {
		t.Run(name, func(t *testing.T) {
			loop := virtual.NewLoop(1)
			scheduler := loop.NewProcess("node").GetScheduler()
			controller := NewController(scheduler, 32)
			ctx := WithController(context.Background(), controller)
			var processors [classCount]float64
			for _, class := range []Class{Query, Bulk, BulkParse} {
				scheduler.Go(func() {
					for {
						require.NoError(t, RunInClass(ctx, class, func(ctx context.Context) error {
							if scheduler.Sleep(ctx, step); loop.Now() > duration/2 {
								processors[class] += float64(step) / float64(duration/2)
							}
							return nil
						}))
					}
				})
			}
			scheduler.Go(func() {
				for index := 0; scheduler.Sleep(ctx, step); index++ {
					if test.areTimersLate {
						controller.recordWakeUpDelay(quantum)
					}
					controller.RecordLiveWrite(index%test.latePeriod == 0 && loop.Now() < test.lateEnd)
				}
			})
			loop.Schedule(duration, loop.Stop)
			require.NoError(t, loop.Run())
			require.InDelta(t, 1, processors[Query], 0.05)
			if require.Equal(t, test.isShedExpected, controller.IsShedding()); test.isShedExpected {
				require.InDelta(t, minShedProcessors, processors[Bulk]+processors[BulkParse], 0.002)
				require.Positive(t, min(processors[Bulk], processors[BulkParse]))
			} else {
				require.Greater(t, processors[Bulk], 0.9)
			}
		})
	}
}

func TestBackfillGetsTurnsBesideExports(t *testing.T) {
	const duration = time.Minute
	for _, class := range []Class{Bulk, BulkParse} {
		loop := virtual.NewLoop(1)
		scheduler := loop.NewProcess("node").GetScheduler()
		controller := NewController(scheduler, 8)
		ctx := WithController(context.Background(), controller)
		var stepCount, backfillCount int
		for range 8 {
			scheduler.Go(func() {
				for {
					require.NoError(t, RunInClass(ctx, class, func(ctx context.Context) error {
						scheduler.Sleep(ctx, quantum-time.Millisecond)
						stepCount++
						return nil
					}))
				}
			})
		}
		scheduler.Go(func() {
			scheduler.Repeat(ctx, quantum, func() {
				controller.recordWakeUpDelay(quantum)
				controller.RecordLiveWrite(true)
			})
		})
		scheduler.Go(func() {
			scheduler.Sleep(ctx, 5*time.Second)
			for stepCount = 0; ; {
				timeoutContext, cancel := scheduler.WithTimeout(ctx, time.Second) // A session waits that long.
				if controller.ChargeBackfill(timeoutContext, 100_000) {
					backfillCount++
				}
				cancel()
			}
		})
		loop.Schedule(duration, loop.Stop)
		require.NoError(t, loop.Run())
		require.Greater(t, backfillCount, 10)
		require.Greater(t, stepCount, 10)
	}
}
