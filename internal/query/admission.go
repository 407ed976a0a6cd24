package query

import (
	"context"
	"runtime"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/phasordb/phasordb/series"
)

const (
	// maxPendingCalls bounds the calls that wait or run on a node.
	maxPendingCalls = 4096
	// maxTasksPerCall bounds the slots that one call uses or waits for.
	maxTasksPerCall = 8
)

// admission limits the processors that queries use, so that some stay free for
// ingest. Bulk calls have their own slots, so that a scan does not delay short
// queries either. A call takes no slot while it waits for its snapshot.
type admission struct {
	pendingCount                atomic.Int32
	interactiveSlots, bulkSlots chan struct{}
}

func newAdmission() *admission {
	processorCount := runtime.GOMAXPROCS(0)
	return &admission{interactiveSlots: make(chan struct{}, max(2, processorCount/2)), bulkSlots: make(chan struct{}, max(1, processorCount/4))}
}

// enter counts a call. If it succeeds, the caller must call leave.
func (a *admission) enter() error {
	if a.pendingCount.Add(1) > maxPendingCalls {
		a.leave()
		return series.Errorf(series.CodeOverloaded, "the node has reached its limit of %d pending queries", maxPendingCalls)
	}
	return nil
}

func (a *admission) leave() { a.pendingCount.Add(-1) }

// runTasks calls task with each index below taskCount, holding a slot for each call.
func (a *admission) runTasks(ctx context.Context, isBulk bool, taskCount int, task func(ctx context.Context, index int) error) error {
	slots := a.interactiveSlots
	if isBulk {
		slots = a.bulkSlots
	}
	runTask := func(ctx context.Context, index int) error {
		select {
		case slots <- struct{}{}:
			defer func() { <-slots }()
			return task(ctx, index)
		case <-ctx.Done():
			return series.Errorf(series.CodeOverloaded, "wait for one of %d query slots: %v", cap(slots), ctx.Err())
		}
	}
	if taskCount == 1 {
		return runTask(ctx, 0)
	}
	var startedCount atomic.Int32
	workers, ctx := errgroup.WithContext(ctx)
	for range min(taskCount, maxTasksPerCall, cap(slots)) {
		workers.Go(func() error {
			for index := int(startedCount.Add(1)) - 1; index < taskCount; index = int(startedCount.Add(1)) - 1 {
				if err := runTask(ctx, index); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return workers.Wait()
}
