package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/test/simulation/remotestore"
)

// Nothing is flushed, so the queries need no object store, but the replay does. Queries
// that begin late in the outage read their slices after the replay has released them.
func TestScenarioQueriesNeitherWaitForAReplayNorMissAReleasedSlice(t *testing.T) {
	const outage = 2 * time.Second
	settings := MakeDefaultSettings()
	settings.Node.FlushInterval, settings.WriteInterval = 10*time.Second, 10*time.Millisecond
	settings.NodeCount, settings.RangeCount, settings.StreamCount, settings.ProducerCount = 2, 1, 2, 1
	runScript(t, settings, func(c *Cluster) {
		c.Sleep(200 * time.Millisecond)
		for _, node := range c.Nodes {
			node.Host.DegradeObjectStore(remotestore.Conditions{FailureProbability: 1}, outage)
		}
		c.FindOwner(0).Crash(outage)
		c.WaitForState("the range has a new owner", func(state *cluster.State) bool {
			return len(state.Ranges[0].Pending) > 0
		})
		transferredAt := c.Now()
		c.Sleep(outage / 2)
		isUnanswered := func(s *stream) bool { return s.answeredAt < transferredAt }
		if pending := c.GetState().Ranges[0].Pending; len(pending) == 0 || slices.ContainsFunc(c.workload.streams, isUnanswered) {
			c.Fail("queries do not wait for a replay", "pending=%v, expected a slice and an answer for each stream", pending)
		}
		c.WaitForState("a query finds its slice released", func(*cluster.State) bool { return c.counts[countReplayedQueries] > 0 })
	})
}
