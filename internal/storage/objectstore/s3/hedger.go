package s3

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/phasordb/phasordb/internal/platform/retry"
	"github.com/phasordb/phasordb/internal/platform/task"
)

// See journal/decisions/cold-zoom.md.
const (
	// maxConcurrentHedges bounds the load that hedging adds to a slow server.
	maxConcurrentHedges = 64
	maxHedgesPerRead    = 3
	// A high-priority read is sent twice at once while at most maxIdleReads reads are in progress.
	maxIdleReads = 16
	// No read is hedged to gain less than minHedgeDelay, which spares a nearby server.
	minHedgeDelay = 10 * time.Millisecond
	// hedgeBytesPerSecond is the slowest transfer that is not hedged.
	hedgeBytesPerSecond = 16 << 20
	// The estimate covers the last latencySampleCount reads. Once there are that
	// many, it is updated after each estimateInterval of them.
	latencySampleCount = 256
	estimateInterval   = 16
)

// hedger sends a read again when it takes longer than most recent reads did.
type hedger struct {
	// maxDelay bounds the time until a read is hedged.
	maxDelay    time.Duration
	budget      *retry.Budget
	activeCount atomic.Int32

	mutex        sync.Mutex
	latencies    [latencySampleCount]time.Duration
	sampleCount  int
	median, tail time.Duration // The tail is the 90th percentile.
}

func newHedger(maxDelay time.Duration) *hedger {
	// A read that fails loses its tokens, so hedging ends during an outage. Later successes replace them.
	budget := retry.BudgetConfig{Burst: maxConcurrentHedges, PerSuccess: 0.05, RefundsHedges: true}
	return &hedger{maxDelay: maxDelay, tail: maxDelay, budget: retry.NewBudget(task.System, budget)}
}

func (h *hedger) recordLatency(latency time.Duration) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	h.latencies[h.sampleCount%latencySampleCount] = latency
	h.sampleCount++
	if h.sampleCount > latencySampleCount && h.sampleCount%estimateInterval != 0 {
		return
	}
	latencies := h.latencies
	sorted := latencies[:min(h.sampleCount, latencySampleCount)]
	slices.Sort(sorted)
	h.median, h.tail = sorted[len(sorted)/2], sorted[len(sorted)*9/10]
}

// chooseDelay returns the time from the latest request of a read of length bytes
// to the next one. hedgeCount is the number of hedged requests so far.
func (h *hedger) chooseDelay(isHighPriority bool, length, hedgeCount int) time.Duration {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	transferTime := time.Duration(length) * time.Second / hedgeBytesPerSecond
	delay := h.tail
	switch {
	case !isHighPriority:
		delay = 2 * h.tail
	case hedgeCount > 0:
		delay = h.median
	case h.activeCount.Load() <= maxIdleReads && h.median > minHedgeDelay+transferTime:
		return 0
	}
	return min(max(delay, minHedgeDelay)+transferTime, h.maxDelay)
}

// runRead returns the first success among the calls of read, or the error of the first call, or that of a throttled one.
func (h *hedger) runRead(ctx context.Context, isHighPriority bool, length int, read func(context.Context) ([]byte, error)) ([]byte, error) {
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	h.activeCount.Add(1)
	defer h.activeCount.Add(-1)
	requestContext, cancelRequests := context.WithCancelCause(context.WithoutCancel(ctx))
	defer context.AfterFunc(ctx, func() { cancelRequests(context.Cause(ctx)) })()
	hedge := retry.Hedge[[]byte]{
		Scheduler: task.System, Budget: h.budget, MaxAttempts: 1 + maxHedgesPerRead,
		GetDelay: func(attemptIndex int) time.Duration { return h.chooseDelay(isHighPriority, length, attemptIndex-1) },
		IsFinal:  func(attemptIndex int, err error) bool { return attemptIndex == 0 || isThrottled(err) },
	}
	data, err := hedge.Run(ctx, func(context.Context, int) ([]byte, error) {
		startTime := time.Now()
		data, err := read(requestContext)
		if err == nil {
			h.recordLatency(time.Since(startTime))
		}
		return data, err
	})
	// The remaining requests get a usual time to finish. Canceling one closes its
	// connection, and would leave only the faster ones in the estimate.
	time.AfterFunc(h.chooseDelay(false, 0, 0), func() { cancelRequests(nil) })
	return data, err
}
