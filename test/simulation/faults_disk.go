package simulation

import (
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
)

var diskFaults = []fault{
	makeFault("slow disks", (*Cluster).slowDisks),
	makeFault("fault in a disk operation", func(c *Cluster) { c.drawReplica().diskFaultCountdown = 1 + c.random.IntN(20) }),
	{"empty disk", func(c *Cluster) bool { return c.damageDisk((*Replica).EmptyDisk) }},
	{"old disk", func(c *Cluster) bool { return c.damageDisk((*Replica).revertDisk) }},
	// A restore refuses a disk with a damaged checkpoint.
	{"flipped bits", func(c *Cluster) bool { return !c.isRestoring && c.damageDisk((*Replica).flipBits) }},
	makeReplacementFault("replacement of a running replica", (*Cluster).replaceRunningReplica),
	makeReplacementFault("replacement of a stopped replica", func(c *Cluster, r *Replica) {
		r.Disable()
		c.crashServer(r.Server, 0.5)
		r.Replace()
	}),
	makeReplacementFault("replacement of a replica that reboots", func(c *Cluster, r *Replica) {
		r.Host.LosePower(c.loop.DrawDuration(0, 5*time.Second))
		r.Replace()
	}),
	makeReplacementFault("replacement by a copied directory", func(c *Cluster, r *Replica) {
		if c.loop.DrawChance(0.5) {
			c.crashServer(r.Server, 0)
		}
		r.ReplaceByCopy()
	}),
}

// slowDisks keeps records on a minority for a long time, while heartbeats continue.
func (c *Cluster) slowDisks() {
	duration := c.drawDowntime()
	for _, r := range c.Replicas {
		if c.loop.DrawChance(0.7) {
			r.SlowDisk(duration)
		}
	}
}

// mayLoseDisk reports whether r runs, and the incomplete disks of its group would stay a minority with its own.
func (c *Cluster) mayLoseDisk(r *Replica) bool {
	incompleteCount := 1
	for _, other := range c.Replicas {
		record := c.GetState().Replicas[other.ID]
		isIncomplete := other.isDamaged || other.isJoining || (record != nil && record.Rebuilding) || c.hasLateMachine(other.ID)
		if isIncomplete && other != r && other.ID.Group == r.ID.Group {
			incompleteCount++
		}
	}
	return r.IsRunning() && incompleteCount < cluster.Majority(c.Settings.GroupSize)
}

// damageDisk restarts a replica with lost data.
func (c *Cluster) damageDisk(damage func(*Replica)) bool {
	r := c.drawReplica()
	if !c.mayLoseDisk(r) {
		return false
	}
	c.crashServer(r.Server, 0.5)
	damage(r)
	return true
}

// makeReplacementFault also replaces a machine that has not stored its identity, and so can replace its replacement.
func makeReplacementFault(name string, replace func(*Cluster, *Replica)) fault {
	return fault{name, func(c *Cluster) bool {
		r := c.drawReplica()
		isPossible := c.mayLoseDisk(r) && !r.isDamaged
		if isPossible {
			replace(c, r)
		}
		return isPossible
	}}
}

// replaceRunningReplica often keeps the replacement from the old process, or from a node.
func (c *Cluster) replaceRunningReplica(r *Replica) {
	for _, host := range []*Host{r.Host, c.drawNode().Host} {
		if c.loop.DrawChance(0.4) {
			host.HideConfigStore(c.drawDowntime())
		}
	}
	r.Replace()
}
