package simulation

import (
	"errors"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/vfs/memfs"
)

// objectStoreIndex is the object store's host index in a route.
const objectStoreIndex = -1

var errInjected = errors.New("injected I/O error")

// fault is a kind of fault. inject returns its target, or nil if it is not possible now.
type fault struct {
	name   string
	inject func(*process) *host
}

var faults = []fault{
	{"node crash", func(p *process) *host { return p.crashHost(pick(p, p.nodeHosts), p.drawChance(0.3)) }},
	{"node pause", func(p *process) *host { return p.pauseHost(pick(p, p.nodeHosts)) }},
	{"node isolation", (*process).isolateNode},
	{"fenced node with late responses", (*process).fenceNodeSilently},
	{"node drain", (*process).drainNode},
	{"handoff", (*process).handOffRange},
	{"false suspicion", (*process).suspectNode},
	{"replica crash", func(p *process) *host { return p.crashHost(pick(p, p.replicaHosts).host, p.drawChance(0.5)) }},
	{"replica pause", func(p *process) *host { return p.pauseHost(pick(p, p.replicaHosts).host) }},
	{"slow disks", (*process).slowDisks},
	{"fault in a disk operation", (*process).armDiskFault},
	{"empty disk", func(p *process) *host {
		return p.damageDisk(func(m *replicaHost) { m.disk = memfs.New() })
	}},
	{"old disk", func(p *process) *host {
		return p.damageDisk(func(m *replicaHost) { m.disk = m.oldDisk.Clone() })
	}},
	{"flipped bits", func(p *process) *host {
		return p.damageDisk(func(m *replicaHost) {
			for range 1 + p.random.IntN(8) {
				m.disk.FlipRandomBit(p.random)
			}
		})
	}},
	{"coordinator crash", func(p *process) *host { return p.crashHost(pick(p, p.coordinatorHosts), false) }},
	{"coordinator pause", func(p *process) *host { return p.pauseHost(pick(p, p.coordinatorHosts)) }},
	{"config store pause", func(p *process) *host { return p.pauseHost(p.configHost) }},
	{"one-way partition", (*process).partitionHost},
	{"object store outage", func(p *process) *host {
		h := pick(p, p.nodeHosts)
		p.blockRoute(route{h.index, objectStoreIndex}, p.drawDowntime())
		return h
	}},
	{"clock step", func(p *process) *host {
		h := pick(p, p.hosts)
		h.clockOffset += p.drawDuration(-time.Minute, time.Minute)
		return h
	}},
	{"power loss of all servers", func(p *process) *host {
		if !p.drawChance(0.2) {
			return nil
		}
		for _, h := range p.hosts {
			if h != p.host && h != p.configHost && h != p.clientHost {
				p.crashHost(h, true)
			}
		}
		return p.host
	}},
}

func pick[T any](p *process, choices []T) T { return choices[p.random.IntN(len(choices))] }

// injectFaults injects a random subset of the kinds of faults, because some
// defects show only in the absence of other faults.
func (p *process) injectFaults() {
	enabled := slices.DeleteFunc(slices.Clone(faults), func(fault) bool { return p.drawChance(0.5) })
	p.isFaulty = true
	for deadline := p.now + p.settings.faultDuration; p.now < deadline && len(enabled) > 0; {
		// A change of the config store often starts a critical period.
		state, followsChange := p.mirror, p.drawChance(0.3)
		p.waitUntil(p.drawDuration(0, p.settings.faultInterval), func() bool { return followsChange && p.mirror != state })
		p.sleep(p.drawDuration(0, 5*time.Millisecond))
		if machine := pick(p, p.replicaHosts); !machine.isDamaged && p.drawChance(0.3) {
			machine.oldDisk = machine.disk.Clone()
		}
		kind := pick(p, enabled)
		if target := kind.inject(p); target != nil {
			p.log("%s: %s", kind.name, target.name)
			p.count("fault: " + kind.name)
		}
	}
	p.isFaulty = false
}

// drawDowntime is as often shorter as it is longer than failure detection.
func (s *simulation) drawDowntime() time.Duration {
	downtime := s.drawDuration(0, []time.Duration{10 * time.Millisecond, 400 * time.Millisecond, time.Second, 3 * time.Second}[s.random.IntN(4)])
	s.healedAt = max(s.healedAt, s.now+downtime)
	return downtime
}

func (s *simulation) crashHost(h *host, losesPower bool) *host {
	if h.process == nil {
		return nil
	}
	if h.isSilent = losesPower; losesPower {
		h.process.onExit = nil
		for _, machine := range s.replicaHosts {
			if machine.host == h {
				machine.disk.Crash(s.random)
			}
		}
	}
	h.process.exit(s.drawDowntime())
	return h
}

func (s *simulation) pauseHost(h *host) *host {
	h.pausedUntil = max(h.pausedUntil, s.now+s.drawDowntime())
	return h
}

func (s *simulation) blockRoute(blocked route, duration time.Duration) {
	s.blockedUntil[blocked] = max(s.blockedUntil[blocked], s.now+duration)
}

// partitionHost blocks one direction between a host and some of the others.
func (p *process) partitionHost() *host {
	h, duration, isInbound := pick(p, p.hosts), p.drawDowntime(), p.drawChance(0.5)
	for _, other := range p.hosts {
		if p.drawChance(0.5) {
			continue
		}
		if isInbound {
			p.blockRoute(route{other.index, h.index}, duration)
		} else {
			p.blockRoute(route{h.index, other.index}, duration)
		}
	}
	return h
}

// isolateNode leaves a node with its clients and a minority of each group, so
// that it does not learn that it has been replaced.
func (p *process) isolateNode() *host {
	h, duration := pick(p, p.nodeHosts), p.drawDowntime()
	p.blockRoute(route{p.configHost.index, h.index}, duration)
	reachableMember := p.random.IntN(p.settings.groupSize)
	for _, machine := range p.replicaHosts {
		if machine.id.Member != reachableMember {
			p.blockRoute(route{h.index, machine.index}, duration-p.drawDuration(0, duration/4))
		}
	}
	return h
}

// fenceNodeSilently seals a node while the responses of its replicas are in
// flight. They arrive after the takeover, and before the news of the seal.
func (p *process) fenceNodeSilently() *host {
	id := pick(p, p.mirror.Ranges).Owner
	if !p.mirror.IsOpen(id) {
		return nil
	}
	h, duration := p.journals[id].writer, p.drawDowntime()
	p.blockRoute(route{p.configHost.index, h.index}, duration)
	for _, machine := range p.replicaHosts {
		p.blockRoute(route{machine.index, h.index}, duration*3/4)
	}
	p.spawn(func() {
		p.sleep(p.drawDuration(0, duration/4))
		p.requireNoError(p.update(cluster.BeginSeal(id)))
	})
	return h
}

// slowDisks keeps records on a minority for a long time, while heartbeats continue.
func (p *process) slowDisks() *host {
	until := p.now + p.drawDowntime()
	for _, machine := range p.replicaHosts {
		if p.drawChance(0.7) {
			machine.slowUntil = max(machine.slowUntil, until)
		}
	}
	return p.host
}

func (p *process) drainNode() *host {
	h := pick(p, p.nodeHosts)
	sendRequest(p, h, func(n *node, _ func(*struct{})) { n.spawn(n.drain) }, func(*struct{}) {})
	return h
}

// handOffRange moves a range to any journal, even its owner's or a sealed one.
func (p *process) handOffRange() *host {
	r := pick(p, p.mirror.Ranges)
	if r.Owner == 0 {
		return nil
	}
	target := pick(p, p.mirror.ListJournals()).ID
	p.requestHandOff(r.Owner, []cluster.Move{{RangeEpoch: cluster.RangeEpoch{Range: r.Index, Epoch: r.Epoch}, Target: target}})
	return p.journals[r.Owner].writer
}

func (p *process) suspectNode() *host {
	id := pick(p, p.mirror.Ranges).Owner
	if !p.mirror.IsOpen(id) {
		return nil
	}
	p.spawn(func() { p.requireNoError(p.update(cluster.BeginSeal(id))) })
	return p.journals[id].writer
}

// armDiskFault makes one of the next disk operations fail, or crashes the replica before it.
func (p *process) armDiskFault() *host {
	machine := pick(p, p.replicaHosts)
	machine.diskFaultCountdown = 1 + p.random.IntN(20)
	machine.diskFault = func() error {
		if p.drawChance(0.7) {
			p.crashHost(machine.host, p.drawChance(0.7))
		}
		p.log("a disk operation of %s fails", machine.name)
		p.count("failed or interrupted disk operations")
		return errInjected
	}
	return machine.host
}

// damageDisk restarts a replica with lost data, if the damaged replicas of its group stay a minority.
func (p *process) damageDisk(damage func(*replicaHost)) *host {
	machine, damagedCount := pick(p, p.replicaHosts), 1
	for _, member := range p.groups[machine.id.Group] {
		if member.isDamaged && member != machine {
			damagedCount++
		}
	}
	if damagedCount >= cluster.Majority(p.settings.groupSize) || p.crashHost(machine.host, p.drawChance(0.5)) == nil {
		return nil
	}
	machine.isDamaged = true
	damage(machine)
	return machine.host
}
