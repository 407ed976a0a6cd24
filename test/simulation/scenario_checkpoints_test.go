//go:build e2e

package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
)

// requireCheckpointAfter requires that a checkpoint has the present flushes 10 s after inject.
func requireCheckpointAfter(c *Cluster, inject func()) {
	flushed := c.GetState()
	inject()
	c.Sleep(10 * time.Second)
	_, saved, err := c.readNewestCheckpoint()
	hasFlush := func(a, b *cluster.Range) bool { return !a.Flushed.Before(b.Flushed) }
	if c.requireNoError(err) && !slices.EqualFunc(saved.Ranges, flushed.Ranges, hasFlush) {
		c.Fail("a checkpoint has each flush after 10 s", "it has revision %d, expected %d", saved.Revision, flushed.Revision)
	}
}

func TestScenarioStoppingNodesSaveTheirLastFlushes(t *testing.T) {
	settings := MakeDefaultSettings()
	settings.Node.FlushInterval = 5 * time.Second
	runScript(t, settings, func(c *Cluster) {
		waitForFlushes(c)
		requireCheckpointAfter(c, func() {
			for _, node := range c.Nodes {
				node.Terminate(11 * time.Second)
			}
		})
	})
}

func TestScenarioCheckpointsContinueWhileTheOldestNodeCannotSaveThem(t *testing.T) {
	runScript(t, MakeDefaultSettings(), func(c *Cluster) {
		oldest := c.GetState().ListOpenJournals()[0]
		c.requireNoError(c.UpdateState(cluster.BeginDrain(oldest.ID)))
		c.WaitForState("the node is drained", func(state *cluster.State) bool { return !state.OwnsRanges(oldest.ID) })
		c.Nodes[slices.IndexFunc(c.Nodes, func(n *Node) bool { return n.Name == oldest.Node })].Host.HideConfigStore(20 * time.Second)
		waitForFlushes(c)
		requireCheckpointAfter(c, func() {})
	})
}

func TestScenarioCheckpointHasTheLastFlushesOfKilledNodes(t *testing.T) {
	settings := MakeDefaultSettings()
	settings.Node.FlushInterval = 7 * time.Second
	runScript(t, settings, func(c *Cluster) {
		waitForFlushes(c)
		requireCheckpointAfter(c, func() {
			c.Sleep(500 * time.Millisecond)
			for _, node := range c.Nodes {
				node.Host.LosePower(11 * time.Second)
			}
		})
	})
}

func TestScenarioNodesShareCheckpoints(t *testing.T) {
	const check, maxDelay = "64 nodes share checkpoints, and none waits long", 500 * time.Millisecond
	settings := MakeFleetSettings()
	settings.Node.FlushInterval = time.Second
	runScript(t, settings, func(c *Cluster) {
		c.waitUntilEveryNodeOwnsRanges()
		first, _, _ := c.readNewestCheckpoint()
		flushTimes, longestDelay := map[int64]time.Duration{}, time.Duration(0)
		start, startRevision := c.Now(), c.GetState().Revision
		for ; c.Now() < start+3*time.Second; c.Sleep(5 * time.Millisecond) {
			state := c.GetState()
			for _, journal := range state.Journals {
				if _, isKnown := flushTimes[journal.FlushRevision]; !isKnown && journal.FlushRevision > startRevision {
					flushTimes[journal.FlushRevision] = c.Now()
				}
			}
			for revision, flushTime := range flushTimes {
				if revision > state.Checkpointed.Revision {
					longestDelay = max(longestDelay, c.Now()-flushTime)
				}
			}
		}
		last, _, _ := c.readNewestCheckpoint()
		linkCount := int(last.LinkNumber - first.LinkNumber)
		t.Logf("%d flushes, %d checkpoints, longest delay %v", len(flushTimes), linkCount, longestDelay)
		if len(flushTimes) < settings.NodeCount || linkCount > len(flushTimes)/2 || longestDelay > maxDelay {
			c.Fail(check, "%d flushes caused %d checkpoints, with a delay of up to %v", len(flushTimes), linkCount, longestDelay)
		}
		c.ReadBackAndStop()
	})
}

func TestScenarioFlushesOfALargeClusterWaitForACommonCheckpoint(t *testing.T) {
	t.Parallel()
	const duration = 6 * time.Second
	settings := MakeDefaultSettings()
	settings.RangeCount, settings.SkipsDiskAudits = 16384, true
	script := func(c *Cluster) {
		c.WaitUntilServing()
		c.Sleep(time.Second)
		start, flushed := c.Now(), c.GetState()
		revisions := map[int64]bool{}
		for ; c.Now() < start+duration; c.Sleep(10 * time.Millisecond) {
			revisions[c.GetState().Checkpointed.Revision] = true
		}
		// The oldest node saves one in each flush interval, which covers all flushes.
		if maxCount := int(duration/settings.Node.FlushInterval) + 2; len(revisions) > maxCount {
			c.Fail("flushes share checkpoints", "%d checkpoints in %v, expected at most %d", len(revisions), duration, maxCount)
		}
		if c.GetState().Checkpointed.Revision < flushed.GetLastFlushRevision() {
			c.Fail("every flush gets a checkpoint", "none has revision %d", flushed.GetLastFlushRevision())
		}
		c.loop.Stop()
	}
	runSeeds(t, *firstSeed, 1, func(uint64) Scenario { return Scenario{settings, script} }, map[string]int{})
}
