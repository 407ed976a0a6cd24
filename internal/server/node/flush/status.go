package flush

import (
	"fmt"
	"log/slog"
	"sync"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/server/node/writebuffer"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/series"
)

// stallTimeout is the time without progress after which a flush no longer keeps its ranges on this node.
const stallTimeout = 3 * time.Second

// RangeStatus describes the last flush or replay step of a range.
type RangeStatus struct {
	// Failure is the reason for which the range was left out, or empty.
	Failure string
	// IsAdvancing reports that the flush runs and has not stalled.
	IsAdvancing bool
}

// statusTable holds the last flush of each range. It is safe for concurrent use.
type statusTable struct {
	scheduler task.Scheduler

	mutex  sync.Mutex // It also guards each progress.
	ranges map[uint32]rangeFlush
}

type rangeFlush struct {
	epoch    uint64
	progress *progress
	failure  error
}

// progress records when a flush last did some work.
type progress struct {
	advancedAt time.Time
	hasEnded   bool
}

// beginFlush returns the progress of a new flush of updates. The caller must call markEnded.
func (t *statusTable) beginFlush(updates []writebuffer.Update) *progress {
	started := new(progress)
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, update := range updates {
		next := rangeFlush{epoch: update.Base.Epoch, progress: started}
		if previous := t.ranges[update.Base.Index]; previous.epoch == next.epoch {
			next.failure = previous.failure
		}
		t.ranges[update.Base.Index] = next
	}
	return started
}

func (t *statusTable) markAdvanced(running *progress) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	running.advancedAt = t.scheduler.Now()
}

func (t *statusTable) markEnded(running *progress) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	running.hasEnded = true
}

func (t *statusTable) recordUnreadable(updates []writebuffer.Update, unreadable tree.SkippedRangesError) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, update := range updates {
		index := update.Base.Index
		last, failure := t.ranges[index], unreadable[index]
		if last.epoch != update.Base.Epoch {
			continue
		}
		if last.failure == nil && failure != nil {
			slog.Error("cannot flush a range", "range", index, "error", describeSkippedRange(index, failure))
		}
		last.failure = failure
		t.ranges[index] = last
	}
}

func (t *statusTable) getStatus(key cluster.RangeEpoch) (status RangeStatus) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	last, isFound := t.ranges[key.Range]
	if !isFound || last.epoch != key.Epoch {
		return status
	}
	if last.failure != nil {
		status.Failure = describeSkippedRange(key.Range, last.failure)
	}
	status.IsAdvancing = !last.progress.hasEnded && t.scheduler.Since(last.progress.advancedAt) < stallTimeout
	return status
}

func describeSkippedRange(index uint32, err error) string {
	if series.HasCode(err, series.CodeDataLoss) {
		return fmt.Sprintf("range %d is damaged (see 'phasordb verify --range %[1]d'): %v", index, err)
	}
	return fmt.Sprintf("the object store fails to return data of range %d: %v", index, err)
}
