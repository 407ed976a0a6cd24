//go:build e2e

package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
)

func TestScenarioNoHandoffToNodeWithoutJournalGroup(t *testing.T) {
	t.Parallel()
	const check = "no range stays in replay"
	settings := MakeDefaultSettings()
	settings.GroupCount, settings.NodeCount = 2, 2
	script := func(c *Cluster) {
		c.WaitUntilServing()
		c.WaitForState("both groups have a node", func(state *cluster.State) bool {
			open := state.ListOpenJournals()
			return len(open) == 2 && open[0].Group != open[1].Group
		})
		state, isolated := c.GetState(), c.FindOwner(0)
		for _, replica := range c.Replicas {
			if replica.ID.Group != state.Journals[state.Ranges[0].Owner].Group {
				isolated.Host.BlockLink(replica.Host, time.Minute)
			}
		}
		isolated.Crash(time.Second) // It returns without ranges.
		c.Sleep(2 * time.Second)
		c.WaitUntilServing()
		readyAt := c.Now()
		for range 50 {
			c.Sleep(time.Second)
			if !slices.ContainsFunc(c.GetState().Ranges, func(r *cluster.Range) bool { return len(r.Pending) > 0 }) {
				readyAt = c.Now()
			} else if stall := c.Now() - readyAt; stall > 10*time.Second {
				c.Fail(check, "the replay has taken %v", stall)
				return
			}
		}
	}
	runSeeds(t, *firstSeed, 10, func(uint64) Scenario { return Scenario{settings, script} }, map[string]int{})
}
