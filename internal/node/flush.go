package node

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/phasordb/phasordb/internal/clock"
	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/protocol"
	"github.com/phasordb/phasordb/internal/node/writebuffer"
)

const (
	flushCheckInterval = 100 * time.Millisecond
	flushRetryDelay    = 500 * time.Millisecond
	// minFlushGap limits the flushes that cannot lower what triggered them.
	minFlushGap = time.Second
	// Equally loaded nodes would reach a threshold and flush in the same instant. So
	// each raises it by a random part of the remaining quota, and of the buffer limit.
	maxQuotaJitter  = 0.4
	maxBufferJitter = 0.1
)

// flusher flushes the node's own writes.
type flusher struct {
	*incarnation
	isLarge        clock.Signal
	unflushedBytes atomic.Int64 // In the journal.

	flushMutex sync.Mutex
	dueAt      time.Time // Zero while nothing is unflushed.
	nextDelay  time.Duration
	notBefore  time.Time
	jitter     float64 // From 0 to 1.
}

func newFlusher(inc *incarnation) *flusher {
	// Nodes that start together flush at different times.
	interval := inc.config.FlushInterval
	return &flusher{incarnation: inc, isLarge: clock.NewSignal(), nextDelay: interval/10 + rand.N(interval*9/10+1),
		jitter: rand.Float64()}
}

func (f *flusher) countWrite(journalBytes int64) {
	if f.unflushedBytes.Add(journalBytes); f.isBufferLarge() {
		f.isLarge.Notify()
	}
}

func (f *flusher) isBufferLarge() bool {
	return float64(f.buffers.ActiveBytes()) >= (0.5+f.jitter*maxBufferJitter)*float64(f.buffers.ActiveLimitBytes())
}

func (f *flusher) run() {
	ticker := time.NewTicker(flushCheckInterval)
	defer ticker.Stop()
	for {
		select {
		case <-f.ctx.Done():
			return
		case <-ticker.C:
		case <-f.isLarge:
		}
		f.flushMutex.Lock()
		if f.isDue(time.Now()) {
			_ = f.flush() // The incarnation has ended, or the error is recorded.
		}
		f.flushMutex.Unlock()
	}
}

func (f *flusher) isDue(now time.Time) bool {
	unflushed := f.unflushedBytes.Load()
	if unflushed == 0 || now.Before(f.notBefore) {
		return false
	}
	if f.dueAt.IsZero() {
		f.dueAt = now.Add(f.nextDelay)
	}
	usage, threshold := f.writer.GetUsage(), float64(f.config.FlushQuotaPercent)/100
	threshold += f.jitter * maxQuotaJitter * (1 - threshold)
	return now.After(f.dueAt) || f.isBufferLarge() ||
		(protocol.IsFlushNeeded(usage, unflushed) && float64(usage.UsedBytes) >= threshold*float64(usage.QuotaBytes))
}

// flushAll returns when every earlier acknowledged write is in tree storage.
func (f *flusher) flushAll(ctx context.Context) error {
	if _, err := f.Config.WaitUntil(ctx, func(state *cluster.State) bool { return len(f.replay.listPending(state)) == 0 }); err != nil {
		return err
	}
	f.flushMutex.Lock()
	defer f.flushMutex.Unlock()
	return f.flush()
}

// flush retries until the buffered mutations are committed. It leaves unreadable
// ranges to the next flush, and returns their error. It requires flushMutex.
func (f *flusher) flush() (failure error) {
	var frozen *writebuffer.Frozen
	var flushedBytes int64
	if err := f.closeSegment(func(last uint64) {
		frozen, flushedBytes = f.buffers.Freeze(f.Config.Snapshot(), last), f.unflushedBytes.Load()
	}); err != nil {
		return err
	}
	f.forgetEvicted(frozen.Evicted)
	f.dueAt, f.nextDelay = time.Now().Add(f.config.FlushInterval), f.config.FlushInterval
	for {
		updates := frozen.ListUpdates(f.Config.Snapshot())
		if len(updates) == 0 {
			break
		}
		unreadable, err := f.commitUpdates(updates)
		if err != nil && !clock.Sleep(f.ctx, flushRetryDelay) {
			return cluster.ErrFenced
		}
		for index := range unreadable {
			frozen.Postpone(index)
			failure = unreadable
		}
	}
	frozen.Drop()
	if !frozen.IsComplete {
		f.notBefore = time.Now().Add(minFlushGap)
		return failure
	}
	if f.unflushedBytes.Add(-flushedBytes) == 0 {
		f.dueAt = time.Time{}
	}
	return nil
}
