package s3

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/phasordb/phasordb/internal/storage/objectstore"
)

// See journal/cold-zoom.md.
const (
	// maxConcurrentHedges bounds the load that hedging adds to a slow server.
	maxConcurrentHedges = 64
	maxHedgesPerRead    = 3
	// An urgent read is sent twice at once while at most maxIdleReads reads are in progress.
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
	tokens      chan struct{} // Has an element for each additional request.
	activeCount atomic.Int32

	mutex        sync.Mutex
	latencies    [latencySampleCount]time.Duration
	sampleCount  int
	median, tail time.Duration // The tail is the 90th percentile.
}

func newHedger(maxDelay time.Duration) *hedger {
	return &hedger{maxDelay: maxDelay, tail: maxDelay, tokens: make(chan struct{}, maxConcurrentHedges)}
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
func (h *hedger) chooseDelay(isUrgent bool, length, hedgeCount int) time.Duration {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	transferTime := time.Duration(length) * time.Second / hedgeBytesPerSecond
	delay := h.tail
	switch {
	case !isUrgent:
		delay = 2 * h.tail
	case hedgeCount > 0:
		delay = h.median
	case h.activeCount.Load() <= maxIdleReads && h.median > minHedgeDelay+transferTime:
		return 0
	}
	return min(max(delay, minHedgeDelay)+transferTime, h.maxDelay)
}

type readResult struct {
	data []byte
	err  error
}

// runRead returns the first success among the calls of read, or the error of the first call.
func (h *hedger) runRead(ctx context.Context, length int, read func(context.Context) ([]byte, error)) ([]byte, error) {
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	h.activeCount.Add(1)
	defer h.activeCount.Add(-1)
	requestContext, cancelRequests := context.WithCancel(context.WithoutCancel(ctx))
	results := make(chan readResult, 1+maxHedgesPerRead)
	var requests sync.WaitGroup
	startRequest := func(isHedge bool) {
		requests.Go(func() {
			startTime := time.Now()
			data, err := read(requestContext)
			if err == nil {
				h.recordLatency(time.Since(startTime))
			}
			if err == nil || !isHedge {
				results <- readResult{data, err}
			}
		})
	}
	hedgeCount, isUrgent := 0, objectstore.IsUrgent(ctx)
	defer func() {
		if hedgeCount == 0 {
			cancelRequests()
		} else {
			go h.finishRequests(&requests, cancelRequests, hedgeCount)
		}
	}()
	startRequest(false)
	timer := time.NewTimer(h.chooseDelay(isUrgent, length, hedgeCount))
	defer timer.Stop()
	var tokens chan struct{} // Nil until a hedge is due.
	for {
		select {
		case result := <-results:
			return result.data, result.err
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-timer.C:
			tokens = h.tokens
		case tokens <- struct{}{}:
			tokens = nil
			startRequest(true)
			hedgeCount++
			if hedgeCount < maxHedgesPerRead {
				timer.Reset(h.chooseDelay(isUrgent, length, hedgeCount))
			}
		}
	}
}

// finishRequests gives the remaining requests of a read a usual time to finish. Canceling
// one closes its connection, and would leave only the faster ones in the estimate.
func (h *hedger) finishRequests(requests *sync.WaitGroup, cancel context.CancelFunc, tokenCount int) {
	timer := time.AfterFunc(h.chooseDelay(false, 0, 0), cancel)
	requests.Wait()
	timer.Stop()
	cancel()
	for range tokenCount {
		<-h.tokens
	}
}
