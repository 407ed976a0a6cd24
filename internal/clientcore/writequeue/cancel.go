package writequeue

import (
	"time"

	"github.com/phasordb/phasordb/series"
)

var errCanceled = series.Errorf(series.CodeUnavailable, "the write was canceled before its acknowledgement")

// Cancel ensures that no later request has a part of write. It also replaces the stalled sessions that
// have sent one, because their connections would deliver it when the network recovers.
// The write completes when each part is acknowledged, has expired or would be sent.
func (q *Queue) Cancel(now time.Time, write *Write) {
	write.isCanceled = true
	for _, l := range q.links {
		// The minimum age keeps many cancellations from preventing every handshake.
		if l.isStalled(now) && l.session != nil && now.Sub(l.session.StartAt) > StaleRouteTimeout &&
			l.session.hasSentRequest() && l.hasSentPart(write) {
			q.replaceSession(now, l)
		}
	}
}

func (l *link) hasSentPart(write *Write) bool {
	for p := l.parts.first; p != l.firstUnsent; p = p.next {
		if p.write == write {
			return true
		}
	}
	return false
}

// discardCanceledParts removes unsent parts of l until the first one belongs to a write that is not canceled.
func (q *Queue) discardCanceledParts(l *link) {
	for l.firstUnsent != nil && l.firstUnsent.write.isCanceled {
		l.firstUnsent.write.failure = errCanceled
		q.discardPart(l, l.firstUnsent)
	}
}
