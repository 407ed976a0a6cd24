package simulation

import (
	"math"
	"testing"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
)

func TestScenarioSubscriberReceivesTheRecordsThatARestoreAddsToASealedJournal(t *testing.T) {
	settings := MakeDefaultSettings()
	settings.RangeCount, settings.WriteInterval = 1, 20*time.Millisecond
	settings.Node.FlushInterval = 5 * time.Second
	settings.Node.MaxSegmentBytes = 1                   // No segment file reveals the end of the seal.
	settings.Queue.RetryTimeout = 20 * time.Millisecond // The producers do not repeat the writes at the next owner.
	runScript(t, settings, func(c *Cluster) {
		const outage = 2 * time.Second
		c.startSubscriber(math.MaxInt) // It keeps its positions, which a cursor does not have.
		c.Sleep(300 * time.Millisecond)
		owner, journalID := c.FindOwner(0), c.GetState().Ranges[0].Owner

		// Only the first replica receives the last records, and it misses the seal.
		c.Replicas[0].Host.HideConfigStore(outage)
		for _, unreachable := range c.Replicas[1:] {
			owner.Host.BlockLink(unreachable.Host, outage)
		}
		c.Sleep(100 * time.Millisecond)
		c.workload.isIngestStopped = true // No later write overwrites those records.
		owner.Crash(outage)
		c.WaitForState("the range has a new owner", func(state *cluster.State) bool {
			return state.Ranges[0].Owner != journalID
		})
		sealedEnd := c.GetState().Journals[journalID].End
		c.Sleep(100 * time.Millisecond) // The subscriber joins the new owner, and no checkpoint has the seal yet.
		for _, member := range c.Replicas[1:] {
			member.Crash(time.Second) // A replica that stops would save a checkpoint.
		}
		for _, member := range c.EtcdMembers {
			member.Host.LosePower(0)
		}
		c.LoseConfigStore(0)
		c.requireNoError(c.Restore(replacingRestore, time.Minute))
		if restoredEnd := c.GetState().Journals[journalID].End; restoredEnd <= sealedEnd {
			c.Fail("the restore extends the journal", "its end is %d, expected more than %d", restoredEnd, sealedEnd)
		}
		c.Sleep(3 * time.Second) // The subscriber's cursor reaches the new generation.
		c.workload.isIngestStopped = false
	})
}
