//go:build e2e

package simulation

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
)

func TestScenarioEveryHealthySurvivorInheritsRanges(t *testing.T) {
	settings := MakeDefaultSettings()
	settings.NodeCount, settings.RangeCount, settings.StreamCount = 4, 64, 64
	runScript(t, settings, func(c *Cluster) {
		survivorCount := settings.NodeCount - 1
		c.WaitForState("each node owns less than the share of a survivor", func(state *cluster.State) bool {
			ownedCounts := map[cluster.JournalID]int{}
			for _, r := range state.Ranges {
				ownedCounts[r.Owner]++
			}
			return slices.Max(slices.Collect(maps.Values(ownedCounts))) < settings.RangeCount/survivorCount
		})
		c.Sleep(time.Second)
		before := c.GetState()
		victim := before.Ranges[0].Owner
		c.FindOwner(0).Crash(10 * time.Second)
		c.WaitForState("the ranges have new owners", func(state *cluster.State) bool {
			return !slices.ContainsFunc(state.Ranges, func(r *cluster.Range) bool { return r.Owner == victim })
		})
		successors := map[cluster.JournalID]bool{}
		for index, r := range c.GetState().Ranges {
			if before.Ranges[index].Owner == victim {
				successors[r.Owner] = true
			}
		}
		if len(successors) != survivorCount {
			c.Fail("every healthy survivor inherits ranges", "the successors are %v, expected %d", successors, survivorCount)
		}
	})
}
