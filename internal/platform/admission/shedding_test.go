package admission

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/test/expectedfailure"
	"github.com/phasordb/phasordb/test/simulation/virtual"
)

const sheddingDuration = 8 * time.Second

// measureShedding returns the processors that one busy task of each of some classes gets. Until lateEnd, one in latePeriod live writes is late.
func measureShedding(t *testing.T, latePeriod int, lateEnd time.Duration, areTimersLate bool) (controller *Controller, processors [classCount]float64) {
	const step = time.Millisecond
	loop := virtual.NewLoop(1)
	scheduler := loop.NewProcess("node").GetScheduler()
	controller = NewController(scheduler, 32)
	ctx := WithController(context.Background(), controller)
	for _, class := range []Class{Query, Bulk, BulkParse, Subscription} {
		scheduler.Go(func() {
			for {
				require.NoError(t, RunInClass(ctx, class, func(ctx context.Context) error {
					if scheduler.Sleep(ctx, step); loop.Now() > sheddingDuration/2 {
						processors[class] += float64(step) / float64(sheddingDuration/2)
					}
					return nil
				}))
			}
		})
	}
	scheduler.Go(func() {
		for index := 0; scheduler.Sleep(ctx, step); index++ {
			if areTimersLate {
				controller.recordWakeUpDelay(quantum)
			}
			controller.RecordLiveWrite(index%latePeriod == 0 && loop.Now() < lateEnd)
		}
	})
	loop.Schedule(sheddingDuration, loop.Stop)
	require.NoError(t, loop.Run())
	return controller, processors
}

func TestKnownIssueSheddingLimitsALargeSubscription(t *testing.T) {
	var err error
	if _, processors := measureShedding(t, 1, sheddingDuration, true); processors[Subscription] < 0.9 {
		err = fmt.Errorf("a subscription that needs a processor gets %.2f", processors[Subscription])
	}
	expectedfailure.RequireFailure(t, err, "a subscription that needs a processor")
}

func TestShedding(t *testing.T) {
	const duration = sheddingDuration
	for name, test := range map[string]struct {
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
			controller, processors := measureShedding(t, test.latePeriod, test.lateEnd, test.areTimersLate)
			require.InDelta(t, 1, processors[Query], 0.05)
			if require.Equal(t, test.isShedExpected, controller.IsShedding()); test.isShedExpected {
				require.InDelta(t, minShedProcessors, processors[Bulk]+processors[BulkParse], 0.002)
				require.InDelta(t, minSubscriptionProcessors, processors[Subscription], 0.02)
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
