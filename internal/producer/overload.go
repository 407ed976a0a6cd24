package producer

import "time"

// recordAckDelay follows the acknowledgement of p.
func (l *link) recordAckDelay(now time.Time, p *part) {
	if !p.isExpired {
		l.lateSince = time.Time{}
	} else if l.lateSince.IsZero() {
		l.lateSince = now
	}
}

// isOverloaded reports whether the node has acknowledged only expired parts for half of RetryTimeout.
// It takes the time of the last acknowledgement, so that a stall alone is no overload.
func (q *Queue) isOverloaded(l *link) bool {
	return !l.lateSince.IsZero() && l.progressAt.Sub(l.lateSince) > q.config.RetryTimeout/2
}

// abandonParts empties l and ends its session. Otherwise each new write would
// wait behind expired ones for longer than RetryTimeout, and expire too.
func (q *Queue) abandonParts(now time.Time, l *link) {
	q.endSession(now, l)
	q.resetSentParts(l, 0)
	failure := l.describeExpiry(q.config.RetryTimeout)
	for p := l.parts.first; p != nil; p = l.parts.first {
		p.write.failure = failure
		l.parts.remove(p)
		q.abandoned.pushBack(p)
	}
	l.firstUnsent, l.index = nil, nil
}

func (q *Queue) expireAbandonedParts(now time.Time) {
	for next := q.abandoned.first; next != nil; {
		p := next
		next = p.next
		if q.isExpired(now, p.write.submittedAt) {
			q.discardAbandonedPart(p)
		}
	}
}

func (q *Queue) discardAbandonedPart(p *part) {
	q.abandoned.remove(p)
	q.releasePart(p)
}
