//go:build e2e

package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/test/simulation/remotestore"
)

// The object store is down. One replica is stopped, and another moves, so the records are only on that one and on the third.
// After a takeover, the config store and the third disk are lost. The restore finds the first replica and the former disk of the second.
func TestScenarioTakeoverAfterTheMoveOfAMinorityAcknowledgesNoResentWrite(t *testing.T) {
	const outage = 6 * time.Second
	settings := MakeDefaultSettings()
	settings.RangeCount, settings.NodeCount = 1, 2 // The successor has no uncommitted record, which its acknowledgements would follow.
	runScript(t, settings, func(c *Cluster) {
		stopped, former, lost := c.Replicas[0], c.Replicas[1], c.Replicas[2]
		c.Sleep(time.Second)
		owner := c.FindOwner(0)
		for _, node := range c.Nodes {
			node.Host.DegradeObjectStore(remotestore.Conditions{FailureProbability: 1}, outage+time.Second)
		}
		c.isRestoring = true
		former.Disable()
		former.Crash(0)
		stopped.Crash(outage)
		moved := former.ReplaceByCopy()
		moved.isDamaged = false // The copy of a stopped replica is complete.
		c.WaitForState("the moved replica serves", func(*cluster.State) bool { return moved.isCompleteMember() })
		c.Sleep(300 * time.Millisecond)
		owner.Crash(outage)
		c.Sleep(2 * time.Second)

		c.LoseConfigStore(0)
		moved.Disable()
		moved.Crash(0)
		moved.isRetired, former.isRetired = true, false
		c.Replicas[slices.Index(c.Replicas, moved)] = former
		lost.Crash(0)
		lost.EmptyDisk()
		former.Enable()
		c.Sleep(outage)
		c.requireNoError(c.Restore(replacingRestore, time.Minute))
		c.isRestoring = false
	})
}
