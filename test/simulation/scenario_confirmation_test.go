//go:build e2e

package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
)

func TestScenarioNodesReplayWhileTheGroupOfTheOldestJournalIsDown(t *testing.T) {
	settings := MakeDefaultSettings()
	settings.GroupCount, settings.NodeCount = 2, 4
	runScript(t, settings, func(c *Cluster) {
		c.WaitForState("both groups have nodes", func(state *cluster.State) bool {
			open := state.ListOpenJournals()
			isInOtherGroup := func(journal *cluster.Journal) bool { return journal.Group != open[0].Group }
			return len(open) == settings.NodeCount && slices.ContainsFunc(open, isInOtherGroup)
		})
		before := c.GetState()
		failedGroup := before.ListOpenJournals()[0].Group
		// No suspicion seals a journal without ranges.
		for _, journal := range before.ListOpenJournals() {
			if journal.Group == failedGroup {
				c.requireNoError(c.UpdateState(cluster.BeginDrain(journal.ID)))
				c.WaitForState("the node is drained", func(state *cluster.State) bool { return !state.OwnsRanges(journal.ID) && state.IsReady() })
			}
		}
		failedReplicas := slices.DeleteFunc(slices.Clone(c.Replicas), func(replica *Replica) bool { return replica.ID.Group != failedGroup })
		for _, replica := range failedReplicas {
			replica.Disable()
			replica.Crash(0)
		}
		for _, node := range c.Nodes {
			node.Crash(time.Second)
		}
		c.WaitForState("the journals of the intact group are replayed", func(state *cluster.State) bool {
			return !slices.ContainsFunc(before.ListOpenJournals(), func(journal *cluster.Journal) bool {
				return journal.Group != failedGroup && state.Journals[journal.ID] != nil
			})
		})
		for _, replica := range failedReplicas {
			replica.Enable()
		}
	})
}
