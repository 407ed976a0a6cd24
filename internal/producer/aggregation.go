package producer

import "time"

// This file decides whether a Queue uses aggregators, and which links bypass them. Its route.Selector handles their faults.
// See journal/decisions/aggregation.md.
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
	// isActive is set once the links use the aggregators: in a trial, or after one has been connected.
	isActive bool
	// neededAt is the last time at which the advertised interval justified aggregation.
	neededAt time.Time
	// largeUntil is the time at which the submitted points would end at one in each largeProducerPointInterval.
	largeUntil time.Time
	// measuredRoundCount is the number of rounds since aggregation last ended or was unnecessary.
	measuredRoundCount int
	// selected has the primary and the standby. open also has those that serve until the primary is connected.
	selected, open []*Aggregator
	exclusions     []exclusion
	preferredCount int // The last result of rankAggregators.
	// Aggregation does not start before refusedUntil, because an aggregator has refused permanently.
	refusedUntil time.Time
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
		q.aggregation.isTrial, q.aggregation.isActive = true, true
		q.startAggregation(now)
	}
}

// endTrial follows each response or failure.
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
	state.isEnabled, state.neededAt = true, now
	for _, l := range q.links {
		q.setBulk(now, l, !l.canAggregate(now))
	}
	q.selectAggregators(now)
}

func (q *Queue) stopAggregation(now time.Time) {
	state := &q.aggregation
	state.isEnabled, state.isActive, state.isTrial, state.selected, state.measuredRoundCount = false, false, false, nil, 0
	q.applyAggregators(now)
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
		if (q.config.AlwaysAggregate || isSmall) && now.After(state.refusedUntil) {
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
	for _, l := range q.links {
		q.setBulk(now, l, l.isBulk && !l.canAggregate(now))
	}
	q.checkAggregators(now)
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
	q.setBulk(now, l, l.isBulk || excess >= bulkBurst)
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

func (q *Queue) setBulk(now time.Time, l *link, isBulk bool) {
	if l.isBulk == isBulk {
		return
	}
	l.isBulk = isBulk
	q.paths.SetAggregatorBypass(l.address, isBulk)
	q.followPath(now, l)
}

// resolvePath returns the selected forwarder of l, and its Aggregator if l uses a channel of that.
func (q *Queue) resolvePath(l *link) (forwarder string, _ *Aggregator) {
	forwarder = q.paths.GetForwarder(l.address)
	if l.isBulk || !q.aggregation.isActive {
		return forwarder, nil
	}
	return forwarder, q.findAggregator(forwarder)
}

// followPath replaces the session of l if the default path has changed.
func (q *Queue) followPath(now time.Time, l *link) {
	if forwarder, a := q.resolvePath(l); l.session == nil || (l.session.Forwarder == forwarder && l.session.aggregator == a) {
		return
	}
	if l.lastFailure == nil {
		l.hasHadSession = false // The owner has refused nothing, so a small window would only delay the backlog.
	}
	q.replaceSession(now, l)
}
