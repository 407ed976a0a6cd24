//go:build e2e

package simulation

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/simulation/model"
	"github.com/phasordb/phasordb/test/simulation/network"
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

func TestScenarioNodeThatIsSealedDuringAQueryReadsNoPendingSlice(t *testing.T) {
	const outage = 3 * time.Second
	settings := MakeDefaultSettings()
	settings.Node.FlushInterval, settings.RangeCount = 10*time.Second, 1
	runScript(t, settings, func(c *Cluster) {
		c.Sleep(200 * time.Millisecond)
		for _, node := range c.Nodes {
			node.Host.DegradeObjectStore(remotestore.Conditions{FailureProbability: 1}, outage) // No replay ends.
		}
		c.FindOwner(0).Crash(outage)
		c.Sleep(outage / 3)
		_, err := network.Call(context.Background(), c.operator, c.FindOwner(0).Name, (*nodeService).readAfterSeal, &c.workload.streams[0].ID)
		if !series.HasCode(err, series.CodeNotOwner) {
			c.Fail("a read barrier follows each read of a pending slice", "the query returned %v, expected not_owner", err)
		}
	})
}

// readAfterSeal is queryStream, but the node's journal is sealed between the snapshot and the read.
func (s *nodeService) readAfterSeal(ctx context.Context, id *series.StreamID) (*model.Content, error) {
	states, release, err := s.SnapshotStreams(ctx, []series.StreamID{*id})
	if !s.cluster.requireNoError(err) {
		return nil, err
	}
	defer release()
	runAsOperator(ctx, s.cluster, s.endpoint, func(c *Cluster) {
		epoch := c.GetState().Ranges[0].Epoch
		c.sealOwner(0)
		c.WaitForState("the range has another owner", func(state *cluster.State) bool { return state.Ranges[0].Epoch > epoch })
	})
	content, err := readContent(ctx, s.GetTreeStore().(*tree.Store), states[0], *id)
	return &content, err
}
