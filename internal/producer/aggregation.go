package producer

import (
	"slices"
	"time"
)

// This file decides which links use an aggregator. See journal/decisions/aggregation.md.
const (
	// Aggregation starts when a node advertises startAggregationInterval, if the Queue has minAggregatedLinks.
	// It ends when all have advertised less than half of that for stopAggregationDelay.
	startAggregationInterval = 40 * time.Millisecond
	minAggregatedLinks       = 3
	stopAggregationDelay     = 10 * time.Second
	// A first write to minTrialOwners tries aggregation until an owner has answered. Otherwise
	// a thousand starting collectors would each connect to every node, only to learn that they must not.
	minTrialOwners = 8
	// At 120 Hz, more than maxTrialColumns make a producer large. It would later open all of its connections under load.
	maxTrialColumns = 2048
	// A pause of this process counts as at most maxTickDelay.
	maxTickDelay = time.Second

	// A channel sends while less than maxChannelPoints are in flight, and carries no larger part. A
	// point takes at most maxPointBytes with its timestamp, which keeps it within multiplex.MaxChannelBytes.
	maxChannelPoints = 8192
	maxPointBytes    = 18
	// A link that exceeds one point in each bulkPointInterval by bulkBurst fills requests alone, and connects directly.
	bulkPointInterval = 50 * time.Microsecond
	bulkBurst         = 10 * time.Second
	// So does a Queue that exceeds one point in each largeProducerPointInterval over all links. A cluster
	// carries only a few such producers for each aggregator, which would save no messages. See journal/decisions/scale.md.
	largeProducerPointInterval = 4 * time.Microsecond
	// A Queue with direct connections keeps them for minMeasuredRounds, which show whether it is large.
	// It then aggregates unless it exceeds that rate by maxSmallExcess.
	minMeasuredRounds = 8
	maxSmallExcess    = 250 * time.Millisecond
)

// aggregation is the state of a Queue's use of aggregators.
type aggregation struct {
	isEnabled, isTrial bool
	// neededAt is the last time at which the advertised interval justified aggregation.
	neededAt time.Time
	// largeUntil is the time at which the submitted points would end at one in each largeProducerPointInterval.
	largeUntil time.Time
	// measuredRoundCount is the number of rounds since aggregation last ended or was unnecessary.
	measuredRoundCount int
	// selected has the primary and the standby. open also has those that links have yet to leave.
	selected, open []*Aggregator
	exclusions     []exclusion
	// Until refusedUntil, no further aggregator is dialed, because one has refused permanently.
	refusedUntil time.Time
	// failureCount is the number of failures since there was last no exclusion.
	failureCount int
	// pingLatency is the recent time of the pings that found a path intact, or by which ticks
	// were late. It makes moves rarer on a busy cluster, and in a process that lacks CPU time.
	pingLatency time.Duration
	checkedAt   time.Time
	// raceCount is the number of races since there was last no late link.
	raceCount                int
	nextRaceAt, nextReturnAt time.Time
}

// startTrial precedes the submission of the first write.
func (q *Queue) startTrial(now time.Time, write *Write) {
	owners, columnCount := map[string]bool{}, 0
	for p := write.parts.first; p != nil; p = p.next {
		columnCount += len(p.shard.columns)
		if p.fitsChannel() {
			owners[p.shard.address] = true
		}
	}
	if len(owners) >= minTrialOwners && columnCount <= maxTrialColumns {
		q.aggregation.isTrial = true
		q.startAggregation(now)
	}
}

// endTrial follows each response or failure. A failure can mean that the servers predate aggregation.
func (q *Queue) endTrial(now time.Time) {
	wasTrial := q.aggregation.isTrial
	q.aggregation.isTrial = false
	if wasTrial && !q.isIntervalAtLeast(startAggregationInterval) {
		q.stopAggregation(now)
	}
}

func (q *Queue) isIntervalAtLeast(interval time.Duration) bool {
	return q.config.AlwaysAggregate || q.pacer.interval >= interval
}

func (q *Queue) startAggregation(now time.Time) {
	state := &q.aggregation
	state.isEnabled, state.neededAt, state.checkedAt = true, now, now
	q.paths.IsCrowded = true
	q.selectAggregators(now)
}

func (q *Queue) stopAggregation(now time.Time) {
	q.aggregation.isEnabled, q.aggregation.selected = false, nil
	q.aggregation.measuredRoundCount = 0
	q.paths.IsCrowded = false
	for _, a := range slices.Clone(q.aggregation.open) {
		q.closeAggregator(now, a)
	}
}

// checkAggregation runs at each tick.
func (q *Queue) checkAggregation(now time.Time) {
	state := &q.aggregation
	excess := state.largeUntil.Sub(now)
	if !state.isEnabled {
		isNeeded := len(q.links) >= minAggregatedLinks && q.pacer.interval >= startAggregationInterval
		if !isNeeded {
			state.measuredRoundCount = 0
		}
		isSmall := state.measuredRoundCount >= minMeasuredRounds && excess < maxSmallExcess
		if q.config.AlwaysAggregate || isSmall {
			q.startAggregation(now)
		}
		return
	}
	if q.isIntervalAtLeast(startAggregationInterval / 2) {
		state.neededAt = now
	}
	isLarge := excess > bulkBurst*9/10 && !q.config.AlwaysAggregate
	if isLarge || now.Sub(state.neededAt) > stopAggregationDelay {
		q.stopAggregation(now)
		return
	}
	state.pingLatency = max(state.pingLatency, min(now.Sub(state.checkedAt)-TickInterval, maxTickDelay))
	state.checkedAt = now
	q.checkAggregators(now)
	q.checkRaces(now)
}

func (p *part) fitsChannel() bool {
	return p.countPoints() <= maxChannelPoints && p.shard.sizeBytes <= maxChannelPoints*maxPointBytes
}

// recordVolume follows the addition of p to l, and connects l directly if it carries too much for a channel.
func (q *Queue) recordVolume(now time.Time, l *link, p *part) {
	q.aggregation.largeUntil = now.Add(p.addToExcess(q.aggregation.largeUntil.Sub(now), largeProducerPointInterval))
	if !q.aggregation.isEnabled {
		return
	}
	excess := p.addToExcess(l.bulkUntil.Sub(now), bulkPointInterval)
	if !p.fitsChannel() {
		excess = bulkBurst
	}
	l.bulkUntil = now.Add(excess)
	if excess >= bulkBurst && l.aggregator != nil {
		q.moveLink(now, l, nil)
	}
}

func (p *part) addToExcess(excess, pointInterval time.Duration) time.Duration {
	return min(max(excess, 0)+time.Duration(p.countPoints())*pointInterval, bulkBurst)
}

// canAggregate reports whether l may move to an aggregator.
func (l *link) canAggregate(now time.Time) bool {
	if l.bulkUntil.Sub(now) > bulkBurst/2 {
		return false
	}
	for p := l.parts.first; p != nil; p = p.next {
		if !p.fitsChannel() {
			return false
		}
	}
	return true
}

// moveLink continues l through target, or directly if that is nil.
func (q *Queue) moveLink(now time.Time, l *link, target *Aggregator) {
	q.endRace(l)
	l.aggregator = target
	if l.session == nil {
		return
	}
	if l.lastFailure == nil {
		l.hasHadSession = false // The owner has refused nothing, so a small window would only delay the backlog.
	}
	q.replaceSession(now, l)
	if l.session != nil {
		l.session.awaitedSince = now
	}
}
