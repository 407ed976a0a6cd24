//go:build e2e

package simulation

import (
	"testing"
	"time"

	"github.com/phasordb/phasordb/test/expectedfailure"
	"github.com/phasordb/phasordb/test/simulation/network"
	"github.com/phasordb/phasordb/test/simulation/remotestore"
)

// makeGroupSettings returns 12 nodes in three groups, with an open-loop load of live frames.
func makeGroupSettings() Settings {
	settings := MakeDefaultSettings()
	settings.GroupCount, settings.NodeCount, settings.RangeCount = 3, 12, 48
	settings.ProducerCount, settings.StreamCount, settings.SensorCount = 1, 2, 2048
	settings.WriteInterval, settings.MaxPendingWrites = 40*ms, 1<<20
	settings.SkipsDiskAudits = true
	settings.Node.FlushInterval, settings.Replica.LogFileBytes = time.Minute, 1<<20
	return settings
}

func runGroupScript(t *testing.T, script func(*Cluster)) {
	t.Parallel()
	scenario := Scenario{makeGroupSettings(), func(c *Cluster) {
		c.WaitUntilServing()
		c.waitUntilPlacementSettles()
		script(c)
		c.ReadBackAndStop()
	}}
	runSeeds(t, *firstSeed, (*scenarioSeedCount+2)/3, func(uint64) Scenario { return scenario }, map[string]int{})
}

// waitUntilPlacementSettles outlasts the changes of groups and the rebalancing that follow the start.
func (c *Cluster) waitUntilPlacementSettles() {
	for hasMoved := true; hasMoved; {
		c.waitUntilEveryNodeOwnsRanges()
		before := c.GetState()
		c.Sleep(8 * time.Second)
		hasMoved = len(c.GetState().ListTransferredRanges(before)) > 0
	}
}

// limitInput lets receiver accept fraction of what the nodes now send to it.
func (c *Cluster) limitInput(receiver *Replica, fraction float64, duration time.Duration) {
	const sampleTime = 2 * time.Second
	paths := network.Paths{Senders: map[string]bool{}, Receivers: map[string]bool{receiver.Name: true}}
	for _, node := range c.Nodes {
		paths.Senders[node.Name] = true
	}
	stop := c.network.MeasureTraffic()
	c.Sleep(sampleTime)
	conditions := network.Conditions{BytesPerSecond: int(fraction * float64(stop()(paths)) / sampleTime.Seconds())}
	c.extendFaults(duration)
	c.network.Impair(network.Impairment{Paths: paths, Conditions: conditions, End: c.Now() + duration})
}

// requireStallInSlowGroup makes every commit of one group wait for a slow replica, and checks the writes from delay after that.
func (c *Cluster) requireStallInSlowGroup(check string, delay, maxStall time.Duration) {
	const duration = 30 * time.Second
	c.limitInput(c.Replicas[0], 0.6, duration)
	c.Replicas[1].Crash(duration)
	start := c.Now()
	c.Sleep(duration)
	if stall := c.GetMaxWriteLatency(start + delay); stall > maxStall {
		c.Fail(check, "stall=%v, expected at most %v", stall, maxStall)
	}
}

func TestScenarioSlowGroupShedsItsLoad(t *testing.T) {
	const check, maxStall = "a slow group sheds its load", 7 * time.Second // That is the stall of the known issue.
	runGroupScript(t, func(c *Cluster) {
		start := c.Now()
		c.requireStallInSlowGroup(check, 15*time.Second, 500*ms)
		if stall := c.GetMaxWriteLatency(start); stall > maxStall {
			c.Fail(check, "stall=%v, expected at most %v", stall, maxStall)
		}
	})
}

// The evidence takes over 2 s, and the commit of each handoff then waits behind the backlog.
func TestKnownIssueSlowGroupStallsWritesForSeconds(t *testing.T) {
	t.Parallel()
	const check = "a slow group costs at most a takeover"
	expectedfailure.RequireFailure(t, findScriptViolation(makeGroupSettings(), func(c *Cluster) {
		c.waitUntilPlacementSettles()
		c.requireStallInSlowGroup(check, 0, time.Second)
		c.loop.Stop()
	}), check)
}

func TestScenarioGroupWithASlowMinorityKeepsItsRanges(t *testing.T) {
	const duration = 10 * time.Second
	runGroupScript(t, func(c *Cluster) {
		c.waitUntilPlacementSettles() // The rates are measured in intervals of 10 s, so they can still move a range after the first wait.
		before := c.GetState()
		c.limitInput(c.Replicas[0], 0.6, duration)
		c.Sleep(duration)
		if moved := c.GetState().ListTransferredRanges(before); len(moved) > 0 {
			c.Fail("a slow minority moves no range", "%d ranges have moved", len(moved))
		}
	})
}

// The quota of one group lasts for less time than a flush takes. The others have room.
func TestKnownIssueSmallQuotaOfOneGroupStallsWrites(t *testing.T) {
	t.Parallel()
	const check, duration, maxStall = "writes use the groups that have room", 30 * time.Second, 8 * time.Second
	expectedfailure.RequireFailure(t, findScriptViolation(makeGroupSettings(), func(c *Cluster) {
		c.waitUntilPlacementSettles()
		c.Settings.Replica.QuotaBytes = 100 << 10
		for _, replica := range c.Replicas[:c.Settings.GroupSize] {
			replica.Crash(100 * ms)
			c.Sleep(time.Second)
		}
		for _, node := range c.Nodes {
			node.Host.DegradeObjectStore(remotestore.Conditions{MaxDelay: time.Second}, duration)
		}
		start := c.Now()
		c.Sleep(duration)
		if stall := c.GetMaxWriteLatency(start); stall > maxStall {
			c.Fail(check, "stall=%v, expected at most %v", stall, maxStall)
		}
		c.loop.Stop()
	}), check)
}
