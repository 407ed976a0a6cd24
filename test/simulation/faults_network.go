package simulation

import (
	"time"

	"github.com/phasordb/phasordb/test/simulation/network"
	"github.com/phasordb/phasordb/test/simulation/remotestore"
)

var networkFaults = []fault{
	makeFault("one-way partition", (*Cluster).partitionHost),
	makeFault("node isolation", (*Cluster).isolateNode),
	{"fenced node with late responses", (*Cluster).fenceNodeSilently},
	makeFault("slow link", func(c *Cluster) {
		c.degradeLinks(network.Conditions{Delay: c.loop.DrawDuration(0, choose[time.Duration](c.random, 20, 400)*time.Millisecond)})
	}),
	makeFault("link with low bandwidth", func(c *Cluster) {
		c.degradeLinks(network.Conditions{BytesPerSecond: choose(c.random, 1000, 4000, 20_000)})
	}),
	makeFault("lossy link", func(c *Cluster) {
		c.degradeLinks(network.Conditions{LossProbability: choose(c.random, 0.02, 0.1, 0.4)})
	}),
	makeFault("object store outage", func(c *Cluster) {
		c.degradeObjectStore(remotestore.Conditions{FailureProbability: choose(c.random, 0.1, 0.5, 1, 1)})
	}),
	makeFault("slow object store", func(c *Cluster) {
		c.degradeObjectStore(remotestore.Conditions{MaxDelay: choose(c.random, 100*time.Millisecond, 3*time.Second)})
	}),
}

// visitRandomLinks visits one direction between a host and about half of the others.
func (c *Cluster) visitRandomLinks(visit func(sender, receiver *Host)) {
	host, isInbound := c.drawHost(), c.loop.DrawChance(0.5)
	for _, other := range c.Hosts {
		switch isSkipped := c.loop.DrawChance(0.5); {
		case isSkipped:
		case isInbound:
			visit(other, host)
		default:
			visit(host, other)
		}
	}
}

func (c *Cluster) partitionHost() {
	duration := c.drawDowntime()
	c.visitRandomLinks(func(sender, receiver *Host) { sender.BlockLink(receiver, duration) })
}

func (c *Cluster) degradeLinks(conditions network.Conditions) {
	duration := c.loop.DrawDuration(0, 3*time.Second)
	c.visitRandomLinks(func(sender, receiver *Host) { sender.DegradeLink(receiver, conditions, duration) })
}

// degradeObjectStore affects one node's host, or every host.
func (c *Cluster) degradeObjectStore(conditions remotestore.Conditions) {
	hosts, duration := c.Hosts, c.drawDowntime()
	if c.loop.DrawChance(0.7) {
		hosts = []*Host{c.drawNode().Host}
	}
	for _, host := range hosts {
		host.DegradeObjectStore(conditions, duration)
	}
}

// HideConfigStore keeps every change of the config store from h for duration.
func (h *Host) HideConfigStore(duration time.Duration) {
	for _, member := range h.cluster.EtcdMembers {
		member.Host.BlockLink(h, duration)
	}
}

// isolateNode leaves a node with its clients and a minority of each group, so
// that it does not learn that it has been replaced.
func (c *Cluster) isolateNode() {
	host, duration := c.drawNode().Host, c.drawDowntime()
	host.HideConfigStore(duration)
	reachableMember := c.random.IntN(c.Settings.GroupSize)
	for _, r := range c.Replicas {
		if r.ID.Member != reachableMember {
			host.BlockLink(r.Host, duration-c.loop.DrawDuration(0, duration/4))
		}
	}
}

// fenceNodeSilently seals a node while the responses of its replicas are in
// flight. They arrive after the takeover, and before the news of the seal.
func (c *Cluster) fenceNodeSilently() bool {
	duration := c.drawDowntime()
	fenced := c.sealOwner(c.loop.DrawDuration(0, duration/4))
	if fenced == nil {
		return false
	}
	fenced.Host.HideConfigStore(duration)
	for _, r := range c.Replicas {
		r.Host.BlockLink(fenced.Host, duration*3/4)
	}
	return true
}
