package producer

import (
	"cmp"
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

// isStopped includes a failed attempt, because the request mark of a later part would also cover the part that has failed.
func (w *Write) isStopped() bool { return w.isCanceled || (w.attempt != nil && w.failure != nil) }

// discardCanceledParts removes unsent parts of l until the first one belongs to a write that is not stopped.
func (q *Queue) discardCanceledParts(l *link) {
	for l.firstUnsent != nil && l.firstUnsent.write.isStopped() {
		l.firstUnsent.write.failure = cmp.Or(l.firstUnsent.write.failure, errCanceled)
		q.discardPart(l, l.firstUnsent)
	}
}
