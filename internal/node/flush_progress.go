package node

import (
	"sync"
	"time"

	"github.com/phasordb/phasordb/internal/node/writebuffer"
)

// flushStallTimeout is the time without progress after which a flush no longer keeps its ranges on this node.
const flushStallTimeout = 3 * time.Second

// flushProgress records when a running flush last did some work. It is safe for concurrent use.
type flushProgress struct {
	mutex      sync.Mutex
	advancedAt time.Time
	hasEnded   bool
}

// trackFlush returns the progress of a new flush of updates. The caller must call its markEnded.
func (inc *incarnation) trackFlush(updates []writebuffer.Update) *flushProgress {
	progress := new(flushProgress)
	inc.mutex.Lock()
	defer inc.mutex.Unlock()
	for _, update := range updates {
		if owned := inc.ranges[update.Base.Index]; owned != nil {
			owned.flushProgress = progress
		}
	}
	return progress
}

func (p *flushProgress) markAdvanced() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.advancedAt = time.Now()
}

func (p *flushProgress) markEnded() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.hasEnded = true
}

// isAdvancing reports whether the flush runs and has not stalled. p may be nil.
func (p *flushProgress) isAdvancing() bool {
	if p == nil {
		return false
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return !p.hasEnded && time.Since(p.advancedAt) < flushStallTimeout
}
