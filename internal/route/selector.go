// Package route decides whether a client reaches an owner directly or through another node, its forwarder.
//
// The default path is direct, or leads through an aggregator: a forwarder to which the client keeps one
// connection for all owners. Both kinds of forwarder are tested, selected and left by the same rules.
//
// A late response only starts probes, which the owner answers without a commit. The path changes
// only if another path answers and the current one does not. A slow, paused or dead
// owner answers on all paths or on none, so it causes no resend.
//
// The package has no I/O, goroutine or clock, and equal calls give equal events.
package route

import (
	"slices"
	"time"
)

const (
	// Direct is the forwarder of the path that has none.
	Direct = ""
	// TickInterval is the period at which the driver calls Tick.
	TickInterval = 20 * time.Millisecond
	// ProbeTimeout is the time after which the driver reports a probe as failed.
	ProbeTimeout = 2 * time.Second

	// A response is late after lateFactor times the typical latency, and at least minLateLatency.
	minLateLatency = 50 * time.Millisecond
	lateFactor     = 3
	// Among many producers, the minimum exceeds the takeover of a crashed host, and the first write to a successor in another site.
	minSharedLateLatency = 250 * time.Millisecond
	// A new sample has the weight 1/latencySmoothing in the typical latency.
	latencySmoothing = 16
	// A race opens up to 33 connections, so racing for all owners would overload a busy cluster further.
	// Each owner that needs a forwarder permits one more race than baseRaceLimit.
	baseRaceLimit = 5
	// The late nodes of a host share the result of one race, if they are reported within raceResultLifetime.
	raceResultLifetime = 250 * time.Millisecond
)

// Node is an owner, and a possible forwarder.
type Node struct {
	Address string
	Host    string
}

// Probe is a request to Owner through Forwarder. Both are addresses.
type Probe struct {
	Owner     string
	Forwarder string
	// IsPing selects the open connection to Forwarder, which is an aggregator. Other probes use a new connection.
	IsPing bool
	// IsPadded asks for packets of the full size in both directions.
	IsPadded bool

	startedAt time.Time
}

// EventKind says what the driver must do.
type EventKind int

const (
	// StartProbe sends Probe, and passes its outcome to HandleProbeResult.
	StartProbe EventKind = iota
	// PathChanged moves the traffic for Probe.Owner to the path of Probe.
	PathChanged
	// PathConfirmed reports that the current path to Probe.Owner has answered.
	PathConfirmed
)

// Event is an output of a Selector.
type Event struct {
	Kind              EventKind
	Probe             *Probe
	PreviousForwarder string // Only for PathChanged.
	WasOvertaken      bool   // Only for PathConfirmed: an alternative answered first.
}

// GetAge returns the time since p was started.
func (p *Probe) GetAge(now time.Time) time.Duration { return now.Sub(p.startedAt) }

// HasOvertaken reports whether p, which is answered at now, was much faster than
// a connection attempt that began at startedAt and is still incomplete.
func (p *Probe) HasOvertaken(now, startedAt time.Time) bool {
	return now.Sub(startedAt) >= max(minLateLatency, lateFactor*now.Sub(p.startedAt))
}

// Selector holds the path to each owner. It is not safe for concurrent use.
type Selector struct {
	nodes       []Node
	aggregators []string
	// hasManyProducers means that many other clients probably react to the same faults and delays.
	hasManyProducers bool
	// formerNodes have lost their ranges, the latest first. A quarantined rack may be the only one that reaches an owner.
	formerNodes    []Node
	nextNodeIndex  uint64 // Where the search for a forwarder starts, modulo the number of nodes.
	typicalLatency time.Duration
	paths          []*path // Of the owners that were ever late, in that order.
	pathsByOwner   map[string]*path
	budget         probeBudget
	events         []Event
}

// path is the state for one owner.
type path struct {
	owner Node
	// forwarder replaces the default one if isRerouted is set.
	forwarder           string
	isRerouted          bool
	bypassesAggregators bool
	// hasForwarderLeft means that the forwarder has lost its ranges since its selection, so it is degraded or stopping.
	hasForwarderLeft bool
	recovery         recovery
	padding          padding
	trial            trial

	race       *race // Nil between races.
	nextRaceAt time.Time
	raceDelay  time.Duration
	// raceWonAt is the last time at which an alternative won a race.
	raceWonAt time.Time
	// overtakenAt is the last time at which the path was kept although an alternative had answered first.
	overtakenAt time.Time
}

// New returns a Selector without nodes. Clients with different seeds prefer different forwarders.
func New(seed uint64) *Selector {
	return &Selector{nextNodeIndex: seed, pathsByOwner: map[string]*path{}}
}

// SetNodes replaces the owners, and discards the paths to all other addresses.
func (s *Selector) SetNodes(nodes []Node) {
	previous := s.nodes
	s.nodes = nodes
	s.formerNodes = slices.DeleteFunc(slices.Concat(previous, s.formerNodes), func(node Node) bool { return s.findNode(node.Address) >= 0 })
	s.formerNodes = s.formerNodes[:min(len(s.formerNodes), len(nodes))]
	s.paths = slices.DeleteFunc(s.paths, func(p *path) bool { return s.findNode(p.owner.Address) < 0 })
	clear(s.pathsByOwner)
	for _, p := range s.paths {
		s.pathsByOwner[p.owner.Address] = p
		wasOwner := slices.ContainsFunc(previous, func(node Node) bool { return node.Address == p.forwarder })
		if p.isRerouted && wasOwner && s.findNode(p.forwarder) < 0 {
			p.hasForwarderLeft = true
		}
	}
}

func (s *Selector) findNode(address string) int {
	return slices.IndexFunc(s.nodes, func(node Node) bool { return node.Address == address })
}

// getPath returns nil if address is no owner.
func (s *Selector) getPath(address string) *path {
	if p := s.pathsByOwner[address]; p != nil {
		return p
	}
	index := s.findNode(address)
	if index < 0 {
		return nil
	}
	p := &path{owner: s.nodes[index]}
	s.pathsByOwner[address] = p
	s.paths = append(s.paths, p)
	return p
}

// SetAggregators makes the first of addresses the default forwarder, and the others its first alternatives.
// It can change the result of GetForwarder, and causes no event.
func (s *Selector) SetAggregators(addresses []string) {
	previous := s.aggregators
	if s.aggregators = addresses; slices.Equal(previous, addresses) {
		return
	}
	for _, p := range s.paths {
		if !p.bypassesAggregators {
			isGone := slices.Contains(previous, p.forwarder) && !slices.Contains(addresses, p.forwarder)
			p.isRerouted = p.isRerouted && !isGone && p.forwarder != s.getDefaultForwarder(p)
			p.race, p.recovery.probe = nil, nil
		}
	}
}

// SetManyProducers says whether the client is one of many producers without aggregators. Races then start later, and try fewer forwarders.
func (s *Selector) SetManyProducers(hasManyProducers bool) { s.hasManyProducers = hasManyProducers }

// SetAggregatorBypass makes the direct path the default one for owner, or ends that. It returns to the default path, and causes no event.
func (s *Selector) SetAggregatorBypass(owner string, bypassesAggregators bool) {
	if p := s.getPath(owner); p != nil {
		*p = path{owner: p.owner, bypassesAggregators: bypassesAggregators}
	}
}

// usesAggregators accepts nil, which stands for a path without state.
func (s *Selector) usesAggregators(p *path) bool {
	return len(s.aggregators) > 0 && (p == nil || !p.bypassesAggregators)
}

func (s *Selector) getDefaultForwarder(p *path) string {
	if s.usesAggregators(p) {
		return s.aggregators[0]
	}
	return Direct
}

func (s *Selector) getCurrentForwarder(p *path) string {
	if p != nil && p.isRerouted {
		return p.forwarder
	}
	return s.getDefaultForwarder(p)
}

// GetForwarder returns the address through which owner is reached, or Direct.
func (s *Selector) GetForwarder(owner string) string {
	return s.getCurrentForwarder(s.pathsByOwner[owner])
}

// RecordLatency takes the time that any owner needed for a response.
func (s *Selector) RecordLatency(latency time.Duration) {
	s.typicalLatency += (latency - s.typicalLatency) / latencySmoothing
	s.budget.recordLatency(latency)
}

// GetLateLatency returns the wait for a response after which the driver calls ReportLate.
func (s *Selector) GetLateLatency() time.Duration {
	if s.hasManyProducers {
		return max(minSharedLateLatency, lateFactor*s.typicalLatency)
	}
	return max(minLateLatency, lateFactor*s.typicalLatency)
}

// ReportLate starts a race of the paths to owner, unless one has just ended, or too many are running.
func (s *Selector) ReportLate(now time.Time, owner string) {
	p := s.getPath(owner)
	if p == nil {
		return
	}
	p.padding.recordLateness(now)
	if p.race != nil {
		p.race.hasCaughtUp = false
	}
	if neighbor := s.findReroutedNeighbor(now, p); neighbor != nil {
		p.recovery.forwardedLatency = neighbor.recovery.forwardedLatency
		p.padding.isEnabled = neighbor.padding.isEnabled
		s.changePath(now, p, &Probe{Owner: owner, Forwarder: neighbor.forwarder, startedAt: now})
	} else if p.canStartRace(now) && !s.isAtRaceLimit() && s.budget.hasBytes(now) {
		s.choosePadding(now, p)
		p.startRace(now, s.startProbe(now, p, s.getCurrentForwarder(p)))
	}
}

// ReportCaughtUp follows the arrival of a response of owner. Until the next ReportLate, a race tries no further alternative.
func (s *Selector) ReportCaughtUp(owner string) {
	if p := s.pathsByOwner[owner]; p != nil && p.race != nil {
		p.race.hasCaughtUp = true
	}
}

// ReportDisconnect takes a failed connection to owner. If its forwarder has also lost its ranges, that has
// probably ended, and the default path is tried at once: the probes of a thousand clients would queue for seconds.
func (s *Selector) ReportDisconnect(now time.Time, owner string) {
	if p := s.pathsByOwner[owner]; p != nil && p.isRerouted && p.hasForwarderLeft {
		s.changePath(now, p, &Probe{Owner: owner, Forwarder: s.getDefaultForwarder(p), startedAt: now})
	}
}

// findReroutedNeighbor returns the path to another node of the same host whose race has just found a forwarder, or nil.
func (s *Selector) findReroutedNeighbor(now time.Time, p *path) *path {
	if p.isRerouted {
		return nil
	}
	for _, other := range s.paths {
		isRerouted := other.isRerouted && s.usesAggregators(other) == s.usesAggregators(p) &&
			other.forwarder != p.owner.Address && now.Sub(other.raceWonAt) < raceResultLifetime
		if isRerouted && other.owner.Host == p.owner.Host {
			return other
		}
	}
	return nil
}

// ResetRaceDelay lets the next ReportLate start a race. It is for an owner that has stopped
// responding, about which the races during its earlier slowness have shown nothing.
func (s *Selector) ResetRaceDelay(owner string) {
	if p := s.pathsByOwner[owner]; p != nil {
		p.nextRaceAt = time.Time{}
	}
}

func (s *Selector) isAtRaceLimit() bool {
	raceCount, limit := 0, baseRaceLimit
	for _, p := range s.paths {
		if p.race != nil {
			raceCount++
		}
		if p.isRerouted {
			limit++
		}
	}
	return raceCount >= limit
}

// NeedsTicks reports whether Tick can have an effect before the next ReportLate.
func (s *Selector) NeedsTicks() bool {
	return slices.ContainsFunc(s.paths, (*path).isSuspected)
}

func (p *path) isSuspected() bool { return p.race != nil || p.isRerouted }

// Tick applies the timeouts.
func (s *Selector) Tick(now time.Time) {
	for _, p := range s.paths {
		if p.isRerouted {
			s.probeRecovery(now, p)
			if p.canStartRace(now) && p.hasForwarderLeft {
				p.startRace(now, nil)
			}
		}
		if p.race != nil {
			s.advanceRace(now, p)
		}
	}
}

// IsAwaited reports whether the outcome of probe can still select a path. The driver need not send any other probe.
func (s *Selector) IsAwaited(probe *Probe) bool {
	p := s.pathsByOwner[probe.Owner]
	return p != nil && (probe == p.recovery.probe || (p.race != nil && p.race.isAwaited(probe)))
}

// HandleProbeResult processes the outcome of a probe.
func (s *Selector) HandleProbeResult(now time.Time, probe *Probe, isAnswered bool) {
	s.budget.recordLatency(probe.GetAge(now))
	switch p := s.pathsByOwner[probe.Owner]; {
	case p == nil:
	case probe == p.recovery.probe:
		s.handleRecoveryResult(now, p, isAnswered)
	case p.race != nil:
		s.handleRaceResult(now, p, probe, isAnswered)
	}
}

// TakeEvents returns the events since its last call, in order.
func (s *Selector) TakeEvents() []Event {
	events := s.events
	s.events = nil
	return events
}

func (s *Selector) startProbe(now time.Time, p *path, forwarder string) *Probe {
	probe := &Probe{Owner: p.owner.Address, Forwarder: forwarder, IsPadded: p.padding.isEnabled, startedAt: now}
	probe.IsPing = s.usesAggregators(p) && slices.Contains(s.aggregators, forwarder)
	s.budget.addBytes(now, -probe.estimateBytes())
	s.events = append(s.events, Event{Kind: StartProbe, Probe: probe})
	return probe
}

// changePath selects the path of probe.
func (s *Selector) changePath(now time.Time, p *path, probe *Probe) {
	isRerouted := probe.Forwarder != s.getDefaultForwarder(p)
	if !isRerouted {
		p.recovery.finish(now)
	} else if !p.isRerouted {
		p.recovery.start(now)
	}
	s.events = append(s.events, Event{Kind: PathChanged, Probe: probe, PreviousForwarder: s.getCurrentForwarder(p)})
	p.forwarder, p.isRerouted, p.raceDelay = probe.Forwarder, isRerouted, 0
	p.hasForwarderLeft = false
	p.endRace(now)
}
