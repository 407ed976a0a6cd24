// Package network connects the processes of a virtual.Loop as TCP does. A
// connection keeps the order of its messages, and a lost packet or a partition
// only delays them. Endpoint implements peer.Network.
package network

import (
	"time"

	"github.com/phasordb/phasordb/test/simulation/virtual"
)

const (
	// RetransmissionTimeout is the cost of a lost packet. It doubles with each further loss of that packet.
	RetransmissionTimeout = 200 * time.Millisecond
	maxRetransmissions    = 4
	// KeepAliveTimeout is the time after which a connection to a host without power fails.
	KeepAliveTimeout = 15 * time.Second
)

// Network is a set of hosts, with a link in each direction between any two.
type Network struct {
	loop        *virtual.Loop
	drawLatency func() time.Duration
	hosts       []*Host
	ports       map[string]*port
	impairments []*Impairment
	// siteDelays has the time that a message needs from one site to another.
	siteDelays map[[2]int]time.Duration
	// sentBytes is nil except during MeasureTraffic.
	sentBytes map[processPair]int
}

// port is an address of a host.
type port struct {
	host *Host
	// listener is nil while no process listens.
	listener *Endpoint
}

// Host is a machine.
type Host struct {
	// Site is an argument of SetRoundTrip.
	Site int

	network      *Network
	index        int
	outgoing     []*Link // By the index of the receiving host.
	isPoweredOff bool
}

// Conditions degrade a link. The zero value is a healthy link.
type Conditions struct {
	// Delay is added to the latency of each message.
	Delay time.Duration
	// BytesPerSecond is shared by the connections of the link. Zero is unlimited.
	BytesPerSecond int
	// LossProbability applies to each transmission of a message.
	LossProbability float64
}

// Link is one direction between two hosts.
type Link struct {
	network          *Network
	sender, receiver *Host
	conditions       Conditions
	degradedUntil    time.Duration
	blockedUntil     time.Duration
	busyUntil        time.Duration
}

// New returns a network whose healthy links take drawLatency for each message.
func New(loop *virtual.Loop, drawLatency func() time.Duration) *Network {
	return &Network{loop: loop, drawLatency: drawLatency, ports: map[string]*port{}, siteDelays: map[[2]int]time.Duration{}}
}

// SetRoundTrip adds half of roundTrip to each message between the hosts of two sites.
func (n *Network) SetRoundTrip(site, otherSite int, roundTrip time.Duration) {
	n.siteDelays[[2]int{site, otherSite}] = roundTrip / 2
	n.siteDelays[[2]int{otherSite, site}] = roundTrip / 2
}

// AddHost returns a new host that has power and no address.
func (n *Network) AddHost() *Host {
	added := &Host{network: n, index: len(n.hosts)}
	n.hosts = append(n.hosts, added)
	for _, host := range n.hosts {
		for len(host.outgoing) < len(n.hosts) {
			host.outgoing = append(host.outgoing, &Link{network: n, sender: host, receiver: n.hosts[len(host.outgoing)]})
		}
	}
	return added
}

// AddAddress routes address to h, which refuses connections to it until a process listens.
func (h *Host) AddAddress(address string) { h.network.ports[address] = &port{host: h} }

// SetPower turns h on or off. Without power, it sends nothing, not even a refusal.
// The caller must close the endpoints of h after it has turned it off.
func (h *Host) SetPower(isOn bool) { h.isPoweredOff = !isOn }

// HasPower reports the last argument of SetPower.
func (h *Host) HasPower() bool { return !h.isPoweredOff }

// GetLink returns the link from h to receiver.
func (h *Host) GetLink(receiver *Host) *Link { return h.outgoing[receiver.index] }

// GetSiteDelay returns what the distance between the sites of its hosts adds to each message.
func (l *Link) GetSiteDelay() time.Duration {
	return l.network.siteDelays[[2]int{l.sender.Site, l.receiver.Site}]
}

// Block holds the messages that are sent within duration until its end.
func (l *Link) Block(duration time.Duration) {
	l.blockedUntil = max(l.blockedUntil, l.network.loop.Now()+duration)
}

// IsBlocked reports whether a Block is in effect.
func (l *Link) IsBlocked() bool { return l.blockedUntil > l.network.loop.Now() }

// Degrade applies conditions for duration, instead of any earlier ones.
func (l *Link) Degrade(conditions Conditions, duration time.Duration) {
	l.conditions, l.degradedUntil = conditions, l.network.loop.Now()+duration
}

// Transmit calls deliver when a message of sizeBytes arrives. It returns the time at which the message leaves its host.
func (l *Link) Transmit(sizeBytes int, deliver func()) (departsAt time.Duration) {
	return l.transmitAfter(0, sizeBytes, deliver)
}

func (l *Link) transmitAfter(delay time.Duration, sizeBytes int, deliver func()) (departsAt time.Duration) {
	loop := l.network.loop
	departsAt = max(loop.Now()+delay, l.blockedUntil)
	latency := l.network.drawLatency() + l.GetSiteDelay()
	if departsAt < l.degradedUntil {
		latency += l.conditions.Delay
		if rate := l.conditions.BytesPerSecond; rate > 0 {
			transmissionTime := time.Duration(sizeBytes) * time.Second / time.Duration(rate)
			l.busyUntil = min(max(l.busyUntil, departsAt)+transmissionTime, l.degradedUntil)
			departsAt = l.busyUntil
		}
		for lossCount := 0; lossCount < maxRetransmissions && loop.DrawChance(l.conditions.LossProbability); lossCount++ {
			departsAt += RetransmissionTimeout << lossCount
		}
	}
	loop.Schedule(departsAt+latency-loop.Now(), deliver)
	return departsAt
}
