//go:build e2e

package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/phasordb/phasordb/test/expectedfailure"
)

func TestScenarioCutBetweenAllNodesAndAllReplicasSealsNoNode(t *testing.T) {
	runFleetScript(t, func(c *Cluster) {
		cutTime := c.loop.DrawDuration(time.Second, 4*time.Second)
		c.requireImpact(impact{cutTime + 2*time.Second, healthyLatency, 0}, nil, func() {
			for _, host := range c.listNodeHosts() {
				for _, replica := range c.Replicas {
					host.BlockLink(replica.Host, cutTime)
					replica.Host.BlockLink(host, cutTime)
				}
			}
		})
	})
}

func TestScenarioCutBetweenAllNodesSealsNoNode(t *testing.T) {
	runFleetScript(t, func(c *Cluster) {
		cutTime := c.loop.DrawDuration(time.Second, 5*time.Second)
		c.requireImpact(impact{maxEpisodeStall, healthyLatency, 0}, nil, func() {
			hosts := c.listNodeHosts()
			for index, host := range hosts {
				for _, other := range hosts[:index] {
					host.BlockLink(other, cutTime)
					other.BlockLink(host, cutTime)
				}
			}
		})
	})
}

func TestScenarioOutageOfTheJournalGroupSealsNoNode(t *testing.T) {
	for name, inject := range map[string]func(c *Cluster, duration time.Duration){
		"all replicas pause": func(c *Cluster, duration time.Duration) {
			for _, replica := range c.Replicas {
				replica.Pause(duration)
			}
		},
		"the replicas resume one after another": func(c *Cluster, duration time.Duration) {
			for _, replica := range c.Replicas {
				replica.Pause(c.loop.DrawDuration(duration/2, duration))
			}
		},
		"two replicas crash": func(c *Cluster, duration time.Duration) {
			for _, replica := range c.Replicas[:2] {
				replica.Crash(duration)
			}
		},
		"two replicas lose power": func(c *Cluster, duration time.Duration) {
			for _, replica := range c.Replicas[:2] {
				replica.Host.LosePower(duration)
			}
		},
		"all replicas crash": func(c *Cluster, duration time.Duration) {
			for _, replica := range c.Replicas {
				replica.Crash(duration)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runFleetScript(t, func(c *Cluster) {
				duration := c.loop.DrawDuration(time.Second, 4*time.Second)
				c.requireImpact(impact{duration + 3*time.Second, duration, 0}, nil, func() { inject(c, duration) })
			})
		})
	}
}

func TestScenarioSlowDisksOfAllReplicasDoNotSealTheOnlyNodeThatWrites(t *testing.T) {
	settings := MakeDefaultSettings()
	settings.NodeCount, settings.StreamCount = 4, 1
	runScript(t, settings, func(c *Cluster) {
		c.requireImpact(impact{degradationTime, degradationTime, 0}, nil, func() {
			for _, replica := range c.Replicas {
				replica.SlowDisk(degradationTime / 2)
			}
		})
	})
}

// pauseOwners stands for saturated hosts, whose nodes are late only while they own ranges.
func (c *Cluster) pauseOwners(duration, longestPause time.Duration) {
	for end := c.Now() + duration; c.Now() < end; c.Sleep(100 * ms) {
		state := c.GetState()
		for _, journal := range state.ListOpenJournals() {
			index := slices.IndexFunc(c.Nodes, func(n *Node) bool { return n.Name == journal.Node })
			if state.OwnsRanges(journal.ID) && c.loop.DrawChance(0.15) {
				c.Nodes[index].Pause(c.loop.DrawDuration(20*ms, longestPause))
			}
		}
	}
}

func TestScenarioSealsEndWhileEveryOwnerIsLate(t *testing.T) {
	runFleetScript(t, func(c *Cluster) {
		c.waitUntilEveryNodeOwnsRanges()
		c.pauseOwners(20*time.Second, 250*ms)
		earlyCount := c.counts["sealed journals"]
		c.pauseOwners(20*time.Second, 250*ms)
		if sealCount, limit := c.counts["sealed journals"], len(c.Nodes)/2; sealCount > min(limit, earlyCount) {
			c.Fail("the seals of an overload end", "%d seals, %d of them in the first 20 s, expected at most %d and none later", sealCount, earlyCount, limit)
		}
	})
}

func TestKnownIssueSaturatedHostsGetNodesSealed(t *testing.T) {
	t.Parallel()
	const check = "a delay that all owners share seals none"
	expectedfailure.RequireFailure(t, findViolation(func(c *Cluster) {
		c.waitUntilEveryNodeOwnsRanges()
		c.pauseOwners(20*time.Second, 250*ms)
		if sealCount := c.counts["sealed journals"]; sealCount > 0 {
			c.Fail(check, "%d seals", sealCount)
		}
	}), check)
}

// The first stall of a saturated host looks like a failure, so the limits are above zero.
func TestScenarioSaturationCausesFewSeals(t *testing.T) {
	for longestPause, limit := range map[time.Duration]int{time.Second: 12, 3 * time.Second: 70} {
		t.Run(longestPause.String(), func(t *testing.T) {
			runFleetScript(t, func(c *Cluster) {
				c.waitUntilEveryNodeOwnsRanges()
				start := c.Now()
				c.pauseOwners(40*time.Second, longestPause)
				sealCount, stall := c.counts["sealed journals"], c.GetMaxWriteLatency(start)
				if sealCount > limit || stall > 15*time.Second {
					c.Fail("saturated hosts have few seals and bounded stalls", "seals=%d stall=%v, expected at most %d and 15s", sealCount, stall, limit)
				}
			})
		})
	}
}
