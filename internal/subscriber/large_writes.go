package subscriber

import (
	"slices"

	"github.com/phasordb/phasordb/internal/storage/batch"
)

// largeMutationPoints is below the size of the parts in which a node forwards a large write.
const largeMutationPoints = 8 << 10

func (m queuedMutation) countPoints() int {
	pointCount, _ := batch.Measure(m.Points, len(m.streams))
	return int(pointCount)
}

func (m queuedMutation) isLarge() bool { return m.countPoints() >= largeMutationPoints }

// waitBetweenLargeResponses lets the other nodes report the stamp of one large response before l accepts the next.
// The cursor has the lowest stamp of all, and an idle node reports only 10 times a second, so it would not advance within a large write.
// A link that lags by more than that never waits.
func (l *link) waitBetweenLargeResponses(mutations []queuedMutation) {
	if len(mutations) == 0 {
		return
	}
	followsLargeResponse := l.isLastResponseLarge
	l.isLastResponseLarge = slices.ContainsFunc(mutations, queuedMutation.isLarge)
	if !followsLargeResponse || !l.isLastResponseLarge {
		return
	}
	scheduler := l.subscriber.config.Scheduler
	ctx, cancel := scheduler.WithTimeout(l.ctx, progressInterval)
	defer cancel()
	for responded := l.checkOtherLinks(); responded != nil && scheduler.Wait(ctx, responded); {
		responded = l.checkOtherLinks()
	}
}

// checkOtherLinks returns nil if no live link is behind l, or a channel that the next response closes.
func (l *link) checkOtherLinks() <-chan struct{} {
	s := l.subscriber
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, other := range s.links {
		if l.hasLiveRange && other.hasLiveRange && other.progress.Before(l.progress) {
			return s.responded.Next()
		}
	}
	return nil
}
