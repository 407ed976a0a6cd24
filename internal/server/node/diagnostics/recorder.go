// Package diagnostics records the failures that only a node itself can observe, for its status.
package diagnostics

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/phasordb/phasordb/internal/control/gc"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/server/node/ingest"
	"github.com/phasordb/phasordb/series"
)

const (
	// The probes reveal the loss of a store while no flush or query uses it.
	// A node that fails one of the config store is no successor, because it would not learn of its ranges.
	configStoreProbeInterval = 500 * time.Millisecond
	configStoreProbeTimeout  = 500 * time.Millisecond
	objectStoreProbeInterval = 5 * time.Second
	objectStoreProbeTimeout  = 5 * time.Second
	probeRetryDelay          = time.Second
	// A probe of the object store counts as failing after its timeout, but is canceled only after
	// objectStoreProbeLifetime. The late response of a slow store thus ends the failure.
	objectStoreProbeLifetime = 12 * time.Second
	// damageReportTime exceeds the interval at which a producer retries.
	damageReportTime = 10 * time.Second
	// An operation is reported once it has failed this many times in succession.
	reportedFailureCount = 3
)

// Recorder is safe for concurrent use.
type Recorder struct {
	scheduler task.Scheduler

	configStore, objectStore, storeWrites, garbageCollection, checkpoints failureCounter
	lastRefusal, lastDamage                                               atomic.Pointer[writeRefusal]
	isExpiryLate                                                          atomic.Bool
	unmigratedRangeCount                                                  atomic.Uint32
}

// NewRecorder returns a Recorder without failures.
func NewRecorder(scheduler task.Scheduler) *Recorder { return &Recorder{scheduler: scheduler} }

type writeRefusal struct {
	cause error
	time  time.Time
}

// failureCounter counts the consecutive failures of a repeated operation.
type failureCounter struct {
	mutex        sync.Mutex
	failureCount int
	successCount atomic.Int64
	lastError    error
}

func (c *failureCounter) recordResult(err error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.lastError = err
	if err == nil {
		c.failureCount = 0
		c.successCount.Add(1)
	} else {
		c.failureCount++
	}
}

func (c *failureCounter) isFailing() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.failureCount > 0
}

// getPersistentError returns the last error, unless that may be transient.
func (c *failureCounter) getPersistentError() error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.failureCount < reportedFailureCount && !errors.Is(c.lastError, gc.ErrSuspended) {
		return nil
	}
	return c.lastError
}

// runProbe records the results of probe until ctx ends.
func (r *Recorder) runProbe(
	ctx context.Context, results *failureCounter, interval, timeout, lifetime time.Duration, probe func(context.Context) error,
) {
	for ctx.Err() == nil {
		err := r.waitForProbe(ctx, results, timeout, lifetime, probe)
		results.recordResult(err)
		delay := interval
		if err != nil {
			delay = probeRetryDelay
		}
		r.scheduler.Sleep(ctx, task.AlignDelay(r.scheduler.Now(), delay))
	}
}

// waitForProbe returns the result of one probe, whose context ends after lifetime. A call into a hung mount
// ignores that, so after timeout, each further probeRetryDelay without a result is recorded as a failure.
func (r *Recorder) waitForProbe(
	ctx context.Context, results *failureCounter, timeout, lifetime time.Duration, probe func(context.Context) error,
) error {
	probeContext, cancel := r.scheduler.WithTimeout(ctx, lifetime)
	defer cancel()
	running, finish := context.WithCancel(ctx)
	call := task.StartCalls(r.scheduler, 1, func(int) error {
		defer finish()
		return probe(probeContext)
	})
	for delay := timeout + probeRetryDelay; r.scheduler.Sleep(running, delay); delay = probeRetryDelay {
		results.recordResult(context.DeadlineExceeded)
	}
	_, err := call.Next()
	return err
}

// StartProbes repeats the probes until ctx ends.
func (r *Recorder) StartProbes(ctx context.Context, probeConfigStore, probeObjectStore, probeStoreWrite func(context.Context) error) {
	r.scheduler.Go(func() {
		r.runProbe(ctx, &r.configStore, configStoreProbeInterval, configStoreProbeTimeout, configStoreProbeTimeout, probeConfigStore)
	})
	r.scheduler.Go(func() {
		r.runProbe(ctx, &r.objectStore, objectStoreProbeInterval, objectStoreProbeTimeout, objectStoreProbeLifetime, probeObjectStore)
	})
	r.scheduler.Go(func() {
		r.runProbe(ctx, &r.storeWrites, probeRetryDelay, objectStoreProbeTimeout, objectStoreProbeLifetime, probeStoreWrite)
	})
}

// RecordRefusal keeps cause if it is a lack of space, or damage.
func (r *Recorder) RecordRefusal(cause error) {
	if series.HasCode(cause, series.CodeDataLoss) {
		r.lastDamage.Store(&writeRefusal{cause, r.scheduler.Now()})
	}
	if series.HasCode(cause, series.CodeJournalFull) || series.HasCode(cause, series.CodeOverloaded) {
		r.lastRefusal.Store(&writeRefusal{cause, r.scheduler.Now()})
	}
}

// AddToStatus requires the rate in status. Refusals between accepted writes are flow control, and are omitted.
func (r *Recorder) AddToStatus(status *pb.NodeStatus) {
	if err := r.configStore.getPersistentError(); err != nil {
		status.ConfigStoreError = err.Error()
	}
	if err := r.objectStore.getPersistentError(); err != nil {
		status.ObjectStoreError = err.Error()
	}
	status.StoreReadCount, status.IsStoreReadFailing = r.objectStore.successCount.Load(), r.objectStore.isFailing()
	status.IsStoreWriteFailing = r.storeWrites.isFailing()
	if err := r.garbageCollection.getPersistentError(); err != nil {
		status.GarbageCollectionError = err.Error()
		status.IsGarbageCollectionSuspended = errors.Is(err, gc.ErrSuspended)
	}
	if err := r.checkpoints.getPersistentError(); err != nil {
		status.CheckpointError = err.Error()
	}
	status.IsExpiryLate, status.UnmigratedRangeCount = r.isExpiryLate.Load(), r.unmigratedRangeCount.Load()
	if damage := r.lastDamage.Load(); damage != nil && r.scheduler.Since(damage.time) < damageReportTime {
		status.BlockingDamage = damage.cause.Error()
	}
	refusal := r.lastRefusal.Load()
	if refusal != nil && r.scheduler.Since(refusal.time) < ingest.RateWindow && status.GetRecentPointsPerSecond() == 0 {
		status.WriteRefusal = refusal.cause.Error()
	}
}

// RecordUnmigratedRanges takes pb.NodeStatus.UnmigratedRangeCount.
func (r *Recorder) RecordUnmigratedRanges(count int) { r.unmigratedRangeCount.Store(uint32(count)) }

// RecordCollection takes the result of a cycle of the garbage collector.
func (r *Recorder) RecordCollection(err error) { r.garbageCollection.recordResult(err) }

// RecordCheckpoint takes the result of an attempt to save a checkpoint.
func (r *Recorder) RecordCheckpoint(err error) { r.checkpoints.recordResult(err) }

// RecordExpiryClock takes the result of a comparison of the expiry clock with the wall clocks.
func (r *Recorder) RecordExpiryClock(isLate bool) { r.isExpiryLate.Store(isLate) }

// IsConfigStoreLate reports whether the last probe of the config store has failed.
func (r *Recorder) IsConfigStoreLate() bool { return r.configStore.isFailing() }

// IsConfigStoreLost reports whether the probes of the config store fail repeatedly.
func (r *Recorder) IsConfigStoreLost() bool { return r.configStore.getPersistentError() != nil }
