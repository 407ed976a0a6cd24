package coordinator

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/protocol"
)

// requireTakeover requires that the nodes 2 and 3 have each inherited two ranges of journal 1, once and up to end.
func (c *testCluster) requireTakeover(end uint64) {
	c.t.Helper()
	require.Equal(c.t, rangeCounts{2: 6, 3: 6}, c.countRanges())
	require.Equal(c.t, end, c.store.Snapshot().Journals[1].End)
	require.Equal(c.t, slices.Repeat([]cluster.Slice{{Journal: 1, Epoch: 1, End: end}}, 4), c.listPendingSlices())
}

// requireNoTakeover requires that journal 1 has the expected state, and that no range has moved.
func (c *testCluster) requireNoTakeover(expected cluster.JournalState) {
	c.t.Helper()
	require.Equal(c.t, expected, c.store.Snapshot().Journals[1].State)
	require.Empty(c.t, c.listPendingSlices())
}

func TestFailedNodeIsSealedAndReassignedAtTheNextReport(t *testing.T) {
	runTest(t, func(t taskT, c *testCluster) {
		c.getReplica("a", 0).lastSequence = 7
		c.getReplica("a", 1).lastSequence = 5
		c.getReplica("a", 2).isDown = true
		c.getNode(1).crash()
		c.advanceTime(protocol.HeartbeatInterval)
		c.requireTakeover(7)
		require.EqualValues(t, 7, c.getReplica("a", 1).lastSequence)
	})
}

func TestTakeoverOfFailedNodesIsOneRevision(t *testing.T) {
	runTest(t, func(t taskT, c *testCluster) {
		// If most ranges lost their owner, the plan would wait for returning nodes.
		c.addNode(4)
		c.addNode(5)
		c.advanceTime(settleTime)
		c.getNode(1).crash()
		c.getNode(2).crash()
		state, err := c.store.WaitUntil(t.Context(), func(state *cluster.State) bool { return len(state.ListOpenJournals()) < 5 })
		require.NoError(t, err)
		require.False(t, state.OwnsRanges(1) || state.OwnsRanges(2))
		require.Len(t, state.Quarantines, 2)
		require.Equal(t, state.Journals[1].Revision, state.Journals[2].Revision)
	})
}

func TestSlowSealIsMarkedLaterIfOthersRun(t *testing.T) {
	for crashedCount, expected := range map[cluster.JournalID]cluster.JournalState{1: cluster.Sealing, 2: cluster.Sealed} {
		runTest(t, func(t taskT, c *testCluster) {
			for member := range testGroupSize {
				c.getReplica("a", member).sealLatency = directSealTimeout + sharedSealTime/2
			}
			for id := range crashedCount {
				c.getNode(id + 1).crash()
			}
			state, err := c.store.WaitUntil(t.Context(), func(state *cluster.State) bool { return !state.IsOpen(1) })
			require.NoError(t, err)
			require.Equal(t, expected, state.Journals[1].State, "crashedCount=%d", crashedCount)
		})
	}
}

func TestEndIsDecidedAgainIfAReplicaRestartsDuringADirectSeal(t *testing.T) {
	runTest(t, func(_ taskT, c *testCluster) {
		restarting := c.getReplica("a", 0)
		c.getReplica("a", 2).isDown = true
		restarting.afterSeal = func() {
			restarting.afterSeal = nil
			c.updateState(cluster.AnnounceStart(cluster.ReplicaID{Group: "a"}, 0, c.store.Snapshot()))
			restarting.lastSequence = 1 // It has forgotten the seal, and acknowledges a record.
		}
		c.getNode(1).crash()
		c.advanceTime(settleTime)
		c.requireTakeover(1)
	})
}

func TestMinorityOfReplicasGetsNoNodeSealed(t *testing.T) {
	runTest(t, func(_ taskT, c *testCluster) {
		c.getReplica("a", 1).isDown = true
		c.getReplica("a", 2).isDown = true
		c.getNode(1).omitsHeartbeats = true
		c.advanceTime(settleTime)
		c.requireNoTakeover(cluster.Open)
	})
}

func TestBlockedSealMovesNoRangeUntilTheThirdReplicaReturns(t *testing.T) {
	for name, impairReplica := range map[string]func(*fakeReplica){
		"second replica abstains":         func(r *fakeReplica) { r.abstains = true },
		"second replica refuses the tail": func(r *fakeReplica) { r.refusesTail = true },
	} {
		t.Run(name, func(t *testing.T) {
			runTest(t, func(_ taskT, c *testCluster) {
				c.getReplica("a", 0).lastSequence = 3
				impairReplica(c.getReplica("a", 1))
				third := c.getReplica("a", 2)
				third.lastSequence = 9
				third.isDown = true
				c.getNode(1).crash()
				c.advanceTime(settleTime)
				c.requireNoTakeover(cluster.Sealing)

				c.getReplica("a", 1).sealLatency = time.Millisecond // The third replica is in the quorum.
				third.isDown = false
				c.advanceTime(2 * sealRetryDelay)
				c.requireTakeover(9)
			})
		})
	}
}

func TestNodeThatOnlyItsReplicasReachIsSealed(t *testing.T) {
	runTest(t, func(_ taskT, c *testCluster) {
		c.getNode(1).refusesRequests = true
		c.advanceTime(2 * time.Second)
		c.requireNoTakeover(cluster.Open)
		c.advanceTime(2 * time.Second)
		c.requireTakeover(0)
	})
}

func TestCoordinatorThatReachesNoNodeSealsNone(t *testing.T) {
	runTest(t, func(t taskT, c *testCluster) {
		for id := range c.store.Snapshot().Journals {
			c.getNode(id).refusesRequests = true
		}
		c.advanceTime(settleTime)
		require.Len(t, c.store.Snapshot().ListOpenJournals(), 3)
	})
}

func TestNodeThatFailsAtTheSameTimeInheritsNoRange(t *testing.T) {
	runTest(t, func(t taskT, c *testCluster) {
		c.getNode(1).crash()
		c.getNode(2).crash()
		c.advanceTime(settleTime)
		require.Equal(t, rangeCounts{3: 12}, c.countRanges())
		require.Len(t, c.listPendingSlices(), 8)
	})
}

func TestFirstNodeAfterAMassFailureAtFirstInheritsOnlyItsShare(t *testing.T) {
	runTest(t, func(t taskT, c *testCluster) {
		for id := range c.store.Snapshot().Journals {
			c.getNode(id).crash()
		}
		c.advanceTime(settleTime)
		c.addNode(4)
		c.advanceTime(time.Second / 2)
		require.Equal(t, 3, c.countRanges()[4])
		c.advanceTime(time.Second)
		require.Equal(t, rangeCounts{4: 12}, c.countRanges())
	})
}

func TestNewCoordinatorContinuesATakeoverFromEachStage(t *testing.T) {
	for stage, decisions := range map[cluster.JournalState][]cluster.Decision{
		cluster.Sealing: {cluster.BeginSeal(1)},
		cluster.Sealed:  {cluster.BeginSeal(1), cluster.DecideEnd(1, 0)},
	} {
		t.Run(stage.String(), func(t *testing.T) {
			runTest(t, func(_ taskT, c *testCluster) {
				c.stopFirstCoordinator()
				c.advanceTime(0)
				for _, decide := range decisions {
					c.updateState(decide)
				}
				c.requireNoTakeover(stage)
				c.startCoordinator()
				c.advanceTime(reassignRetryDelay)
				c.requireTakeover(0)
			})
		})
	}
}

func TestSlowerCoordinatorKeepsTheEndThatAnotherDecided(t *testing.T) {
	runTest(t, func(t taskT, c *testCluster) {
		// The first coordinator gets late replies with the end 5.
		for member := range 2 {
			c.getReplica("a", member).lastSequence = 5
			c.getReplica("a", member).sealLatency = time.Second
		}
		third := c.getReplica("a", 2)
		third.lastSequence = 6
		third.isDown = true
		c.getNode(1).crash()
		c.advanceTime(protocol.HeartbeatInterval + directSealTimeout)
		c.requireNoTakeover(cluster.Sealing)

		c.getReplica("a", 1).sealLatency = 0
		third.isDown = false
		second, _ := c.startCoordinator()
		c.advanceTime(reassignRetryDelay)
		require.False(t, second.GetController().IsLeader())
		c.requireTakeover(6)
		c.advanceTime(settleTime)
		c.requireTakeover(6)
	})
}

func TestCompetingCoordinatorsMoveEachRangeOnce(t *testing.T) {
	runTest(t, func(_ taskT, c *testCluster) {
		c.startCoordinator()
		c.startCoordinator()
		c.advanceTime(settleTime)
		c.getNode(1).crash()
		c.advanceTime(settleTime)
		c.requireTakeover(0)
	})
}

func TestCoordinatorWaitsDuringARestoreAndThenControlsTheNewGeneration(t *testing.T) {
	runTest(t, func(t taskT, c *testCluster) {
		coordinator, _ := c.startCoordinator()
		c.advanceTime(settleTime)
		restored := c.store.Snapshot().Clone()
		restored.Generation++
		restored.Journals[1] = &cluster.Journal{ID: 1, Group: "a", State: cluster.Sealing}
		store, err := c.store.Redial()
		require.NoError(t, err)
		defer store.Close()
		restore, err := store.BeginRestore(t.Context(), func(*cluster.State) error { return nil })
		require.NoError(t, err)
		c.advanceTime(settleTime)
		require.Nil(t, coordinator.GetController())

		require.NoError(t, restore.Finish(t.Context(), restored))
		c.advanceTime(time.Second)
		actual := coordinator.GetController().GetConfigStore().Snapshot()
		require.Equal(t, restored.Generation, actual.Generation)
		require.Equal(t, cluster.Sealed, actual.Journals[1].State)
	})
}
