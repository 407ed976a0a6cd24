package producer

import (
	"time"

	"github.com/phasordb/phasordb/internal/route"
	"github.com/phasordb/phasordb/series"
)

const (
	// TickInterval is the period at which the driver calls Tick.
	TickInterval = route.TickInterval
	// StaleRouteTimeout is the time without progress after which the routes are fetched from another node.
	StaleRouteTimeout = 300 * time.Millisecond
	// A refresh costs a TLS handshake and often the whole table, and hundreds of producers stall together. So one of many
	// refreshes only if the routes have neither changed nor been refreshed for minSharedRouteAge. Without an aggregator,
	// it also waits for sharedStaleRouteTimeout, because the refresh would compete with its handshake with the successor.
	minSharedRouteAge       = 2 * time.Second
	sharedStaleRouteTimeout = time.Second
	// A session without progress is replaced after sessionTimeout. The timeout then
	// doubles, so that a node which is only slow can acknowledge in the end.
	sessionTimeout      = 5 * time.Second
	maxTimeoutDoublings = 2
	// Probes replace at most maxTransferRestarts sessions in a row that have a request of largeRequestBytes.
	maxTransferRestarts = 3
	largeRequestBytes   = 32 << 10
	// A node without space refuses once in each second, which shows that its path works.
	refusalLifetime = 2 * time.Second
)

// Tick applies the timeouts.
func (q *Queue) Tick(now time.Time) {
	q.expireAbandonedParts(now)
	mayHaveStaleRoutes := q.resumeRanges(now)
	for _, l := range q.links {
		if l.isStalled(now) && (!q.isOneOfManyDirectProducers() || now.Sub(l.progressAt) > sharedStaleRouteTimeout) {
			mayHaveStaleRoutes = true
		}
		if l.parts.length > 0 && q.isExpired(now, l.minSubmittedAt) {
			q.expireParts(now, l)
		}
		if l.isSessionTimedOut(now) {
			l.timeoutCount++
			q.endSession(now, l)
			q.scheduleLink(now, l)
		}
		q.expediteOverdueParts(now, l)
		l.measureDrain(now)
	}
	if mayHaveStaleRoutes {
		q.refreshRoutes(now)
	}
	q.startRoundIfDue(now)
	q.moveLeadWindow(now)
	q.checkAggregation(now)
	q.checkPaths(now)
}

func (q *Queue) refreshRoutes(now time.Time) {
	if isOneOfMany := q.aggregation.isEnabled || q.HasRounds(); !isOneOfMany || now.Sub(q.routesRenewedAt) >= minSharedRouteAge {
		q.routesRenewedAt = now
		q.addAction(Action{Kind: RefreshRoutes})
	}
}

func (l *link) isStalled(now time.Time) bool {
	return l.parts.length > 0 && now.Sub(l.progressAt) > StaleRouteTimeout
}

// isNodeFull reports whether l waits for space in a node that still responds.
func (l *link) isNodeFull(now time.Time) bool {
	return l.session != nil && !l.session.fullAt.IsZero() && now.Sub(l.session.fullAt) < refusalLifetime
}

func (l *link) isSessionTimedOut(now time.Time) bool {
	if l.session == nil {
		return false
	}
	age := now.Sub(l.session.StartAt)
	if !l.session.isHandshakeComplete {
		return age > sessionTimeout
	}
	if fullAt := l.session.fullAt; !fullAt.IsZero() {
		age = now.Sub(fullAt)
	}
	timeout := sessionTimeout << min(l.timeoutCount, maxTimeoutDoublings)
	return l.sentCount > 0 && age > timeout && now.Sub(l.progressAt) > timeout && now.Sub(l.session.receivingAt) > timeout
}

// awaitsLargeTransfer reports whether only its timeout may end the session of l. On a saturated link, probes win by chance,
// and each new session would send a large request from its first byte.
func (l *link) awaitsLargeTransfer() bool {
	return l.session != nil && l.sentCount > 0 && l.session.maxRequestBytes >= largeRequestBytes && l.endedSessionCount >= maxTransferRestarts
}

func (q *Queue) isExpired(now, submittedAt time.Time) bool {
	return q.config.RetryTimeout > 0 && now.Sub(submittedAt) > q.config.RetryTimeout
}

// expireParts fails the parts of l that are older than RetryTimeout. It keeps the
// session: under continuous writes, some part expires at every tick, and a new
// session each time might never get as far as an acknowledgement.
func (q *Queue) expireParts(now time.Time, l *link) {
	failure := l.describeExpiry(q.config.RetryTimeout)
	l.minSubmittedAt = now
	for next := l.parts.first; next != nil; {
		p := next
		next = p.next
		switch {
		case p.write == nil:
		case q.isExpired(now, p.write.submittedAt):
			p.write.failure, p.isExpired = failure, true
			q.detachPart(l, p)
		case p.write.submittedAt.Before(l.minSubmittedAt):
			l.minSubmittedAt = p.write.submittedAt
		}
	}
}

func (l *link) describeExpiry(timeout time.Duration) *series.Error {
	switch {
	case l.address == noAddress:
		return series.Errorf(series.CodeUnavailable, "write not acknowledged within %v: no node serves the range", timeout)
	case l.lastFailure == nil:
		return series.Errorf(series.CodeUnavailable, "write not acknowledged by %s within %v", l.address, timeout)
	default:
		return l.lastFailure.WithPrefix("write not acknowledged by %s within %v", l.address, timeout)
	}
}
