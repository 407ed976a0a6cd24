//go:build e2e

package simulation

import (
	"testing"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
)

// runSiteScript runs script on 12 nodes and six replicas, once the placement has settled.
func runSiteScript(t *testing.T, sites Sites, script func(*Cluster)) {
	t.Parallel()
	settings := MakeDefaultSettings()
	settings.Sites, settings.GroupSize = sites, 6
	settings.NodeCount, settings.NodesPerHost = 12, 2
	settings.RangeCount, settings.StreamCount = 36, 48
	settings.Node.FlushInterval, settings.Replica.LogFileBytes = 5*time.Second, 16<<10
	getScenario := func(uint64) Scenario {
		return Scenario{settings, func(c *Cluster) {
			c.WaitUntilServing()
			c.Sleep(8 * time.Second)
			script(c)
		}}
	}
	runSeeds(t, *firstSeed, (*scenarioSeedCount+2)/3, getScenario, map[string]int{})
}

// countOwnersBySite returns the number of nodes with ranges in each site.
func (c *Cluster) countOwnersBySite() (counts [3]int) {
	state := c.GetState()
	for _, journal := range state.ListOpenJournals() {
		for site := range counts {
			if state.OwnsRanges(journal.ID) && journal.Location.GetSite() == cluster.Location(GetSiteName(site)) {
				counts[site]++
			}
		}
	}
	return counts
}

func (c *Cluster) requireOwnersBySite(expected [3]int) {
	if actual := c.countOwnersBySite(); actual != expected {
		c.Fail("the nodes of the preferred sites own the ranges", "the sites have %v owners, expected %v", actual, expected)
	}
}

func TestScenarioSitePlacement(t *testing.T) {
	witness := MakeThreeSites(6*ms, 80*ms, 80*ms)
	witness.WitnessCount = 1
	twoSites := Sites{RoundTrips: [][]time.Duration{{}, {30 * ms}}, ClientRoundTrips: []time.Duration{32 * ms, 2 * ms}}
	for name, test := range map[string]struct {
		sites     Sites
		owners    [3]int
		maxMedian time.Duration
	}{
		"one far site":    {MakeThreeSites(6*ms, 36*ms, 40*ms), [3]int{4, 4, 0}, 25 * ms},
		"2 and 80 ms":     {MakeThreeSites(2*ms, 80*ms, 80*ms), [3]int{4, 4, 0}, 25 * ms},
		"all sites near":  {MakeThreeSites(2*ms, 2*ms, 2*ms), [3]int{4, 4, 4}, 25 * ms},
		"all sites far":   {MakeThreeSites(80*ms, 80*ms, 80*ms), [3]int{4, 4, 4}, 220 * ms},
		"distant witness": {witness, [3]int{6, 0, 0}, 25 * ms},
		"two far sites":   {twoSites, [3]int{0, 6, 0}, 50 * ms},
	} {
		t.Run(name, func(t *testing.T) {
			runSiteScript(t, test.sites, func(c *Cluster) {
				start, before := c.Now(), c.GetState()
				c.Sleep(8 * time.Second)
				c.requireOwnersBySite(test.owners)
				median := c.GetWriteLatencyQuantile(start, 0.5)
				t.Logf("median=%v", median)
				moved := c.GetState().ListTransferredRanges(before)
				if sealCount := c.counts["sealed journals"]; median > test.maxMedian || sealCount > 0 || len(moved) > 0 {
					c.Fail("a healthy cluster is fast and stable", "median=%v seals=%d moves=%d, expected at most %v and none", median, sealCount, len(moved), test.maxMedian)
				}
			})
		})
	}
}

func TestScenarioStandbysTakeOver(t *testing.T) {
	const downtime = 15 * time.Second
	runSiteScript(t, MakeThreeSites(6*ms, 36*ms, 40*ms), func(c *Cluster) {
		requireStall := func(fault string, expectedSealCount int, inject func()) {
			start, sealCountBefore := c.Now(), c.counts["sealed journals"]
			inject()
			c.Sleep(5 * time.Second)
			stall, sealCount := c.GetMaxWriteLatency(start), c.counts["sealed journals"]-sealCountBefore
			t.Logf("%s: stall=%v", fault, stall)
			if stall > 600*ms || sealCount != expectedSealCount {
				c.Fail("a fault costs one takeover", "%s: stall=%v seals=%d, expected at most 600ms and %d", fault, stall, sealCount, expectedSealCount)
			}
		}
		requireStall("site", 4, func() { c.LoseSite(0, downtime) })
		c.requireOwnersBySite([3]int{0, 4, 4})
		requireStall("host", 2, func() { c.listNodeHosts()[1].LosePower(5 * time.Second) })
		c.Sleep(downtime + 15*time.Second)
		c.requireOwnersBySite([3]int{4, 4, 0})
	})
}

func TestScenarioPreferredSiteReturns(t *testing.T) {
	const downtime = 5 * time.Second
	sites := MakeThreeSites(6*ms, 36*ms, 40*ms)
	sites.WitnessCount = 1
	runSiteScript(t, sites, func(c *Cluster) {
		c.LoseSite(0, downtime)
		c.Sleep(downtime + 4*time.Second)
		c.requireOwnersBySite([3]int{0, 6, 0})
		start := c.Now()
		c.Sleep(10 * time.Second)
		c.requireOwnersBySite([3]int{6, 0, 0})
		if stall, sealCount := c.GetMaxWriteLatency(start), c.counts["sealed journals"]; stall > 200*ms || sealCount != 6 {
			c.Fail("the return of a site costs a few round trips", "stall=%v seals=%d, expected at most 200ms and 6", stall, sealCount)
		}
	})
}

func TestScenarioUnstableStandbySiteGetsNoRanges(t *testing.T) {
	runSiteScript(t, MakeThreeSites(6*ms, 36*ms, 40*ms), func(c *Cluster) {
		before := c.GetState()
		for _, outage := range []time.Duration{700 * ms, 2 * time.Second, 700 * ms} {
			for _, host := range c.ListServerHosts(2) {
				for _, other := range c.Hosts {
					if other.GetSite() != 2 {
						host.BlockLink(other, outage)
						other.BlockLink(host, outage)
					}
				}
			}
			c.Sleep(outage + 7*time.Second)
		}
		if moved := c.GetState().ListTransferredRanges(before); len(moved) > 0 {
			c.Fail("the failures of a standby site move no range", "%d ranges have moved", len(moved))
		}
	})
}

// A replica measures in its run time, so its first round trips after a pause are too short.
func TestScenarioPausedReplicaKeepsTheDistances(t *testing.T) {
	runSiteScript(t, MakeThreeSites(80*ms, 80*ms, 80*ms), func(c *Cluster) {
		c.Replicas[0].Pause(time.Second)
		c.Sleep(8 * time.Second)
		if sealCount := c.counts["sealed journals"]; sealCount > 0 {
			c.Fail("the pause of a replica seals no node", "seals=%d", sealCount)
		}
		c.requireOwnersBySite([3]int{4, 4, 4})
	})
}
