//go:build e2e

package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/test/expectedfailure"
	"github.com/phasordb/phasordb/test/simulation/remotestore"
)

func moveAllReplicas(c *Cluster) {
	for _, original := range slices.Clone(c.Replicas) {
		original.Disable()
		original.Crash(0)
		original.ReplaceByCopy().isDamaged = false // The copy of a stopped replica is complete.
	}
	c.Sleep(2 * time.Second)
}

// requireTakeoverInAnOutage fails the object store, calls beforeCrash, and crashes an owner.
func requireTakeoverInAnOutage(c *Cluster, beforeCrash func(*Cluster)) {
	const takeoverTimeout, outage = 30 * time.Second, 35 * time.Second
	owner := c.FindOwner(c.workload.streams[0].rangeIndex)
	for _, node := range c.Nodes {
		node.Host.DegradeObjectStore(remotestore.Conditions{FailureProbability: 1}, outage)
	}
	beforeCrash(c)
	crashTime := c.Now()
	owner.Crash(outage)
	c.requireWithin(takeoverTimeout, "a takeover needs no object store", func() string {
		return c.describeStalledStream(func(s *stream) bool { return s.acknowledgedAt <= crashTime+time.Second })
	})
}

func TestScenarioTakeoverNeedsNoObjectStoreOnceTheAddressesAreRecorded(t *testing.T) {
	runScript(t, MakeDefaultSettings(), func(c *Cluster) {
		moveAllReplicas(c)
		c.WaitForState("the addresses are recorded", func(state *cluster.State) bool {
			return !slices.ContainsFunc(state.ListReplicas(), func(replica *cluster.Replica) bool { return replica.HasNewAddress })
		})
		requireTakeoverInAnOutage(c, func(*Cluster) {})
	})
}

func TestKnownIssueGroupThatMovesInAnOutageWaitsForTheObjectStore(t *testing.T) {
	t.Parallel()
	violation := findScriptViolation(MakeDefaultSettings(), func(c *Cluster) { requireTakeoverInAnOutage(c, moveAllReplicas) })
	expectedfailure.RequireFailure(t, violation, "a takeover needs no object store")
}
