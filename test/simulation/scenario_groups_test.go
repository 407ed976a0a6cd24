package simulation

import (
	"testing"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/test/expectedfailure"
)

func TestNodesThatStartTogetherSpreadEvenlyOverTheGroups(t *testing.T) {
	t.Parallel()
	settings := MakeDefaultSettings()
	settings.GroupCount, settings.NodeCount, settings.RangeCount = 4, 20, 20
	script := func(c *Cluster) {
		for _, node := range c.Nodes {
			node.Disable()
			node.Crash(0)
		}
		c.Sleep(time.Second)
		c.WaitForState("every group is available", func(state *cluster.State) bool {
			return len(state.ListAvailableGroups()) == settings.GroupCount
		})
		c.requireEvenStart(12)
		c.requireEvenStart(settings.NodeCount)
	}
	getScenario := func(uint64) Scenario { return Scenario{settings, script} }
	runSeeds(t, *firstSeed, (*scenarioSeedCount+2)/3, getScenario, map[string]int{})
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
		for _, node := range c.Nodes {
			node.Disable()
			node.Crash(0)
		}
		c.Sleep(time.Second)
		c.WaitForState("every group is available", func(state *cluster.State) bool { return len(state.ListAvailableGroups()) == 2 })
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
	}
	scenario := Scenario{settings, script}
	var err error
	if violation := scenario.Run(*firstSeed, nil).Violation; violation != nil {
		err = violation
	}
	expectedfailure.RequireFailure(t, err, check)
}
