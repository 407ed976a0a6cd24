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
