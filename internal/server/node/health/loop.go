package health

import (
	"context"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/protocol"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/transport"
)

const (
	// LoopCount gives a node one loop in its own rack, and two in each of two others.
	LoopCount = 5
	// One loop is probed in each probeInterval, and all are while any is late.
	probeInterval = 50 * time.Millisecond
	// A new loop has connectTime for its handshakes. One without a connection or a suitable forwarder retries as often.
	connectTime = time.Second
	// A connection that delivers nothing for stallTimeout is replaced, because TCP then retransmits only rarely.
	stallTimeout = 2 * time.Second
	// A link with too small an MTU passes small probes and no writes. The first probe of a connection, and then one in each
	// fullPacketInterval, fills a packet. The later probes queue behind it if that is dropped.
	fullPacketInterval = time.Second
)

var fullPacketPadding = make([]byte, transport.FullPacketBytes)

// loop is a connection from the node to itself, through the forwarder of a peer. A probe
// that arrives has taken the way of a forwarded or an aggregated write, and of its response.
type loop struct {
	forwarder *cluster.Journal // Nil if the cluster has too few nodes.
	stream    transport.Stream // Nil while disconnected.
	// connectionID identifies stream in its probes.
	connectionID uint64
	// sendTimes has the time of each probe that has not arrived.
	sendTimes []time.Time
	// failedSince is zero unless the loop has delivered nothing since then, through a change of its connection.
	failedSince time.Time
	roundTrip   time.Duration
	paddedAt    time.Time
}

func (l *loop) getLag(now time.Time) time.Duration {
	switch {
	case !l.failedSince.IsZero():
		return now.Sub(l.failedSince)
	case len(l.sendTimes) > 0:
		return max(l.roundTrip, now.Sub(l.sendTimes[0]))
	default:
		return l.roundTrip
	}
}

func (l *loop) sendProbe(now time.Time, padding []byte) {
	if l.stream != nil {
		if len(padding) < len(fullPacketPadding) && now.Sub(l.paddedAt) >= fullPacketInterval {
			padding, l.paddedAt = fullPacketPadding, now
		}
		l.sendTimes = append(l.sendTimes, now)
		l.stream.Send(&pb.LoopProbe{Connection: l.connectionID, Padding: padding})
	}
}

// RunLoops keeps the loops connected and probes them, until ctx ends.
func (m *Monitor) RunLoops(ctx context.Context) {
	scheduler := m.config.Scheduler
	var disconnects [LoopCount]context.CancelFunc
	tickCount := 0
	scheduler.Repeat(ctx, probeInterval, func() {
		// The loops connect in different ticks, which spreads the handshakes.
		if index := tickCount % int(connectTime/probeInterval); index < LoopCount {
			if forwarder := m.resetFailedLoop(index); forwarder != nil {
				if disconnects[index] != nil {
					disconnects[index]()
				}
				loopContext, cancel := context.WithCancel(ctx)
				disconnects[index] = cancel
				scheduler.Go(func() { m.connectLoop(loopContext, index, forwarder) })
			}
		}
		m.probeLoops(tickCount % LoopCount)
		tickCount++
	})
}

// resetFailedLoop returns the forwarder to which a loop must connect, or nil if it needs no new connection.
func (m *Monitor) resetFailedLoop(index int) *cluster.Journal {
	state, now := m.config.GetState(), m.config.Scheduler.Now()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	l := &m.loops[index]
	switch forwarder := m.chooseForwarder(state, index); {
	case forwarder != l.forwarder:
		if l.stream != nil {
			l.stream.Close()
		}
		*l = loop{forwarder: forwarder, failedSince: now.Add(connectTime)}
	case l.stream == nil:
	case len(l.sendTimes) > 0 && now.Sub(l.sendTimes[0]) >= stallTimeout:
		*l = loop{forwarder: l.forwarder, failedSince: now.Add(-l.getLag(now))}
	default:
		return nil
	}
	return l.forwarder
}

// chooseForwarder returns a node for the loop index, or nil if there is none. It keeps the present one unless
// another rack has fewer loops. The racks must stay even, or one of them could outvote the others. It requires the mutex.
func (m *Monitor) chooseForwarder(state *cluster.State, index int) *cluster.Journal {
	others := []*cluster.Journal{m.config.Journal}
	for otherIndex := range m.loops {
		if forwarder := m.loops[otherIndex].forwarder; forwarder != nil && otherIndex != index {
			others = append(others, forwarder)
		}
	}
	getDomain := state.GetFailureDomains()
	isUsed, rackCounts := map[cluster.Location]bool{}, map[cluster.Location]int{}
	for _, other := range others {
		isUsed[getDomain(other)] = true
		rackCounts[other.Location.GetRack()]++
	}
	candidates := slices.DeleteFunc(state.ListOpenJournals(), func(candidate *cluster.Journal) bool {
		return isUsed[getDomain(candidate)]
	})
	m.config.Scheduler.Random().Shuffle(len(candidates), func(a, b int) { candidates[a], candidates[b] = candidates[b], candidates[a] })
	if present := m.loops[index].forwarder; present != nil && state.IsOpen(present.ID) && !isUsed[getDomain(present)] {
		candidates = slices.Insert(candidates, 0, present)
	}
	if len(candidates) == 0 {
		return nil
	}
	return slices.MinFunc(candidates, func(a, b *cluster.Journal) int {
		return rackCounts[a.Location.GetRack()] - rackCounts[b.Location.GetRack()]
	})
}

// connectLoop opens a connection that closes when ctx ends. After a failure, the lag of the loop keeps growing.
func (m *Monitor) connectLoop(ctx context.Context, index int, forwarder *cluster.Journal) {
	stream, err := m.config.Network.DialLoop(ctx, forwarder.Address, m.config.Journal.Address)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if l := &m.loops[index]; err == nil && ctx.Err() == nil && l.forwarder == forwarder {
		l.stream = stream
		l.connectionID = m.config.Scheduler.Random().Uint64()
		l.sendProbe(m.config.Scheduler.Now(), nil)
	}
}

func (m *Monitor) probeLoops(dueIndex int) {
	now := m.config.Scheduler.Now()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	isAnyLate := slices.ContainsFunc(m.loops[:], func(l loop) bool {
		return l.forwarder != nil && l.getLag(now) >= m.getNormalRoundTrip(l.forwarder)+protocol.MinLag
	})
	for index := range m.loops {
		if index == dueIndex || isAnyLate {
			m.loops[index].sendProbe(now, nil)
		}
	}
}

// getNormalRoundTrip requires the mutex.
func (m *Monitor) getNormalRoundTrip(forwarder *cluster.Journal) time.Duration {
	roundTrip, _ := m.roundTrips.GetNormal(m.config.Journal.Location.GetSite(), forwarder.Location.GetSite())
	return roundTrip
}

// padLoops divides padding among the loops.
func (m *Monitor) padLoops(padding []byte) {
	now := m.config.Scheduler.Now()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for index := range m.loops {
		if l := &m.loops[index]; l.getLag(now) < protocol.MaxPaddedLag {
			l.sendProbe(now, padding[:len(padding)/LoopCount])
		}
	}
}

// ServeLoop receives the probes of one connection, until that ends.
func (m *Monitor) ServeLoop(stream transport.Stream) {
	// The sender notices the end by its missing probes.
	_ = transport.ReceiveEach(stream, func(probe *pb.LoopProbe, _ bool) error {
		m.recordArrival(probe.Connection)
		return nil
	})
}

func (m *Monitor) recordArrival(connectionID uint64) {
	now := m.config.Scheduler.Now()
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for index := range m.loops {
		if l := &m.loops[index]; l.connectionID == connectionID && len(l.sendTimes) > 0 {
			l.roundTrip = now.Sub(l.sendTimes[0])
			m.roundTrips.Record(now, m.config.Journal.Location.GetSite(), l.forwarder.Location.GetSite(), l.roundTrip)
			l.sendTimes = slices.Delete(l.sendTimes, 0, 1)
			l.failedSince = time.Time{}
		}
	}
}
