package route

import (
	"slices"
	"time"
)

const (
	// The first alternative starts one typical latency after the current path, within these limits.
	minAlternativeDelay = 15 * time.Millisecond
	maxAlternativeDelay = 100 * time.Millisecond
	// The probes of a thousand clients for one failed host would need 100,000 TLS handshakes. So a client among
	// many producers tries only its aggregators, or else one forwarder, before a takeover would have ended.
	furtherForwarderDelay = 500 * time.Millisecond
	// Each round tries twice as many forwarders as the previous one. Most hosts reach an owner that keeps its ranges,
	// so the 15 forwarders of maxRoundCount rounds almost certainly include one of those.
	maxRoundCount = 4
	// minWinningMargin is the least time by which an alternative must precede the current path.
	minWinningMargin = 10 * time.Millisecond
	// An aggregator delays a ping by up to two of its rounds, and on a busy cluster every move adds to the load.
	aggregatedWinningMargin = 70 * time.Millisecond
	// The delay between races doubles while an owner stays late.
	minRaceDelay = 40 * time.Millisecond
	maxRaceDelay = 3 * time.Second
)

// race compares the current path to an owner with alternatives, which start at increasing intervals.
type race struct {
	startedAt    time.Time
	current      *Probe   // Nil once the current path has failed.
	alternatives []*Probe // Those that are pending.
	forwarders   []Node   // Those that were tried.
	roundCount   int
	hasCaughtUp  bool // The late response has arrived on the current path.
	// winner is the first alternative that was answered. It is selected at winsAt.
	winner *Probe
	winsAt time.Time
	// repetition tests the current path again before winsAt, because one lost packet can delay a probe.
	repetition *Probe
}

func (p *path) canStartRace(now time.Time) bool { return p.race == nil && !now.Before(p.nextRaceAt) }

func (p *path) startRace(now time.Time, current *Probe) {
	if now.Sub(p.nextRaceAt) > p.raceDelay {
		p.raceDelay = 0
	}
	p.race = &race{startedAt: now, current: current}
}

func (p *path) endRace(now time.Time) {
	p.race = nil
	p.raceDelay = min(max(2*p.raceDelay, minRaceDelay), maxRaceDelay)
	p.nextRaceAt = now.Add(p.raceDelay)
}

func (s *Selector) handleRaceResult(now time.Time, p *path, probe *Probe, isAnswered bool) {
	r := p.race
	switch index := slices.Index(r.alternatives, probe); {
	case isAnswered && (probe == r.current || probe == r.repetition):
		p.endRace(now)
		if r.winner != nil {
			p.overtakenAt = now
		}
		s.events = append(s.events, Event{Kind: PathConfirmed, Probe: probe, WasOvertaken: r.winner != nil})
		return
	case probe == r.current:
		r.current = nil
	case index >= 0:
		r.alternatives = slices.Delete(r.alternatives, index, index+1)
		if isAnswered && r.winner == nil {
			// An owner that resumes after a pause answers all probes at about the same time, in any order.
			latency := now.Sub(probe.startedAt)
			r.winner, r.winsAt = probe, now.Add(max(minWinningMargin, latency))
			p.recovery.forwardedLatency = latency
			switch {
			case r.current == nil:
			case r.current.IsPing:
				r.winsAt = now.Add(max(aggregatedWinningMargin+2*latency, s.typicalLatency))
			case s.wasHostOvertaken(now, p):
				r.winsAt = now
			default:
				r.repetition = s.startProbe(now, p, r.current.Forwarder)
			}
		}
	}
	s.advanceRace(now, p)
}

// wasHostOvertaken reports whether a path to the host of p has recently been kept although
// an alternative answered first. A lossy path would otherwise be kept by luck again and again.
func (s *Selector) wasHostOvertaken(now time.Time, p *path) bool {
	return slices.ContainsFunc(s.paths, func(other *path) bool {
		isEarlierRace := other.overtakenAt.Before(p.race.startedAt) && now.Sub(other.overtakenAt) < maxRaceDelay
		return isEarlierRace && other.owner.Host == p.owner.Host
	})
}

func (s *Selector) advanceRace(now time.Time, p *path) {
	r := p.race
	if r.winner != nil {
		if r.current == nil || !now.Before(r.winsAt) {
			p.raceWonAt = now
			s.changePath(now, p, r.winner)
		}
		return
	}
	if r.roundCount < maxRoundCount && s.budget.hasBytes(now) {
		if !s.isRoundDue(now, p) {
			return
		}
		if s.startRound(now, p); s.usesAggregators(p) {
			return
		}
	}
	if !r.hasPendingProbe() {
		p.endRace(now)
	}
}

func (s *Selector) isRoundDue(now time.Time, p *path) bool {
	r := p.race
	age, delay := now.Sub(r.startedAt), max(s.typicalLatency, minAlternativeDelay)
	switch {
	case r.current != nil && r.hasCaughtUp:
		return false
	case r.current != nil && r.current.IsPadded:
		return age >= paddedAlternativeDelay<<r.roundCount
	case s.hasManyProducers && r.roundCount > 0:
		return age >= furtherForwarderDelay<<(r.roundCount-1)
	case !s.usesAggregators(p) || r.roundCount == 0:
		return !r.hasPendingProbe() || age >= min(delay, maxAlternativeDelay)<<r.roundCount
	case r.roundCount == 1:
		return age >= 2*delay
	default:
		return age >= furtherForwarderDelay<<(r.roundCount-2)
	}
}

func (r *race) hasPendingProbe() bool { return r.current != nil || len(r.alternatives) > 0 }

func (r *race) isAwaited(probe *Probe) bool {
	return probe == r.current || probe == r.repetition || (r.winner == nil && slices.Contains(r.alternatives, probe))
}

// startRound probes the next paths in the order of their cost: the aggregators, the direct path, and then further forwarders.
func (s *Selector) startRound(now time.Time, p *path) {
	r := p.race
	var forwarders []string
	furtherCount := 1 << r.roundCount
	switch isAggregated := s.usesAggregators(p); {
	case isAggregated && r.roundCount == 0:
		forwarders, furtherCount = s.aggregators, 0
	case isAggregated && r.roundCount == 1:
		forwarders, furtherCount = []string{Direct}, 0
	case r.roundCount == 0:
		forwarders = []string{Direct}
	}
	for _, forwarder := range forwarders {
		if forwarder != s.getCurrentForwarder(p) {
			r.alternatives = append(r.alternatives, s.startProbe(now, p, forwarder))
		}
	}
	for ; furtherCount > 0 && s.budget.hasBytes(now); furtherCount-- {
		s.probeNextForwarder(now, p)
	}
	r.roundCount++
}

func (s *Selector) probeNextForwarder(now time.Time, p *path) {
	r := p.race
	start := s.nextNodeIndex % uint64(len(s.nodes))
	candidates := slices.DeleteFunc(slices.Concat(s.nodes[start:], s.nodes[:start], s.formerNodes), func(node Node) bool {
		isTried := slices.Contains(r.forwarders, node) || (s.usesAggregators(p) && slices.Contains(s.aggregators, node.Address))
		return isTried || node.Address == p.owner.Address || node.Address == s.getCurrentForwarder(p)
	})
	if len(candidates) == 0 {
		return
	}
	forwarder := slices.MinFunc(candidates, func(a, b Node) int { return s.rankForwarder(p, a) - s.rankForwarder(p, b) })
	s.nextNodeIndex = uint64(s.findNode(forwarder.Address) + 1)
	r.forwarders = append(r.forwarders, forwarder)
	r.alternatives = append(r.alternatives, s.startProbe(now, p, forwarder.Address))
}

// rankForwarder is lower for a candidate that is less likely to share the fault of p.
func (s *Selector) rankForwarder(p *path, candidate Node) int {
	candidatePath := s.pathsByOwner[candidate.Address]
	switch {
	case candidate.Host == p.owner.Host && candidatePath != nil && candidatePath.isSuspected():
		return 5
	case candidate.Host == p.owner.Host:
		return 4
	case candidatePath != nil && candidatePath.isSuspected():
		return 3
	case slices.ContainsFunc(p.race.forwarders, func(tried Node) bool { return tried.Host == candidate.Host }):
		return 2
	case s.findNode(candidate.Address) < 0:
		return 1
	default:
		return 0
	}
}
