package admission

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/platform/task"
)

func TestScansShareTheSlotsAndDoNotDelayAShortTask(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const scanCount, step = 30, time.Millisecond
		shared := NewController(task.System, 8)
		ctx, cancel := context.WithCancel(t.Context())
		var scans sync.WaitGroup
		var stepCounts [scanCount]atomic.Int32
		for scan := range scanCount {
			scans.Go(func() {
				_ = shared.runJob(ctx, Query, 1, func(ctx context.Context, _ int) error {
					for Yield(ctx) == nil {
						stepCounts[scan].Add(1)
						time.Sleep(step + time.Microsecond) // Stands for computation.
					}
					return nil
				})
			})
		}
		time.Sleep(time.Second)
		startedAt := time.Now()
		if err := shared.runJob(ctx, Query, 1, func(context.Context, int) error { return nil }); err != nil || time.Since(startedAt) > 0 {
			t.Errorf("the short task returned %v after %v, expected no wait", err, time.Since(startedAt))
		}
		cancel()
		scans.Wait()
		for scan := range scanCount {
			if actual := stepCounts[scan].Load(); actual < 90 || actual > 120 {
				t.Errorf("scan %d ran %d steps, expected about 3 slots x 1000 steps / %d scans", scan, actual, scanCount)
			}
		}
		if shared.freeSlotCount != 4 || shared.classes[Bulk].freeSlotCount != 3 {
			t.Errorf("%d slots and %d bulk slots are free, expected all", shared.freeSlotCount, shared.classes[Bulk].freeSlotCount)
		}
	})
}

func TestBlockedTaskLosesItsSlotAfterOneQuantum(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		startedAt := time.Now()
		_ = NewController(task.System, 2).runJob(t.Context(), Query, 3, func(context.Context, int) error {
			time.Sleep(time.Second)
			return nil
		})
		if actual, expected := time.Since(startedAt), time.Second+2*quantum; actual != expected {
			t.Errorf("three blocked tasks took %v, expected %v", actual, expected)
		}
	})
}

func TestNestedRunUsesTheSlotOfItsCallerAndReturnsTheError(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shared, startedAt, expected := NewController(task.System, 2), time.Now(), errors.New("failed")
		actual := shared.runJob(t.Context(), Query, 1, func(ctx context.Context, _ int) error {
			return Run(WithController(ctx, shared), 20, func(_ context.Context, index int) error { return map[int]error{19: expected}[index] })
		})
		if !errors.Is(actual, expected) || time.Since(startedAt) > 0 {
			t.Errorf("the job returned %v after %v, expected %v at once", actual, time.Since(startedAt), expected)
		}
	})
}

func TestSlowWaitsOfManyTasksOverlap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const roundTrip = 20 * time.Millisecond
		shared, startedAt := NewController(task.System, 8), time.Now()
		_ = shared.runJob(t.Context(), Query, 4*maxWorkers, func(ctx context.Context, _ int) error {
			WaitForIO(ctx, func() { time.Sleep(roundTrip) })
			return nil
		})
		if actual := time.Since(startedAt); actual < 4*roundTrip || actual > 6*roundTrip || shared.freeSlotCount != 4 || shared.classes[Bulk].freeSlotCount != 3 {
			t.Errorf("the tasks took %v and hold %d slots, expected 4 to 6 round trips and none", actual, 4-shared.freeSlotCount)
		}
	})
}

func TestShortTasksSpreadOnlyWhenSlow(t *testing.T) {
	for name, test := range map[string]struct {
		work          func(context.Context)
		expectedCount int
	}{
		"short":   {func(context.Context) { time.Sleep(time.Microsecond) }, 1},
		"long":    {func(context.Context) { time.Sleep(3 * quantum) }, initialWorkers},
		"waiting": {func(ctx context.Context) { WaitForIO(ctx, func() { time.Sleep(3 * quantum) }) }, maxWorkers},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				var mutex sync.Mutex
				workers := map[*worker]bool{}
				_ = RunShortTasks(WithController(t.Context(), NewController(task.System, 8)), 2*maxWorkers, func(ctx context.Context, _ int) error {
					test.work(ctx)
					mutex.Lock()
					defer mutex.Unlock()
					workers[findWorker(ctx)] = true
					return nil
				})
				if len(workers) != test.expectedCount {
					t.Errorf("the tasks ran on %d workers, expected %d", len(workers), test.expectedCount)
				}
			})
		})
	}
}

func TestGoroutinesOfATaskShareOneSlot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		shared := NewController(task.System, 16)
		_ = Run(WithController(t.Context(), shared), 1, func(ctx context.Context, _ int) error {
			var reads sync.WaitGroup
			for index := range 4 {
				reads.Go(func() { WaitForIO(ctx, func() { time.Sleep(time.Duration(2+index) * slowWait) }) })
			}
			reads.Wait()
			return nil
		})
		if shared.freeSlotCount != 8 {
			t.Errorf("%d of 8 slots are free after the task", shared.freeSlotCount)
		}
	})
}

// A request for very many streams is 64 concurrent calls, whose workers all start in the class Query.
func TestShortQueryOvertakesTheCallsOfAWideRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx := WithController(t.Context(), NewController(task.System, 2))
		var calls sync.WaitGroup
		defer calls.Wait()
		for range 64 {
			calls.Go(func() {
				_ = Run(ctx, initialWorkers, func(context.Context, int) error {
					time.Sleep(quantum / 2) // Stands for computation.
					return nil
				})
			})
		}
		synctest.Wait()
		startedAt := time.Now()
		require.NoError(t, Run(ctx, 1, func(context.Context, int) error { return nil }))
		require.LessOrEqual(t, time.Since(startedAt), (64+1)*quantum/2, "one round, and the turn that was running")
	})
}
