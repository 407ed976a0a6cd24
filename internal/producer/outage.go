package producer

import "time"

// In an outage, the connections to most nodes fail. Hundreds of clients that retry and probe every
// node would then take the processors that the starting nodes need, so the links take turns.
const (
	outageReconnectInterval = 50 * time.Millisecond
	outageProbeInterval     = 250 * time.Millisecond
)

// outage is the schedule of the attempts during an outage.
type outage struct {
	nextReconnectAt, nextProbeAt time.Time
}

func (q *Queue) isInOutage() bool {
	failedCount := 0
	for _, l := range q.links {
		if l.isDisconnected {
			failedCount++
		}
	}
	return failedCount > max(maxIndependentLateLinks, len(q.links)/2)
}

// recordDisconnect postpones the next session of l during an outage.
func (q *Queue) recordDisconnect(now time.Time, l *link) {
	l.isDisconnected = true
	l.isPostponed = q.isInOutage()
	if !l.isPostponed {
		return
	}
	if l.reconnectAt.Before(q.outage.nextReconnectAt) {
		l.reconnectAt = q.outage.nextReconnectAt
	}
	q.outage.nextReconnectAt = l.reconnectAt.Add(outageReconnectInterval)
	if now.After(q.outage.nextProbeAt) {
		q.outage.nextProbeAt = now.Add(outageProbeInterval)
		q.paths.ReportLate(now, l.address)
	}
}

// recordReconnect follows an acknowledgement. If l has recovered without
// a new route, the network was at fault, and the other links may work too.
func (q *Queue) recordReconnect(now time.Time, l *link) {
	wasPostponed := l.isPostponed
	l.isDisconnected, l.isPostponed = false, false
	if !wasPostponed {
		return
	}
	q.outage.nextReconnectAt = now
	for _, other := range q.links {
		q.resumeLink(now, other)
	}
}

// resumeLink ends the postponement of l, which may be nil.
func (q *Queue) resumeLink(now time.Time, l *link) {
	if l == nil || !l.isPostponed {
		return
	}
	l.isDisconnected, l.isPostponed = false, false
	l.progressAt, l.timedSince = now, now // The outage is no reason to probe this path.
	if l.session == nil || l.session.StartAt.After(now) {
		q.replaceSession(now, l)
	}
}
