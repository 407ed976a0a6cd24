package producer

import (
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/route"
)

const (
	// If more than half of the links are late, and more than maxIndependentLateLinks, the
	// cause is probably shared. Only those without any progress are probed then.
	maxIndependentLateLinks = 4

	// Each probe opens connections, so probes of busy owners would add to an overload. A probe that finds
	// the path intact raises the tolerated wait above the one that caused it. See journal/decisions/flow-control.md.
	maxToleratedWait = 4 * time.Second
	// The tolerated wait loses 1/toleranceDecayDivisor at each tick, which halves it in a second.
	toleranceDecayDivisor = 72
	// A cluster can have a thousand producers with one link each, whose probes would then use several processors.
	// With fewer than manyLinkCount, a tolerated wait of up to maxLastingWait decays more slowly, in proportion.
	manyLinkCount  = 16
	maxLastingWait = 200 * time.Millisecond
)

// HandleProbeResult processes the outcome of a StartProbe.
func (q *Queue) HandleProbeResult(now time.Time, probe *route.Probe, isAnswered bool) {
	q.paths.HandleProbeResult(now, probe, isAnswered)
	q.applyPathEvents(now)
}

// IsProbeAwaited reports whether the outcome of a StartProbe can still have an effect.
func (q *Queue) IsProbeAwaited(probe *route.Probe) bool { return q.paths.IsAwaited(probe) }

// isOneOfManyDirectProducers reports whether hundreds of producers may react to the same delay, each with TLS handshakes.
func (q *Queue) isOneOfManyDirectProducers() bool { return q.HasRounds() && !q.aggregation.isEnabled }

// checkPaths reports the late links to the selector.
func (q *Queue) checkPaths(now time.Time) {
	q.decayToleratedWait(now)
	q.paths.SetManyProducers(q.isOneOfManyDirectProducers())
	lateLatency, stallTimeout := max(q.paths.GetLateLatency(), q.toleratedWait), max(StaleRouteTimeout, q.toleratedWait)
	isStalled := func(l *link) bool { return now.Sub(l.progressAt) > stallTimeout }
	isInOutage := q.isInOutage()
	var lateLinks []*link
	for _, l := range q.links {
		if l.isDisconnected {
			q.paths.ReportDisconnect(now, l.address)
		}
		isWaiting := l.parts.length > 0 && l.address != noAddress && (!isInOutage || !l.isDisconnected)
		if isWaiting && !l.isNodeFull(now) && (now.Sub(l.timedSince) > lateLatency || isStalled(l)) && !q.awaitsAggregator(now, l) {
			lateLinks = append(lateLinks, l)
		}
	}
	isCauseShared := len(lateLinks) > max(maxIndependentLateLinks, len(q.links)/2) || stallTimeout > StaleRouteTimeout
	slices.SortStableFunc(lateLinks, func(a, b *link) int { return a.progressAt.Compare(b.progressAt) })
	for index, l := range lateLinks {
		// The shared cause can be the aggregator, which one race shows.
		testsAggregator := index == 0 && l.getAggregator() != nil && now.Sub(l.progressAt) > lateLatency
		if isCauseShared && !isStalled(l) && !testsAggregator {
			continue
		}
		l.reportedWait = stallTimeout
		if !isCauseShared || testsAggregator {
			l.reportedWait = min(lateLatency, stallTimeout)
		}
		if now.Sub(l.progressAt) > l.reportedWait && !l.stoppedAt.Equal(l.progressAt) {
			l.stoppedAt = l.progressAt
			q.paths.ResetRaceDelay(l.address)
		}
		q.paths.ReportLate(now, l.address)
	}
	q.paths.Tick(now)
	q.applyPathEvents(now)
}

func (q *Queue) decayToleratedWait(now time.Time) {
	decrement := q.toleratedWait / toleranceDecayDivisor
	if decrement > 0 && q.toleratedWait <= maxLastingWait {
		var activeCount time.Duration
		for _, l := range q.links {
			if now.Sub(l.progressAt) < maxToleratedWait {
				activeCount++
			}
		}
		decrement = decrement * min(max(activeCount, 1), manyLinkCount) / manyLinkCount
	}
	q.toleratedWait -= decrement
}

// awaitsAggregator reports whether l waits for the dial of its aggregator, or behind other writes to that.
func (q *Queue) awaitsAggregator(now time.Time, l *link) bool {
	a := l.getAggregator()
	return a != nil && (!a.isConnected || now.Sub(l.progressAt) < q.estimateUploadTime(a))
}

// measurePath follows an acknowledgement, and precedes the update of progressAt. It times one part of l after another.
func (q *Queue) measurePath(now time.Time, l *link, acknowledgedBytes int64) {
	q.paths.RecordAcknowledgedBytes(now, acknowledgedBytes)
	// The owner has waited for the network, and further writes follow.
	if l.session.receivingAt.After(l.progressAt) && l.parts.length > 0 {
		q.paths.ReportSaturated(now, l.address, float64(acknowledgedBytes)/now.Sub(l.progressAt).Seconds())
	}
	if isReleased := l.timedPart.payload == nil; isReleased {
		q.paths.RecordLatency(now.Sub(l.timedSince))
		q.paths.ReportCaughtUp(l.address)
		l.timedPart, l.timedSince = l.parts.last, now
	}
}

func (q *Queue) applyPathEvents(now time.Time) {
	for _, event := range q.paths.TakeEvents() {
		l := q.getLink(event.Probe.Owner)
		switch event.Kind {
		case route.StartProbe:
			if event.Probe.IsPing {
				q.sendPing(now, event.Probe)
			} else {
				q.addAction(Action{Kind: StartProbe, Probe: event.Probe})
			}
		case route.PathChanged:
			if l.session == nil || l.session.Forwarder != q.paths.GetForwarder(l.address) { // An earlier event may have moved it.
				q.changePath(now, l)
			}
		case route.PathConfirmed:
			if !event.WasOvertaken {
				q.toleratedWait = min(max(q.toleratedWait, l.reportedWait*3/2), maxToleratedWait)
			}
			if !l.awaitsLargeTransfer() && q.isConnectionStuck(now, l, event.Probe) {
				q.replaceSession(now, l)
			}
		}
	}
}

// changePath continues l on the path that the selector has chosen for it.
func (q *Queue) changePath(now time.Time, l *link) {
	previous := l.getAggregator()
	isLate := now.Sub(l.timedSince) > q.paths.GetLateLatency() || l.isStalled(now)
	switch {
	case previous != nil:
		hasFailed := isLate && q.areMostLinksSilent(now, previous)
		if q.followPath(now, l); hasFailed {
			q.excludeAggregator(now, previous)
		}
	case !l.awaitsLargeTransfer():
		if !isLate {
			l.hasHadSession = false // The owner keeps up, so a small window would only delay writes.
		}
		q.replaceSession(now, l)
	}
}

// areMostLinksSilent reports whether most links of a await a response beyond the usual latency.
func (q *Queue) areMostLinksSilent(now time.Time, a *Aggregator) bool {
	linkCount, silentCount := 0, 0
	for _, l := range q.links {
		if l.getAggregator() == a && l.parts.length > 0 {
			linkCount++
			if min(now.Sub(l.progressAt), now.Sub(l.session.StartAt)) > q.paths.GetLateLatency() {
				silentCount++
			}
		}
	}
	return silentCount > max(1, linkCount/2)
}

// isConnectionStuck reports whether the session of l waits for a lost packet, on a path that has answered probe.
func (q *Queue) isConnectionStuck(now time.Time, l *link, probe *route.Probe) bool {
	s := l.session
	if s == nil || s.aggregator != nil { // A ping shares the connections of a channel.
		return false
	}
	if !s.isHandshakeComplete {
		return probe.HasOvertaken(now, s.StartAt) // It has sent no mutation, so a new one is cheap.
	}
	// A slow commit looks the same, so half of the owners must have responded meanwhile, and each further session gets twice the time.
	stalledTime := now.Sub(l.progressAt)
	minStalledTime := 2 * max(q.paths.GetLateLatency(), s.StartAt.Sub(l.progressAt))
	if l.sentCount == 0 || stalledTime < minStalledTime || !probe.HasOvertaken(now, l.progressAt) {
		return false
	}
	respondedCount := 0
	for _, other := range q.links {
		if other.parts.length == 0 || other.progressAt.After(l.progressAt.Add(q.paths.GetLateLatency())) {
			respondedCount++
		}
	}
	return 2*respondedCount >= len(q.links)
}

// replaceSession connects again without a delay.
func (q *Queue) replaceSession(now time.Time, l *link) {
	q.endSession(now, l)
	l.reconnectAt = now
	q.scheduleLink(now, l)
}
