package maintenance

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/phasordb/phasordb/internal/storage/rollup"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/series"
)

// pendingDeletion has the bounds of a deletion that are within due windows, from the start of its check until it is flushed.
// The check cannot see a write that commits later, and that can still precede the deletion in the journal.
type pendingDeletion struct {
	id     series.StreamID
	bounds []int64
	// acceptedAt is zero during the check.
	acceptedAt time.Time
}

// pendingDeletions keeps the retention from summarizing the windows that those would remove whole. The zero value is empty. It is safe for concurrent use.
type pendingDeletions struct {
	mutex    sync.Mutex
	byStream map[series.StreamID][]*pendingDeletion
}

// addDeletion must precede the snapshot of the check.
func (p *pendingDeletions) addDeletion(deletion *pendingDeletion) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.byStream == nil {
		p.byStream = map[series.StreamID][]*pendingDeletion{}
	}
	p.byStream[deletion.id] = append(p.byStream[deletion.id], deletion)
}

func (p *pendingDeletions) markAccepted(deletion *pendingDeletion, now time.Time) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	deletion.acceptedAt = now
}

// removeDeletions removes those of the streams ids for which isRemoved returns true.
func (p *pendingDeletions) removeDeletions(ids []series.StreamID, isRemoved func(*pendingDeletion) bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, id := range ids {
		if remaining := slices.DeleteFunc(p.byStream[id], isRemoved); len(remaining) > 0 {
			p.byStream[id] = remaining
		} else {
			delete(p.byStream, id)
		}
	}
}

// listStreams returns those that have a deletion for which isSelected returns true, in an unspecified order.
func (p *pendingDeletions) listStreams(isSelected func(*pendingDeletion) bool) []series.StreamID {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return slices.DeleteFunc(slices.Collect(maps.Keys(p.byStream)), func(id series.StreamID) bool { return !slices.ContainsFunc(p.byStream[id], isSelected) })
}

// limitCutoffs returns cutoffs that end before each window with a pending bound. It must follow the read of the root to which they apply.
func (p *pendingDeletions) limitCutoffs(id series.StreamID, cutoffs tree.Cutoffs) tree.Cutoffs {
	if cutoffs.Width == 0 {
		return cutoffs
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for _, deletion := range p.byStream[id] {
		for _, bound := range deletion.bounds {
			if start := rollup.AlignDown(bound, cutoffs.Width); start < bound && start >= cutoffs.StatisticsBefore {
				cutoffs.PointsBefore = min(cutoffs.PointsBefore, start)
			}
		}
	}
	return cutoffs
}
