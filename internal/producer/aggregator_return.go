package producer

import (
	"time"

	"github.com/phasordb/phasordb/internal/platform/retry"
)

// returnInterval separates the moves from other aggregators to the primary, because hundreds of producers make them together.
const returnInterval = 100 * time.Millisecond

// returnBackoff applies each time that a link leaves the primary, or tries to return to it.
var returnBackoff = retry.Backoff{Initial: 5 * time.Second, Max: 5 * time.Minute}

// startReturn pings the owner of one link through the primary, which that link does not use.
func (q *Queue) startReturn(now time.Time) {
	primary, state := q.findAlternative(nil), &q.aggregation
	if primary == nil || now.Before(state.nextReturnAt) {
		return
	}
	for _, l := range q.links {
		if l.aggregator == primary || l.address == noAddress || l.race != nil || now.Before(l.nextReturnAt) {
			continue
		}
		if l.aggregator != nil {
			state.nextReturnAt = now.Add(returnInterval)
		}
		l.postponeReturn(now)
		l.race = &race{startedAt: now, isReturn: true, challenger: q.sendPing(now, primary, l)}
		return
	}
}

// finishReturn processes the ping of startReturn. A direct link accepts a slow answer, because direct links cause the overload.
func (q *Queue) finishReturn(now time.Time, p *ping, isAnswered bool) {
	l := p.link
	q.endRace(l)
	isFastEnough := l.aggregator == nil || !q.isPingOverdue(now, p.sentAt)
	if isAnswered && isFastEnough && !p.aggregator.isClosed && l.canAggregate(now) {
		q.moveLink(now, l, p.aggregator)
	}
}

func (l *link) postponeReturn(now time.Time) {
	if now.Sub(l.nextReturnAt) > returnBackoff.Max {
		l.returnCount = 0
	}
	l.returnCount++
	l.nextReturnAt = now.Add(returnBackoff.ComputeLimit(l.returnCount))
}
