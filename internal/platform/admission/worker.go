package admission

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/phasordb/phasordb/internal/platform/task"
)

// A wait of slowWait is no read from the page cache.
const slowWait = time.Millisecond

type workerKey struct{}

// worker runs the tasks of a job, one at a time. Its slot expires after one quantum, whether
// it computes or waits, and it queues again at its next call of Yield.
type worker struct {
	job       *job
	isDemoted atomic.Bool
	// isClaimed guards the next fields. The goroutines of a task share its context, and
	// so its one slot. While one of them uses the worker, the calls of the others have no effect.
	isClaimed atomic.Bool
	lease     *lease // Nil after a release that preceded the expiry.
	expiry    task.Timer
	// usedTime is that of the slots that WaitForPeer has released.
	usedTime time.Duration
}

// claimWorker returns nil outside of a task, or if its worker is claimed. Otherwise, the caller must call endClaim.
func claimWorker(ctx context.Context) *worker {
	if current := findWorker(ctx); current != nil && current.isClaimed.CompareAndSwap(false, true) {
		return current
	}
	return nil
}

func (w *worker) endClaim() {
	if w != nil {
		w.isClaimed.Store(false)
	}
}

func (w *worker) getClass() Class {
	if w.isDemoted.Load() {
		return w.job.class.getDemotedClass()
	}
	return w.job.class
}

// findWorker returns nil outside of a task.
func findWorker(ctx context.Context) *worker {
	current, _ := ctx.Value(workerKey{}).(*worker)
	return current
}

// GetBulkClass returns the class for long work that the task of ctx starts apart from its own job.
func GetBulkClass(ctx context.Context) Class {
	if current := findWorker(ctx); current != nil && current.job.class == Subscription {
		return Subscription
	}
	return Bulk
}

// IsInTask reports whether ctx is that of a Task.
func IsInTask(ctx context.Context) bool { return findWorker(ctx) != nil }

// WithoutTask returns a context that holds no slot, for work inside WaitForIO that calls WaitForIO itself.
func WithoutTask(ctx context.Context) context.Context {
	return context.WithValue(ctx, workerKey{}, nil)
}

// Yield returns ctx.Err(). In a task whose slot has expired, it first waits for another.
func Yield(ctx context.Context) error {
	current := claimWorker(ctx)
	defer current.endClaim()
	if current.needsSlot() {
		current.acquireSlot(ctx)
	}
	return ctx.Err()
}

// IsYieldDue reports whether Yield would acquire a slot.
func IsYieldDue(ctx context.Context) bool {
	current := claimWorker(ctx)
	defer current.endClaim()
	return current.needsSlot()
}

func (w *worker) needsSlot() bool { return w != nil && (w.lease == nil || w.lease.isReleased.Load()) }

// Release gives up the slot of a task before a long wait. The next Yield acquires one.
func Release(ctx context.Context) {
	current := claimWorker(ctx)
	defer current.endClaim()
	if current == nil || current.lease == nil {
		return
	}
	current.expiry.Stop()
	wasValid := current.job.controller.releaseSlot(current.lease, 0)
	if wasValid {
		current.lease = nil
	}
}

// WaitForIO calls wait. In a task, a slow wait gives up its slot and lets
// another task of the job start, so that the round trips of many tasks overlap.
func WaitForIO(ctx context.Context, wait func()) {
	current := claimWorker(ctx)
	defer current.endClaim()
	if current == nil || current.lease == nil {
		wait()
		return
	}
	controller, handedOver := current.job.controller, make(chan struct{})
	timer := controller.scheduler.AfterFunc(slowWait, func() {
		defer close(handedOver)
		controller.releaseSlot(current.lease, 0)
		current.job.addWorker(maxWorkers)
	})
	wait()
	if !timer.Stop() {
		controller.scheduler.Select(task.Channels{handedOver})
		current.acquireSlot(ctx)
	}
}

// WaitForPeer is WaitForIO for a wait that is known to be slow, such as a call of another server. Its class is not charged
// for the start of the wait, and the task keeps that class until its slots have lasted for a quantum together.
func WaitForPeer(ctx context.Context, wait func()) {
	current := claimWorker(ctx)
	defer current.endClaim()
	if current == nil {
		wait()
		return
	}
	controller := current.job.controller
	if held := current.lease; held != nil {
		current.expiry.Stop()
		current.usedTime += controller.scheduler.Since(held.grantedAt)
		if wasValid := controller.releaseSlot(held, 0); wasValid && current.usedTime < quantum {
			current.lease = nil
		}
	}
	current.job.addWorker(maxWorkers)
	wait()
	current.acquireSlot(ctx)
}

// acquireSlot fails only if ctx has ended.
func (w *worker) acquireSlot(ctx context.Context) {
	if w.lease != nil {
		w.isDemoted.Store(true)
	}
	controller := w.job.controller
	if acquired := controller.acquireSlot(ctx, w.getClass(), &w.job.rounds); acquired != nil {
		w.lease = acquired
		w.expiry = controller.scheduler.AfterFunc(quantum, func() {
			controller.releaseSlot(acquired, 0)
			if w.job.startsAlone {
				w.job.addWorker(initialWorkers)
			}
		})
	}
}
