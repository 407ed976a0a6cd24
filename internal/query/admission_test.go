package query

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/phasordb/phasordb/series"
)

func TestBulkTasksNeitherExceedTheirSlotsNorBlockInteractiveTasks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		limits := newAdmission()
		var runningCount atomic.Int32
		for range 100 {
			go limits.runTasks(t.Context(), true, 10, func(ctx context.Context, _ int) error { //nolint:errcheck // The test cancels it.
				runningCount.Add(1)
				<-ctx.Done()
				return ctx.Err()
			})
		}
		synctest.Wait()
		if actual, expected := int(runningCount.Load()), cap(limits.bulkSlots); actual != expected {
			t.Errorf("%d bulk tasks run, expected %d", actual, expected)
		}
		if err := limits.runTasks(t.Context(), false, 3, func(context.Context, int) error { return nil }); err != nil {
			t.Error(err)
		}
	})
}

func TestCallsBeyondThePendingLimitAreRefused(t *testing.T) {
	limits := newAdmission()
	for range maxPendingCalls {
		if err := limits.enter(); err != nil {
			t.Fatal(err)
		}
	}
	refusal := limits.enter()
	limits.leave()
	if err := limits.enter(); !series.HasCode(refusal, series.CodeOverloaded) || err != nil {
		t.Errorf("got %v at the limit and %v below it, expected overloaded and nil", refusal, err)
	}
}
