package replica

import (
	"sync/atomic"
	"time"

	"github.com/phasordb/phasordb/internal/cluster/peer"
	"github.com/phasordb/phasordb/internal/platform/task"
)

// The writers of a large group cut 8,000 records a second, and already delay each by several
// milliseconds. Their replicas read and sync once in each syncInterval. See journal/decisions/locality.md.
const (
	syncInterval        = time.Millisecond
	minPacedWriterCount = 32
	minPacedRecordCount = 3
)

// syncPacer decides when a sync starts.
type syncPacer struct {
	countQueued  func() int
	loop         peer.EventLoop // Without one, no sync waits.
	isDue        task.Signal
	writerCount  atomic.Int64
	isInInterval atomic.Bool
}

// requestSync follows the queueing of a record.
func (p *syncPacer) requestSync() {
	if !p.isInInterval.Load() {
		p.isDue.Notify()
	}
}

// startIntervalIfBusy precedes a sync.
func (p *syncPacer) startIntervalIfBusy() {
	if p.isBusy() && !p.isInInterval.Swap(true) {
		p.loop.HoldWrites(syncInterval, p.endInterval)
	}
}

func (p *syncPacer) isBusy() bool {
	return p.loop != nil && p.writerCount.Load() >= minPacedWriterCount && p.countQueued() >= minPacedRecordCount
}

func (p *syncPacer) endInterval() {
	if p.isBusy() {
		p.loop.HoldWrites(syncInterval, p.endInterval)
	} else {
		p.isInInterval.Store(false)
	}
	p.isDue.Notify()
}
