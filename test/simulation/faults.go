package simulation

import (
	"context"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
)

// fault is a kind of fault. inject returns false if it is not possible now.
type fault struct {
	name   string
	inject func(*Cluster) bool
}

// makeFault returns a fault that is always possible.
func makeFault(name string, inject func(*Cluster)) fault {
	return fault{name, func(c *Cluster) bool {
		inject(c)
		return true
	}}
}

var faults = slices.Concat(processFaults, networkFaults, placementFaults, diskFaults, snapshotOperations, restoreFaults)

var processFaults = []fault{
	{"node crash", func(c *Cluster) bool { return c.crashServer(c.drawNode().Server, 0.3) }},
	{"replica crash", func(c *Cluster) bool { return c.crashServer(c.drawReplica().Server, 0.5) }},
	{"coordinator crash", func(c *Cluster) bool { return c.crashServer(choose(c.random, c.Coordinators...), 0.3) }},
	{"etcd member crash", (*Cluster).crashEtcdMember},
	{"power loss of all servers", (*Cluster).cutAllPower},
	makeFault("node pause", func(c *Cluster) { c.drawNode().Pause(c.drawDowntime()) }),
	makeFault("node drain", func(c *Cluster) { c.drawNode().Terminate(c.drawDowntime()) }),
	makeFault("replica pause", func(c *Cluster) { c.drawReplica().Pause(c.drawDowntime()) }),
	makeFault("coordinator pause", func(c *Cluster) { choose(c.random, c.Coordinators...).Pause(c.drawDowntime()) }),
	makeFault("config store pause", (*Cluster).pauseEtcdMembers),
	makeFault("etcd member lag", func(c *Cluster) { c.Etcd.DelayMember(c.random.IntN(len(c.EtcdMembers)), c.drawDowntime()) }),
	makeFault("etcd compaction", func(c *Cluster) { c.Etcd.Compact() }),
	makeFault("clock step", func(c *Cluster) { c.drawHost().StepClock(c.loop.DrawDuration(-time.Minute, time.Minute)) }),
}

var placementFaults = []fault{
	{"handoff", (*Cluster).handOffRange},
	{"false suspicion", func(c *Cluster) bool { return c.sealOwner(0) != nil }},
	{"finalization", (*Cluster).finalizeUpgrade},
	{"journal group drain", (*Cluster).drainGroup},
}

// InjectRandomFaults injects faults for 2 to 6 s. It uses a random subset of their
// kinds, because some defects show only in the absence of other faults.
func (c *Cluster) InjectRandomFaults() {
	c.Sleep(c.loop.DrawDuration(0, 1500*time.Millisecond))
	if len(c.SiteStores) > 0 && !c.Settings.IsUnfinalized && c.loop.DrawChance(0.7) { // Otherwise the faults hit its first join.
		c.WaitForStore(c.SiteStores[1], cluster.StoreSynchronized)
	}
	enabled := slices.Clone(faults)
	// A restore stops the cluster for seconds, in which the other faults would find little.
	if omitsRestores := c.loop.DrawChance(0.7); omitsRestores {
		enabled = enabled[:len(faults)-len(restoreFaults)]
	}
	omittedShare := choose(c.random, 0.5, 0.5, 0.8)
	enabled = slices.DeleteFunc(enabled, func(fault) bool { return c.loop.DrawChance(omittedShare) })
	if len(c.SiteStores) > 0 {
		enabled = append(enabled, storeFaults...)
	}
	maxInterval := choose[time.Duration](c.random, 100, 400, 1000) * time.Millisecond
	deadline := c.Now() + choose[time.Duration](c.random, 2, 4, 6)*time.Second
	c.stallProbability = choose(c.random, 0, 0.002, 0.01, 0.04)
	c.isInjectingFaults = true
	for c.Now() < deadline && len(enabled) > 0 {
		c.waitForNextFault(maxInterval)
		if r := c.drawReplica(); !r.isDamaged && c.loop.DrawChance(0.3) {
			r.oldDisk = r.disk.Clone()
		}
		kind := choose(c.random, enabled...)
		isInjected := kind.inject(c)
		if isInjected {
			c.Log("fault: %s", kind.name)
			c.count("fault: " + kind.name)
		}
	}
	c.stallProbability, c.isInjectingFaults = 0, false
	for _, r := range c.Replicas {
		r.diskFaultCountdown = 0
	}
}

func (c *Cluster) waitForNextFault(maxInterval time.Duration) {
	delay := c.loop.DrawDuration(0, maxInterval)
	// A change of the config store often starts a critical period.
	if followsChange := c.loop.DrawChance(0.3); followsChange {
		c.waitForChange(delay)
	} else {
		c.Sleep(delay)
	}
	c.Sleep(c.loop.DrawDuration(0, 5*time.Millisecond))
}

func (c *Cluster) drawHost() *Host       { return choose(c.random, c.Hosts...) }
func (c *Cluster) drawNode() *Node       { return choose(c.random, c.Nodes...) }
func (c *Cluster) drawReplica() *Replica { return choose(c.random, c.Replicas...) }

// drawRange returns a range that has a stream.
func (c *Cluster) drawRange() *cluster.Range {
	return c.GetState().Ranges[choose(c.random, c.workload.streams...).rangeIndex]
}

// drawDowntime is as often shorter as it is longer than failure detection.
func (c *Cluster) drawDowntime() time.Duration {
	downtime := c.loop.DrawDuration(0, choose[time.Duration](c.random, 10, 400, 1000, 3000)*time.Millisecond)
	c.extendFaults(downtime)
	return downtime
}

func (c *Cluster) crashServer(server *Server, powerLossProbability float64) bool {
	if !server.IsRunning() {
		return false
	}
	if c.loop.DrawChance(powerLossProbability) {
		server.Host.LosePower(c.drawDowntime())
	} else {
		server.Crash(c.drawDowntime())
	}
	return true
}

func (c *Cluster) crashEtcdMember() bool {
	index := c.random.IntN(len(c.EtcdMembers))
	hasCrashed := c.crashServer(c.EtcdMembers[index], 0.3)
	if hasCrashed && c.loop.DrawChance(0.5) {
		c.Etcd.LoseDisk(index)
	}
	return hasCrashed
}

func (c *Cluster) pauseEtcdMembers() {
	duration, pausedCount := c.drawDowntime(), 1+c.random.IntN(len(c.EtcdMembers))
	for _, index := range c.random.Perm(len(c.EtcdMembers))[:pausedCount] {
		c.EtcdMembers[index].Pause(duration)
	}
}

func (c *Cluster) cutAllPower() bool {
	if c.loop.DrawChance(0.8) {
		return false
	}
	for _, host := range c.Hosts {
		if host != c.OperatorHost && !slices.Contains(c.ClientHosts, host) {
			host.LosePower(c.drawDowntime())
		}
	}
	return true
}

// handOffRange moves a range to any journal, even its owner's or a sealed one.
func (c *Cluster) handOffRange() bool {
	r := c.drawRange()
	owner := c.FindOwner(r.Index)
	if owner == nil {
		return false
	}
	target := choose(c.random, c.GetState().ListJournals()...)
	move := &pb.HandOffRequest_Move{Range: r.Index, Epoch: r.Epoch, Target: uint64(target.ID)}
	request := &pb.HandOffRequest{Source: uint64(r.Owner), Moves: []*pb.HandOffRequest_Move{move}}
	c.operator.Process.Go(func() { _, _ = c.operator.Node(owner.Name).HandOff(context.Background(), request) })
	return true
}

// sealOwner begins the seal of the owner of a range after delay. It returns that node, or nil if there is none.
func (c *Cluster) sealOwner(delay time.Duration) *Node {
	r := c.drawRange()
	owner := c.FindOwner(r.Index)
	if owner != nil {
		c.startOperation(func() {
			c.Sleep(delay)
			_ = c.UpdateState(cluster.BeginSeal(r.Owner)) // Other faults can prevent this one.
		})
	}
	return owner
}

// drainGroup begins or cancels the drain of the last group, if there is another.
func (c *Cluster) drainGroup() bool {
	member := c.GetState().Replicas[c.Replicas[len(c.Replicas)-1].ID]
	if c.Settings.GroupCount == 1 || member == nil {
		return false
	}
	c.startOperation(func() { _ = c.UpdateState(cluster.SetGroupDraining(member.ID.Group, !member.Draining)) })
	return true
}
