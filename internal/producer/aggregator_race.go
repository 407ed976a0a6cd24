package producer

import (
	"time"

	"github.com/phasordb/phasordb/internal/platform/retry"
	"github.com/phasordb/phasordb/internal/route"
)

// A late link pings its owner through its aggregator, and then through another one. An owner that is slow, paused or dead
// behaves alike on both paths, and causes no resend. One race decides for all late links of the aggregator: on a busy
// cluster every link of every producer is late, and their pings and moves would sustain the overload.
const (
	// A link is late when it has awaited a response for lateChannelDelay beyond the round trip.
	lateChannelDelay = 60 * time.Millisecond
	// The rounds of an aggregator can delay a ping by up to maxPingDelay.
	maxPingDelay = 30 * time.Millisecond
	// The current path loses when it has taken winningFactor times as long as another one, and winningMargin more.
	winningFactor = 3
	winningMargin = 70 * time.Millisecond
	raceTimeout   = 2 * time.Second
	// A new sample has the weight 1/pingLatencySmoothing.
	pingLatencySmoothing = 2

	// A ping follows the writes in flight. Beyond promptPoints, they may take as long as at 1 Mbit/s.
	promptPoints       = 32 << 10
	uploadTimePerPoint = 20 * time.Microsecond
)

// raceBackoff separates the races of a Queue while some link stays late.
var raceBackoff = retry.Backoff{Initial: 40 * time.Millisecond, Max: 320 * time.Millisecond}

// race compares the path of a link with another one.
type race struct {
	startedAt time.Time
	// isReturn marks a test of the primary by a link that does not use it. It has no current ping.
	isReturn bool
	// current is nil once it has failed.
	current, challenger *ping
	// If winsAt is not zero, the link then moves to winner, which is nil for a direct connection.
	winner *Aggregator
	winsAt time.Time
}

// checkRaces runs at each tick.
func (q *Queue) checkRaces(now time.Time) {
	for _, l := range q.links {
		if l.race != nil {
			q.advanceRace(now, l) // It can move any link.
		}
	}
	state, lateWait := &q.aggregation, q.getExpectedDelay()+lateChannelDelay
	var next *link // The late link that has not raced for the longest time.
	isAnyLate := false
	for _, l := range q.links {
		if l.getChannelWait(now) <= lateWait {
			continue
		}
		isAnyLate = true
		if (l.race == nil || l.race.isReturn) && (next == nil || l.racedAt.Before(next.racedAt)) {
			next = l
		}
	}
	if !isAnyLate {
		state.raceCount = 0
		state.pingLatency -= state.pingLatency / toleranceDecayDivisor
		q.startReturn(now)
	} else if next != nil && !now.Before(state.nextRaceAt) {
		state.raceCount++
		state.nextRaceAt = now.Add(raceBackoff.ComputeLimit(state.raceCount))
		q.endRace(next)
		next.race, next.racedAt = &race{startedAt: now, current: q.sendPing(now, next.aggregator, next)}, now
	}
}

// getChannelWait returns the time for which l has awaited a response through an aggregator.
func (l *link) getChannelWait(now time.Time) time.Duration {
	s := l.session
	if l.aggregator == nil || s == nil || l.parts.length == 0 || l.isNodeFull(now) || (s.isHandshakeComplete && l.sentCount == 0) {
		return 0
	}
	if s.awaitedSince.After(l.progressAt) {
		return now.Sub(s.awaitedSince)
	}
	return now.Sub(l.progressAt)
}

func (q *Queue) handleRaceResult(now time.Time, p *ping, isAnswered bool) {
	l, r := p.link, p.link.race
	switch {
	case r.isReturn:
		q.finishReturn(now, p, isAnswered)
		return
	case p == r.current && isAnswered:
		q.aggregation.pingLatency += (now.Sub(p.sentAt) - q.aggregation.pingLatency) / pingLatencySmoothing
		q.endRace(l)
		return
	case p == r.current:
		r.current = nil
	case isAnswered:
		q.recordWinner(l, p.aggregator, now.Sub(p.sentAt))
	}
	q.advanceRace(now, l)
}

// recordWinner leaves the current path some time, because an owner that resumes after a pause answers on all paths at once.
func (q *Queue) recordWinner(l *link, winner *Aggregator, latency time.Duration) {
	roundTrip := q.getRoundTrip()
	duration := roundTrip + winningFactor*(max(latency, q.aggregation.pingLatency, roundTrip)-roundTrip) + winningMargin + q.estimateUploadTime(l.aggregator)
	l.race.winner, l.race.winsAt = winner, l.race.startedAt.Add(duration)
}

// estimateUploadTime returns the time that a backlog in flight through a may need.
func (q *Queue) estimateUploadTime(a *Aggregator) time.Duration {
	var pointCount int64
	for _, l := range q.links {
		if l.aggregator == a {
			pointCount += l.sentPoints
		}
	}
	return time.Duration(max(pointCount-promptPoints, 0)) * uploadTimePerPoint
}

// getExpectedDelay returns the time that an intact path may take, which rises with the load.
func (q *Queue) getExpectedDelay() time.Duration {
	roundTrip := q.getRoundTrip()
	return roundTrip + 2*max(q.aggregation.pingLatency-roundTrip, 0)
}

func (q *Queue) isPingOverdue(now, sentAt time.Time) bool {
	return now.Sub(sentAt) > q.getExpectedDelay()+maxPingDelay
}

func (q *Queue) advanceRace(now time.Time, l *link) {
	r := l.race
	needsChallenger := !r.isReturn && (r.challenger == nil || r.challenger.aggregator.isClosed)
	switch {
	case !r.winsAt.IsZero():
		if r.current == nil || !now.Before(r.winsAt) {
			q.finishRace(now, l)
		}
	case now.Sub(r.startedAt) > raceTimeout:
		q.endRace(l)
	case needsChallenger && (r.current == nil || q.isPingOverdue(now, r.startedAt)):
		if other := q.findAlternative(l.aggregator); other != nil {
			r.challenger = q.sendPing(now, other, l)
			q.pingAggregator(now, other)
		}
	}
}

// finishRace moves the links that have had no response during the race of loser. If those are most, the aggregator has failed.
func (q *Queue) finishRace(now time.Time, loser *link) {
	r, source := loser.race, loser.aggregator
	q.endRace(loser)
	if r.winner != nil && (r.winner.isClosed || r.winner == source) {
		return
	}
	stalled := []*link{loser}
	linkCount := 0
	for _, l := range q.links {
		if l.aggregator != source {
			continue
		}
		linkCount++
		if l != loser && l.getChannelWait(now) > max(now.Sub(r.startedAt), q.getExpectedDelay()+lateChannelDelay) {
			stalled = append(stalled, l)
		}
	}
	hasSourceFailed := 2*len(stalled) > linkCount
	if r.winner == nil {
		// Overloaded aggregators lose the races of all producers, whose direct connections would then overload the owners too.
		stalled = stalled[:min(len(stalled), maxIndependentLateLinks)]
	}
	for _, l := range stalled {
		l.postponeReturn(now)
		q.moveLink(now, l, r.winner)
	}
	if hasSourceFailed {
		q.excludeAggregator(now, source)
	}
}

func (q *Queue) endRace(l *link) {
	if l.race != nil {
		cancelPing(l.race.current)
		cancelPing(l.race.challenger)
		l.race = nil
	}
}

// needsProbes reports whether a late link should test paths with new
// connections. That is expensive, so a link first waits for both pings of its race.
func (q *Queue) needsProbes(now time.Time, l *link) bool {
	if l.aggregator == nil {
		return true
	}
	r := l.race
	if r == nil || r.isReturn || !r.winsAt.IsZero() {
		return false
	}
	// Until the challenger itself answers, the fault is probably not near the owner.
	if r.challenger == nil || r.challenger.aggregator.isAwaited {
		return q.isPingOverdue(now, r.startedAt.Add(raceTimeout/2))
	}
	return q.isPingOverdue(now, r.challenger.sentAt)
}

// recordAnsweredProbe lets l leave its aggregator, if no ping reaches the owner that probe has reached.
func (q *Queue) recordAnsweredProbe(now time.Time, l *link, probe *route.Probe) {
	if q.needsProbes(now, l) {
		q.recordWinner(l, nil, probe.GetAge(now)+maxPingDelay)
		q.advanceRace(now, l)
	}
}
