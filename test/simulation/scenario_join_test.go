//go:build e2e

package simulation

import (
	"flag"
	"testing"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/placement"
)

var joinNodeCount = flag.Int("join-nodes", 32, "the number of nodes that an eighth more join in TestScenarioJoiningNodesReceiveTheirShare")

func TestScenarioJoiningNodesReceiveTheirShare(t *testing.T) {
	t.Parallel()
	const maxJoinTime, maxStall = 20 * time.Second, 500 * ms
	settings := MakeFleetSettings()
	settings.NodeCount, settings.GroupCount = *joinNodeCount/8*9, max(*joinNodeCount/64, 1)
	settings.RangeCount, settings.WriteInterval = *joinNodeCount*placement.DefaultRangesPerNode, 400*ms
	settings.StepCost = 0
	isBalanced := func(state *cluster.State) bool {
		return state.IsReady() && len(placement.Planner{}.Rebalance(state)) == 0
	}
	script := func(c *Cluster) {
		waitUntilBalanced := func(nodeCount int) {
			for start := c.Now(); len(c.GetState().ListOpenJournals()) != nodeCount || !isBalanced(c.GetState()); c.Sleep(250 * ms) {
				if c.Now()-start > maxJoinTime {
					c.Fail("the ranges are balanced", "not among %d nodes after %v", nodeCount, maxJoinTime)
					return
				}
			}
		}
		joining := c.Nodes[*joinNodeCount:]
		for _, node := range joining {
			node.Disable()
			node.Crash(0)
		}
		waitUntilBalanced(*joinNodeCount)
		c.Sleep(time.Second)
		start, revision, realStart := c.Now(), c.GetState().Revision, time.Now()
		for _, node := range joining {
			node.Enable()
		}
		waitUntilBalanced(len(c.Nodes))
		stall := c.GetMaxWriteLatency(start)
		t.Logf("balanced after %v and %d revisions; stall=%v; the simulation took %v", c.Now()-start, c.GetState().Revision-revision, stall, time.Since(realStart))
		if stall > maxStall {
			c.Fail("a join hardly delays writes", "stall=%v, expected at most %v", stall, maxStall)
		}
		c.ReadBackAndStop()
	}
	runSeeds(t, *firstSeed, 1, func(uint64) Scenario { return Scenario{settings, script} }, map[string]int{})
}
