//go:build e2e

package simulation

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
)

const (
	// The pauses of a virtual machine are log-normal: 1 in 100 exceeds 260 ms.
	medianStolenPause, maxStolenPause = 40 * ms, 400 * ms
	stolenPauseSigma                  = 0.8
	meanStolenPause                   = 55 * ms
)

// stealCPU pauses all servers of host for fraction of the time.
func (c *Cluster) stealCPU(host *Host, fraction float64) {
	if fraction == 0 {
		return
	}
	pause := min(time.Duration(float64(medianStolenPause)*math.Exp(stolenPauseSigma*c.random.NormFloat64())), maxStolenPause)
	runTime := time.Duration(c.random.ExpFloat64() * float64(meanStolenPause) * (1 - fraction) / fraction)
	c.operator.Process.AfterFunc(runTime, func() {
		host.Pause(pause)
		c.operator.Process.AfterFunc(pause, func() { c.stealCPU(host, fraction) })
	})
}

// measureTakeover cuts the power of hosts, and returns the time until none of their journals is open.
func (c *Cluster) measureTakeover(hosts []*Host) time.Duration {
	start := c.Now()
	for _, host := range hosts {
		host.LosePower(time.Minute)
	}
	c.WaitForState("the journals of the lost hosts are sealed", func(state *cluster.State) bool {
		return !slices.ContainsFunc(state.ListOpenJournals(), func(journal *cluster.Journal) bool {
			return slices.ContainsFunc(hosts, func(host *Host) bool { return host.getLocation() == journal.Location })
		})
	})
	return c.Now() - start
}

// Two sites have six hosts each. The first of each loses no CPU time, and the others up to half of it.
func TestScenarioHostsLoseCPUTimeToOtherTenants(t *testing.T) {
	t.Parallel()
	stolenFractions := []float64{0, 0.5, 0.1, 0.3, 0.2, 0.5}
	settings := MakeDefaultSettings()
	settings.Sites, settings.GroupSize = MakeThreeSites(6*ms, 36*ms, 40*ms), 6
	settings.Sites.WitnessCount = 1
	settings.NodeCount, settings.RangeCount, settings.StreamCount = 12, 24, 24
	settings.SkipsDiskAudits = true
	settings.Node.FlushInterval, settings.Replica.LogFileBytes = time.Minute, 1<<20
	script := func(c *Cluster) {
		c.WaitUntilServing()
		c.Sleep(5 * time.Second)
		start, hosts, initialCount := c.Now(), c.listNodeHosts(), c.counts["sealed journals"]
		for index, host := range hosts {
			c.stealCPU(host, stolenFractions[index/2])
		}
		c.Sleep(5 * time.Second) // The first long pauses look like losses.
		earlyCount := c.counts["sealed journals"] - initialCount
		c.Sleep(15 * time.Second)
		sealCount, stall := c.counts["sealed journals"]-initialCount, c.GetMaxWriteLatency(start)
		t.Logf("%d seals, %d of them in the first 5 s; stall=%v", sealCount, earlyCount, stall)
		if earlyCount > len(hosts)/3 || sealCount > earlyCount+1 || stall > time.Second {
			c.Fail("pauses cause few seals", "%d seals, %d of them in the first 5 s; stall=%v", sealCount, earlyCount, stall)
		}
		requireTakeover := func(name string, lost []*Host, limit time.Duration) {
			duration := c.measureTakeover(lost)
			t.Logf("%s is sealed after %v", name, duration)
			if duration > limit {
				c.Fail("pauses and seals do not delay a takeover", "%s was sealed after %v, expected at most %v", name, duration, limit)
			}
		}
		requireTakeover("a host without pauses", hosts[:1], 300*ms)
		requireTakeover("a host with pauses", hosts[2:3], maxStolenPause+550*ms)
		requireTakeover("a site", c.ListServerHosts(0), 500*ms)
		c.loop.Stop()
	}
	runSeeds(t, *firstSeed, (*scenarioSeedCount+2)/3, func(uint64) Scenario { return Scenario{settings, script} }, map[string]int{})
}
