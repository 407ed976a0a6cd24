//go:build e2e

package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/phasordb/phasordb/test/simulation/remotestore"
)

func blockBothDirections(victim *Host, peers []*Host) {
	for _, peer := range peers {
		victim.BlockLink(peer, degradationTime)
		peer.BlockLink(victim, degradationTime)
	}
}

func TestScenarioHostThatReachesOnlyTheJournalIsSealedOnce(t *testing.T) {
	runFleetScript(t, func(c *Cluster) {
		victim := c.drawNode().Host
		c.requireImpact(impact{maxEpisodeStall, healthyLatency, 2}, []*Host{victim}, func() {
			blockBothDirections(victim, slices.Concat(c.listNodeHosts(), c.ClientHosts))
		})
	})
}

func TestScenarioHostWhoseOnlyMajorityHasASlowDiskIsSealed(t *testing.T) {
	runFleetScript(t, func(c *Cluster) {
		victim := c.drawNode().Host
		c.requireImpact(impact{maxEpisodeStall, healthyLatency, 4}, []*Host{victim}, func() {
			blockBothDirections(victim, []*Host{c.Replicas[0].Host})
			c.Replicas[1].SlowDisk(degradationTime)
		})
	})
}

func TestScenarioTakeoverDoesNotWaitForAHostWithoutTheConfigStore(t *testing.T) {
	runFleetScript(t, func(c *Cluster) {
		victims := c.listNodeHosts()[:2]
		c.requireImpact(impact{maxEpisodeStall, healthyLatency, 4}, victims, func() {
			for _, coordinator := range c.Coordinators {
				blockBothDirections(victims[0], []*Host{coordinator.Host})
			}
			c.Sleep(c.loop.DrawDuration(0, 2*time.Second))
			cutPower(victims[1])
		})
	})
}

func TestScenarioWritesContinueThroughAnOutageOfTheObjectStore(t *testing.T) {
	const outageTime = 40 * time.Second
	for name, disturb := range map[string]func(*Cluster){
		"the coordinators restart": func(c *Cluster) {
			for _, coordinator := range c.Coordinators {
				coordinator.Crash(100 * ms)
				c.Sleep(time.Second)
			}
		},
		"each node pauses": func(c *Cluster) {
			for _, node := range c.Nodes {
				node.Pause(2 * time.Second)
				c.Sleep(3 * time.Second)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, MakeDefaultSettings(), func(c *Cluster) {
				c.waitUntilEveryNodeOwnsRanges()
				c.Sleep(4 * time.Second)
				start := c.Now()
				for _, host := range c.listNodeHosts() {
					host.DegradeObjectStore(remotestore.Conditions{FailureProbability: 1}, outageTime)
				}
				c.Sleep(5 * time.Second)
				disturb(c)
				sealCount := c.counts["sealed journals"]
				c.Sleep(start + outageTime - time.Second - c.Now())
				requireShortStall(c, start, maxEpisodeStall)
				openCount := len(c.GetState().ListOpenJournals())
				if laterCount := c.counts["sealed journals"] - sealCount; laterCount > 0 || openCount < len(c.Nodes) {
					c.Fail("the outage seals no node", "%d were sealed, and %d journals are open", laterCount, openCount)
				}
			})
		})
	}
}
