package flush

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/series"
)

var failedFlushes = promauto.NewCounter(prometheus.CounterOpts{Name: "phasordb_node_failed_flushes_total",
	Help: "Attempts to flush or replay that failed."})

const (
	// A flush without progress for progressTimeout counts as failing. A request that hangs may never return an error.
	progressTimeout = 5 * time.Second
	// throttlingLifetime spans several probes of the object store, so that an idle node reports throttling without a gap.
	throttlingLifetime = 30 * time.Second
	// callerTimeout is the duration of a failure after which administrative calls no longer wait for a flush.
	callerTimeout = 10 * time.Second
	// These bound the backoff of RecordIdleProbe.
	minProbeBackoff = 4 * time.Second
	maxProbeBackoff = 4 * time.Minute
)

var errNoProgress = fmt.Errorf("a flush has made no progress for %v", progressTimeout)

// IsStall reports whether err, a result of Health.GetFailure, means that a flush may only be slow.
func IsStall(err error) bool { return errors.Is(err, errNoProgress) }

// Health records for how long flushes have been failing. It is safe for concurrent use.
type Health struct {
	scheduler task.Scheduler

	mutex        sync.Mutex
	failingSince time.Time
	lastError    error
	// running has the time of the last progress of each flush that runs.
	running     map[*time.Time]bool
	throttledAt time.Time
	// probeBackoff applies while the node's flush count is probedFlushCount.
	probeBackoff     time.Duration
	probedFlushCount int64
}

// NewHealth returns a Health without a failure.
func NewHealth(scheduler task.Scheduler) *Health {
	return &Health{scheduler: scheduler, running: map[*time.Time]bool{}}
}

// trackProgress begins to time a flush, which calls advance after each step and then finish with the error of its context.
func (h *Health) trackProgress() (advance func(), finish func(error)) {
	advancedAt := new(h.scheduler.Now())
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.running[advancedAt] = true
	advance = func() {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		*advancedAt = h.scheduler.Now()
	}
	return advance, func(err error) {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		// The end of the journal resolves no stall, so the node's next journal inherits it.
		if err == nil || h.scheduler.Since(*advancedAt) < progressTimeout {
			delete(h.running, advancedAt)
		}
	}
}

// RecordThrottling records that the object store has asked for fewer requests.
func (h *Health) RecordThrottling() {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.throttledAt = h.scheduler.Now()
}

// IsThrottled reports whether RecordThrottling was called recently.
func (h *Health) IsThrottled() bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.scheduler.Since(h.throttledAt) < throttlingLifetime
}

// RecordResult records the result of an attempt to use the object store.
func (h *Health) RecordResult(err error) {
	if errors.Is(err, context.Canceled) || errors.Is(err, cluster.ErrFenced) || errors.Is(err, cluster.ErrStoreJoined) {
		return
	}
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if err != nil {
		failedFlushes.Inc()
	}
	if h.lastError == nil && err != nil {
		slog.Error("cannot flush; retrying", "error", err)
		h.failingSince = h.scheduler.Now()
	}
	h.lastError = err
}

// RecordIdleProbe ends the failure of a node that has nothing to flush and whose probe has passed. A store can accept
// probes and refuse trees, so until flushCount rises, each further failure first lasts for an exponential backoff.
func (h *Health) RecordIdleProbe(flushCount int64) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if flushCount != h.probedFlushCount {
		h.probedFlushCount, h.probeBackoff = flushCount, 0
	}
	if h.lastError != nil && h.scheduler.Since(h.failingSince).Abs() >= h.probeBackoff {
		h.lastError = nil
		h.probeBackoff = min(max(4*h.probeBackoff, minProbeBackoff), maxProbeBackoff)
	}
}

// GetFailure returns the duration and the last error of the current series of failures, or of a stalled flush.
func (h *Health) GetFailure() (time.Duration, error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.lastError != nil {
		return h.scheduler.Since(h.failingSince), h.lastError
	}
	if longestStall := h.getLongestStall(); longestStall >= progressTimeout {
		return longestStall, errNoProgress
	}
	return 0, nil
}

// isBlocked reports whether the last flush has failed, or a running one has made no progress for minStall.
func (h *Health) isBlocked(minStall time.Duration) bool {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	return h.lastError != nil || h.getLongestStall() >= minStall
}

// getLongestStall requires the mutex.
func (h *Health) getLongestStall() (longestStall time.Duration) {
	for advancedAt := range h.running {
		longestStall = max(longestStall, h.scheduler.Since(*advancedAt))
	}
	return longestStall
}

// WaitUnlessFailing calls wait, which waits for flushes, with a context that ends once those have failed for callerTimeout.
func (h *Health) WaitUnlessFailing(ctx context.Context, wait func(context.Context) error) error {
	waitContext, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	h.scheduler.Go(func() {
		var duration time.Duration // That of GetFailure restarts when a stall ends with an error.
		h.scheduler.Repeat(waitContext, flushCheckInterval, func() {
			reported, err := h.GetFailure()
			if duration = max(duration+flushCheckInterval, reported); err == nil {
				duration = 0
			} else if duration >= callerTimeout {
				cancel(series.Errorf(series.CodeUnavailable, "the node has been unable to flush for %v: %v", duration.Round(time.Second), err))
			}
		})
	})
	err := wait(waitContext)
	if err != nil && waitContext.Err() != nil {
		return context.Cause(waitContext)
	}
	return err
}
