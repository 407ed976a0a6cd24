package admission

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/test/expectedfailure"
)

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
		err := Run(ctx, 1, func(context.Context, int) error { return nil })
		if delay := time.Since(startedAt); delay > time.Second {
			err = fmt.Errorf("the short query has waited for %v", delay)
		}
		expectedfailure.RequireFailure(t, err, "the short query has waited")
	})
}
