package producer

import (
	"cmp"
	"time"

	"github.com/phasordb/phasordb/series"
)

const (
	// With FailWhenFull, a link takes no write that its node would need maxBacklogTime to reach. That is half of the promised 30 s.
	maxBacklogTime = 15 * time.Second
	// The rate of a node is measured over drainInterval, once its oldest part has waited for that long.
	drainInterval = 2 * time.Second
)

// drainMeter measures the rate at which a node acknowledges a backlog.
type drainMeter struct {
	startedAt time.Time
	partCount int
	// partsPerSecond is zero without a backlog, and while the node acknowledges nothing, which is no overload.
	partsPerSecond float64
}

// measureDrain runs at each tick.
func (l *link) measureDrain(now time.Time) {
	oldest, elapsed := l.parts.first, now.Sub(l.drain.startedAt)
	hasBacklog := oldest != nil && (oldest.write == nil || now.Sub(oldest.write.submittedAt) >= drainInterval)
	if !hasBacklog || now.Sub(l.progressAt) >= drainInterval {
		l.drain = drainMeter{startedAt: now}
	} else if elapsed >= drainInterval {
		l.drain = drainMeter{startedAt: now, partsPerSecond: float64(l.drain.partCount) / elapsed.Seconds()}
	}
}

// checkBacklogs returns the failure of a write that is not queued, or nil.
func (q *Queue) checkBacklogs(write *Write) *series.Error {
	if !q.config.FailWhenFull {
		return nil
	}
	limit := min(maxBacklogTime, cmp.Or(q.config.RetryTimeout, maxBacklogTime))
	for p := write.parts.first; p != nil; p = p.next {
		l := q.linksByAddress[p.shard.address]
		if l != nil && l.drain.partsPerSecond > 0 && float64(l.parts.length) > l.drain.partsPerSecond*limit.Seconds() {
			return series.Errorf(series.CodeOverloaded, "write not queued: %s needs %.0fs for the earlier writes, limit is %v",
				l.address, float64(l.parts.length)/l.drain.partsPerSecond, limit)
		}
	}
	return nil
}

// recordAckDelay follows the acknowledgement of p.
func (l *link) recordAckDelay(now time.Time, p *part) {
	l.drain.partCount++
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
