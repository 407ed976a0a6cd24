package coordinator

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/configstore"
	"github.com/phasordb/phasordb/internal/pb"
)

func TestDrainedNodeLosesItsRangesAndThenItsJournal(t *testing.T) {
	runTest(t, func(t taskT, c *testCluster) {
		c.updateState(cluster.BeginDrain(1))
		c.advanceTime(monitorInterval)
		require.Equal(t, rangeCounts{2: 6, 3: 6}, c.countRanges())
		require.True(t, c.store.Snapshot().IsOpen(1))

		c.getNode(1).crash()
		c.advanceTime(settleTime)
		require.Contains(t, c.store.Snapshot().Journals, cluster.JournalID(1), "its slices are still pending")
		for _, r := range c.store.Snapshot().Ranges {
			c.commitStep(cluster.Step{Range: r.Advance(nil, 0)})
		}
		c.advanceTime(monitorInterval)
		require.Contains(t, c.store.Snapshot().Journals, cluster.JournalID(1), "no checkpoint has the replay")
		_, err := c.store.AdvanceCheckpointedRevision(c.t.Context(), c.store.Snapshot().Revision, func(context.Context, *cluster.State) error { return nil })
		require.NoError(t, err)
		c.advanceTime(monitorInterval)
		require.NotContains(t, c.store.Snapshot().Journals, cluster.JournalID(1))
	})
}

func TestDrainWaitsForANodeThatCanTakeTheRanges(t *testing.T) {
	runTest(t, func(t taskT, c *testCluster) {
		for _, journal := range c.store.Snapshot().ListJournals() {
			c.updateState(cluster.BeginDrain(journal.ID))
		}
		c.advanceTime(settleTime)
		require.Empty(t, c.listPendingSlices())
		c.updateState(cluster.CancelDrain(3))
		c.advanceTime(monitorInterval)
		require.Equal(t, rangeCounts{3: 12}, c.countRanges())
	})
}

func TestFollowerDrainsOnlyAfterTheLeaseOfTheLeaderExpires(t *testing.T) {
	runTest(t, func(t taskT, c *testCluster) {
		follower, _ := c.startCoordinator()
		c.advanceTime(settleTime)
		c.stopFirstCoordinator()
		c.updateState(cluster.BeginDrain(1))
		c.advanceTime(2 * time.Second) // This includes a round of the follower's monitor.
		require.False(t, follower.GetController().IsLeader())
		require.Empty(t, c.listPendingSlices())
		c.advanceTime(settleTime)
		require.True(t, follower.GetController().IsLeader())
		require.Equal(t, rangeCounts{2: 6, 3: 6}, c.countRanges())
	})
}

func TestNodesThatJoinTogetherGetTheirRangesInOneMove(t *testing.T) {
	runTest(t, func(t taskT, c *testCluster) {
		for _, id := range []cluster.JournalID{4, 5, 6} {
			c.addNode(id)
			c.advanceTime(joinSettleTime * 3 / 4)
			require.Empty(t, c.listPendingSlices())
		}
		c.advanceTime(settleTime)
		require.Equal(t, rangeCounts{1: 2, 2: 2, 3: 2, 4: 2, 5: 2, 6: 2}, c.countRanges())
		require.Len(t, c.listPendingSlices(), 6)
	})
}

func TestEachBatchWaitsForThePreviousReplays(t *testing.T) {
	runTest(t, func(t taskT, c *testCluster) {
		for id := range cluster.JournalID(3) {
			c.getNode(id + 1).unflushedBytes = minAwaitedBytes
		}
		c.getNode(2).pointsPerSecond = minBusyRate
		c.addNode(4)
		for count := 1; count <= 3; count++ {
			c.advanceTime(2 * time.Second)
			require.Equal(t, count, c.countRanges()[4])
			for _, r := range c.store.Snapshot().Ranges {
				if len(r.Pending) > 0 {
					c.commitStep(cluster.Step{Range: r.Advance(nil, 0)})
				}
			}
		}
		require.Equal(t, []int{0, 1, 0}, []int{c.getNode(1).flushCount, c.getNode(2).flushCount, c.getNode(3).flushCount}, "only a busy source flushes first")
	})
}

func TestSourcesThatAreBehindHandOffTogetherWithoutAFlush(t *testing.T) {
	runTest(t, func(t taskT, c *testCluster) {
		for id := range cluster.JournalID(3) {
			node := c.getNode(id + 1)
			node.unflushedBytes, node.pointsPerSecond, node.backlogPointsPerSecond = minAwaitedBytes, minBusyRate, minBusyRate/2
		}
		c.addNode(4)
		c.advanceTime(2 * time.Second)
		require.Equal(t, rangeCounts{1: 3, 2: 3, 3: 3, 4: 3}, c.countRanges())
		require.Zero(t, c.getNode(1).flushCount+c.getNode(2).flushCount+c.getNode(3).flushCount)
	})
}

func TestSourceThatIsBehindInAFillingJournalFlushesFirst(t *testing.T) {
	status := &pb.NodeStatus{RecentPointsPerSecond: new(1e6), BacklogPointsPerSecond: 1e6, JournalUtilization: 0.6}
	require.True(t, isBehind(status))
	status.JournalUtilization = 0.9
	require.False(t, isBehind(status))
}

func TestBusySourcesMoveInFewBatchesAndThoseThatAreBehindFirst(t *testing.T) {
	plan, statuses := map[cluster.JournalID][]cluster.Move{}, nodeStatuses{}
	for id := range cluster.JournalID(24) {
		plan[id] = nil
		statuses[id] = &pb.NodeStatus{RecentPointsPerSecond: new(minBusyRate + float64(id)), UnflushedJournalBytes: minAwaitedBytes}
	}
	statuses[5].BacklogPointsPerSecond = 1
	sources := sortSources(plan, statuses)
	require.Equal(t, []cluster.JournalID{5, 23, 22}, sources[:3])
	require.Equal(t, 8, computeMaxBatchSize(sources, statuses))
	require.Equal(t, 3, computeMaxBatchSize(sources, nil), "idle sources")
}

func TestRebalancingWaitsForAFewReplaysForALimitedTime(t *testing.T) {
	runTest(t, func(t taskT, c *testCluster) {
		state, b := cluster.NewState(1, stragglerDivisor), &balancer{scheduler: c.scheduler}
		state.Journals[1] = &cluster.Journal{ID: 1}
		for index, r := range state.Ranges {
			state.Ranges[index] = r.Transfer(1, 0)
		}
		require.True(t, b.observeReplays(state))
		for index, expected := range []bool{true, false} {
			state.Ranges[index] = state.Ranges[index].Transfer(1, 9)
			require.False(t, b.observeReplays(state))
			c.advanceTime(maxReplayWait)
			require.Equal(t, expected, b.observeReplays(state), "%d pending ranges", index+1)
		}
	})
}

func TestRebalancingWaitsForJournalSpaceForALimitedTime(t *testing.T) {
	for _, isPermanent := range []bool{false, true} {
		runTest(t, func(t taskT, c *testCluster) {
			c.getNode(1).isJournalNearlyFull = true
			c.addNode(4)
			c.advanceTime(maxShortageDelay / 2)
			require.Empty(t, c.listPendingSlices())
			c.getNode(1).isJournalNearlyFull = isPermanent
			if isPermanent {
				c.advanceTime(maxShortageDelay / 2)
			}
			c.advanceTime(settleTime)
			require.Equal(t, rangeCounts{1: 3, 2: 3, 3: 3, 4: 3}, c.countRanges())
		})
	}
}

func (c *testCluster) listGroupRequests() map[cluster.JournalID]string {
	requests := map[cluster.JournalID]string{}
	for id := range c.store.Snapshot().Journals {
		if group := c.getNode(id).requestedGroup; group != "" {
			requests[id] = group
		}
	}
	return requests
}

func TestOneNodeMovesToANewGroupOnceAllOfItsMembersReport(t *testing.T) {
	runTest(t, func(t taskT, c *testCluster) {
		c.addGroup("b")
		c.getReplica("b", 2).isDown = true
		c.advanceTime(settleTime)
		require.Empty(t, c.listGroupRequests())
		c.getReplica("b", 2).isDown = false
		c.advanceTime(settleTime)
		require.Equal(t, map[cluster.JournalID]string{1: "b"}, c.listGroupRequests())
	})
}

func TestDrainOfAGroupSkipsANodeWithAFixedGroup(t *testing.T) {
	runTest(t, func(t taskT, c *testCluster) {
		c.getNode(1).isGroupFixed = true
		c.updateState(cluster.SetGroupDraining("a", true))
		c.advanceTime(settleTime)
		require.Empty(t, c.listGroupRequests())
		c.addGroup("b")
		c.advanceTime(settleTime)
		require.Equal(t, map[cluster.JournalID]string{2: "b"}, c.listGroupRequests())
	})
}

func TestDrainBeginsAtOnceAndSkipsAnExcludedNode(t *testing.T) {
	runTest(t, func(t taskT, c *testCluster) {
		journal, now := c.store.Snapshot().Journals[2], c.scheduler.Now()
		c.commitStep(cluster.Step{Quarantine: &cluster.Quarantine{Node: journal.Node, Host: journal.GetHost(), Level: 7, Start: now, End: now.Add(time.Minute)}})
		c.updateState(cluster.BeginDrain(1))
		c.advanceTime(drainDelay)
		require.Equal(t, rangeCounts{2: 4, 3: 8}, c.countRanges())
	})
}

func TestFollowerDrainsWhileEtcdRenewsTheLeaseOfAStoppedLeader(t *testing.T) {
	runTest(t, func(t taskT, c *testCluster) {
		c.stopFirstCoordinator()
		c.scheduler.Go(func() {
			c.store.Lead(t.Context(), configstore.ControllerElection, &pb.CandidateRecord{}, func(ctx context.Context) {
				c.scheduler.Sleep(ctx, time.Hour)
			})
		})
		c.advanceTime(settleTime)
		follower, _ := c.startCoordinator()
		c.advanceTime(settleTime)
		c.updateState(cluster.BeginDrain(1))
		c.advanceTime(leaderDrainTimeout + 2*drainDelay)
		require.False(t, follower.GetController().IsLeader())
		require.Equal(t, rangeCounts{2: 6, 3: 6}, c.countRanges())
	})
}
