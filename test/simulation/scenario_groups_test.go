//go:build e2e

package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
)

func TestNodesThatStartTogetherSpreadEvenlyOverTheGroups(t *testing.T) {
	t.Parallel()
	settings := MakeDefaultSettings()
	settings.GroupCount, settings.NodeCount, settings.RangeCount = 4, 20, 20
	script := func(c *Cluster) {
		c.stopNodesAndWaitForGroups()
		c.requireEvenStart(12)
		c.requireEvenStart(settings.NodeCount)
	}
	getScenario := func(uint64) Scenario { return Scenario{settings, script} }
	runSeeds(t, *firstSeed, (*scenarioSeedCount+2)/3, getScenario, map[string]int{})
}

func (c *Cluster) stopNodesAndWaitForGroups() {
	for _, node := range c.Nodes {
		node.Disable()
		node.Crash(0)
	}
	c.Sleep(time.Second)
	c.WaitForState("every group is available", func(state *cluster.State) bool {
		return len(state.ListAvailableGroups()) == c.Settings.GroupCount
	})
}

// requireEvenStart starts those of the first nodeCount nodes that are not running.
func (c *Cluster) requireEvenStart(nodeCount int) {
	for _, node := range c.Nodes[:nodeCount] {
		node.Enable()
	}
	c.WaitForState("the started nodes have journals", func(state *cluster.State) bool {
		return len(state.ListOpenJournals()) == nodeCount
	})
	counts := map[string]int{}
	for _, journal := range c.GetState().ListOpenJournals() {
		counts[journal.Group]++
	}
	expected := nodeCount / c.Settings.GroupCount
	for _, actual := range counts {
		if actual != expected {
			c.Fail("the groups have equally many nodes", "the counts are %v, expected %d each", counts, expected)
		}
	}
}

func TestStartingNodesAvoidAGroupWhoseReplicasAreDown(t *testing.T) {
	t.Parallel()
	const check = "starting nodes join a running group"
	settings := MakeDefaultSettings()
	settings.GroupCount, settings.NodeCount = 2, 4
	script := func(c *Cluster) {
		c.stopNodesAndWaitForGroups()
		failedGroup := c.Replicas[0].ID.Group
		for _, replica := range c.Replicas {
			if replica.ID.Group == failedGroup {
				replica.Crash(10 * time.Second)
			}
		}
		for _, node := range c.Nodes {
			node.Enable()
		}
		c.Sleep(8 * time.Second)
		for _, journal := range c.GetState().ListJournals() {
			if journal.Group == failedGroup {
				c.Fail(check, "node %s has a journal in group %s", journal.Node, failedGroup)
			}
		}
		if openCount := len(c.GetState().ListOpenJournals()); openCount != settings.NodeCount {
			c.Fail(check, "%d of %d nodes have an open journal", openCount, settings.NodeCount)
		}
	}
	getScenario := func(uint64) Scenario { return Scenario{settings, script} }
	runSeeds(t, *firstSeed, (*scenarioSeedCount+2)/3, getScenario, map[string]int{})
}

func TestNodesThatStartBeforeTheirReplicasSpreadEvenlyOverTheGroups(t *testing.T) {
	t.Parallel()
	for name, downtimes := range map[string][]time.Duration{
		"all groups start late":      {7 * time.Second, 7 * time.Second, 7 * time.Second},
		"one group starts early":     {0, 7 * time.Second, 7 * time.Second},
		"one group starts 3 s later": {0, 0, 3 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			settings := MakeDefaultSettings()
			settings.GroupCount, settings.NodeCount = len(downtimes), 2*len(downtimes)
			script := func(c *Cluster) {
				c.stopNodesAndWaitForGroups()
				groups := c.GetState().ListAvailableGroups()
				for _, replica := range c.Replicas {
					if downtime := downtimes[slices.Index(groups, replica.ID.Group)]; downtime > 0 {
						replica.Crash(downtime)
					}
				}
				c.requireEvenStart(settings.NodeCount)
			}
			getScenario := func(uint64) Scenario { return Scenario{settings, script} }
			runSeeds(t, *firstSeed, (*scenarioSeedCount+2)/3, getScenario, map[string]int{})
		})
	}
}

func TestNodePartitionedFromItsGroupDoesNotRejoinInAnother(t *testing.T) {
	t.Parallel()
	const partitionTime = 10 * time.Second
	settings := MakeDefaultSettings()
	settings.GroupCount, settings.NodeCount = 2, 4
	script := func(c *Cluster) {
		c.stopNodesAndWaitForGroups()
		c.requireEvenStart(settings.NodeCount)
		c.WaitUntilServing()
		node, journals := c.FindOwner(0), c.GetState().ListOpenJournals()
		group := journals[slices.IndexFunc(journals, func(journal *cluster.Journal) bool { return journal.Node == node.Name })].Group
		for _, replica := range c.Replicas {
			if replica.ID.Group == group {
				node.Host.BlockLink(replica.Host, partitionTime)
				replica.Host.BlockLink(node.Host, partitionTime)
			}
		}
		c.Sleep(partitionTime)
		for _, journal := range c.GetState().ListOpenJournals() {
			if journal.Node == node.Name && journal.Group != group {
				c.Fail("a partitioned node stays in its group", "node %s has a journal in %s, expected %s", node.Name, journal.Group, group)
			}
		}
	}
	getScenario := func(uint64) Scenario { return Scenario{settings, script} }
	runSeeds(t, *firstSeed, (*scenarioSeedCount+2)/3, getScenario, map[string]int{})
}

func TestSealedNodeDoesNotRejoinInAGroupWhoseReplicasAreDown(t *testing.T) {
	t.Parallel()
	settings := MakeDefaultSettings()
	settings.GroupCount, settings.NodeCount = 2, 4
	script := func(c *Cluster) {
		c.stopNodesAndWaitForGroups()
		failedGroup := c.Replicas[0].ID.Group
		for _, replica := range c.Replicas {
			if replica.ID.Group == failedGroup {
				replica.Crash(20 * time.Second)
			}
		}
		for _, node := range c.Nodes {
			node.Enable()
		}
		c.Sleep(8 * time.Second)
		paused := c.FindOwner(0)
		paused.Pause(3 * time.Second)
		c.Sleep(9 * time.Second)
		for _, journal := range c.GetState().ListJournals() {
			if journal.Group == failedGroup {
				c.Fail("a sealed node keeps its group", "node %s has a journal in group %s", journal.Node, failedGroup)
			}
		}
	}
	getScenario := func(uint64) Scenario { return Scenario{settings, script} }
	runSeeds(t, *firstSeed, (*scenarioSeedCount+2)/3, getScenario, map[string]int{})
}
