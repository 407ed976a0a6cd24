package flush

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/platform/task"
)

var failedFlushes = promauto.NewCounter(prometheus.CounterOpts{Name: "phasordb_node_failed_flushes_total",
	Help: "Attempts to flush or replay that failed."})

// Health records for how long flushes have been failing. It is safe for concurrent use.
type Health struct {
	scheduler task.Scheduler

	mutex        sync.Mutex
	failingSince time.Time
	lastError    error
}

// NewHealth returns a Health without a failure.
func NewHealth(scheduler task.Scheduler) *Health { return &Health{scheduler: scheduler} }

// RecordResult records the result of an attempt to use the object store.
func (h *Health) RecordResult(err error) {
	if errors.Is(err, context.Canceled) || errors.Is(err, cluster.ErrFenced) {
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

// GetFailure returns the duration and the last error of the current series of failures, if there is one.
func (h *Health) GetFailure() (time.Duration, error) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if h.lastError == nil {
		return 0, nil
	}
	return h.scheduler.Since(h.failingSince), h.lastError
}
