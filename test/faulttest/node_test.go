//go:build e2e

package faulttest

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/test/bench/fault"
)

func TestKilledNodeIsReplayedAndItsSegmentsAreReclaimed(t *testing.T) {
	s := startScenario(t, makeConfig(noFlushes))
	id := s.getJournal(node0)
	s.waitForSegmentFiles(replica0, id)
	s.killOwner(node0)
	s.waitForService()
	// The survivors' own writes stay unflushed, and must not pin the dead node's segments.
	s.waitUntil(reclaimTimeout, func(context.Context) error {
		if paths := listFiles(s.cluster.Directory, fmt.Sprintf("journal-*/segment-%v-*", id)); len(paths) > 0 {
			return fmt.Errorf("the segments of the killed node remain: %q", paths)
		}
		return nil
	})
	s.finish()
}

func TestPausedNodeIsFencedAndRejoins(t *testing.T) {
	s := startScenario(t, makeConfig(frequentFlushes))
	// The first node resumes right after the takeover, the second after its journal is deleted.
	for _, node := range []string{node0, node1} {
		id := s.getJournal(node)
		s.pause(node)
		s.waitForTakeover(id)
		if s.waitForProgress(); node == node1 {
			s.waitForState(func(state *cluster.State) bool { return state.Journals[id] == nil })
		}
		s.resume(node)
		s.getJournal(node)
	}
	s.finish()
}

func TestAllNodesKilledAtOnceRecover(t *testing.T) {
	s := startScenario(t, makeConfig(frequentFlushes))
	time.Sleep(2 * time.Second)
	s.replayEverything()

	// One node returns alone.
	s.kill(s.cluster.ListNames(localcluster.RoleNode)...)
	s.restart(node0)
	s.waitForService()
	s.finish()
}

func TestWholeClusterKilledAndRestartedLosesNothing(t *testing.T) {
	s := startScenario(t, makeConfig("--flush-interval=3s"))
	for range 2 {
		time.Sleep(2 * time.Second)
		endOutage := s.clients.BeginOutage()
		s.kill(s.cluster.ListNames()...)
		s.restart(s.cluster.ListNames()...)
		endOutage()
		s.waitForService()
	}
	s.finish()
}

func TestTerminatedNodesHandOffAndReceiveRangesWhenTheyJoin(t *testing.T) {
	s := startScenario(t, makeConfig(noFlushes))
	for _, node := range []string{node0, node1} {
		s.require(s.cluster.Terminate(node))
		if !s.hasLogged(node, `"remaining_ranges":0`) {
			t.Errorf("%s exited without a complete handoff", node)
		}
		s.waitForProgress()
	}
	s.restart(node0, node1)
	s.runWithTimeout(s.cluster.WaitUntilReady) // It requires a share of the ranges on each node.
	s.finish()
}

func TestSurvivorAndItsSuccessorDieDuringReplay(t *testing.T) {
	config := makeConfig(noFlushes)
	config.NodeCount = 5
	s := startScenario(t, config)
	s.require(s.flushNodes(t.Context()))
	s.waitForProgress()

	// Without the object store, a survivor reads its slices and cannot complete them.
	endOutage, restoreObjects := s.clients.BeginOutage(), s.hideObjects()
	followed := s.config.Snapshot().Ranges[0]
	const deathCount = 3
	for range deathCount {
		s.killOwner(s.config.Snapshot().Journals[followed.Owner].Node)
		s.waitForProgress()
		followed = s.config.Snapshot().Ranges[0]
	}
	if actual := len(followed.Pending); actual < deathCount {
		t.Fatalf("range 0 has %d pending slices, expected at least %d", actual, deathCount)
	}
	restoreObjects()
	endOutage()

	// The next owner dies after it has committed a part of the pending list.
	state := s.waitForState(func(state *cluster.State) bool { return len(state.Ranges[0].Pending) < len(followed.Pending) })
	s.kill(state.Journals[state.Ranges[0].Owner].Node)
	s.finish()
}

func TestPartitionedNodeIsFencedAndRejoins(t *testing.T) {
	s := startScenario(t, enablePartitions(t, makeConfig(frequentFlushes)))
	for index, dropped := range directions {
		node := localcluster.NodeName(index)
		id := s.getJournal(node)
		heal := s.partition(node, dropped)
		s.waitForTakeover(id)
		s.waitForService()
		heal()
	}
	s.getJournal(node2)
	s.finish()
}

// The node keeps its clients, which receive no answer from its stale buffers.
func TestNodeWithoutItsJournalGroupOrTheConfigStoreIsReplaced(t *testing.T) {
	s := startScenario(t, enablePartitions(t, makeConfig(frequentFlushes)))
	var replicas []string
	for _, replica := range s.cluster.Processes(localcluster.RoleJournal) {
		replicas = append(replicas, replica.Address())
	}
	etcd := s.cluster.EtcdEndpoints()
	for index, addresses := range [][]string{slices.Concat(replicas, etcd), replicas[1:], etcd} {
		node := localcluster.NodeName(index)
		id := s.getJournal(node)
		heal := s.disconnect(node, addresses...)
		if slices.Equal(addresses, etcd) {
			s.kill(localcluster.NodeName(3)) // The node receives ranges of which it cannot learn.
		} else {
			s.waitForTakeover(id)
		}
		s.waitForService()
		heal()
	}
	s.finish()
}

func TestNodeThatStartsDuringAPartitionJoinsAfterIt(t *testing.T) {
	s := startScenario(t, enablePartitions(t, makeConfig(frequentFlushes)))
	s.killOwner(node0)
	heal := s.disconnect(node0, s.cluster.GetProcess(node0).Address())
	s.restart(node0)
	time.Sleep(blockedDuration)
	heal()
	s.getJournal(node0)
	s.finish()
}

// The node never learns of its seal from the config store, so only the replicas can fence it.
func TestReplicasAloneFenceAResumedNode(t *testing.T) {
	s := startScenario(t, enablePartitions(t, makeConfig(noFlushes)))
	id := s.getJournal(node0)
	heal := s.registerFilter(fault.FilterDestinations(s.cluster.GetProcess(node0), s.cluster.EtcdEndpoints(), true))
	s.pause(node0)
	s.waitForTakeover(id)
	s.waitForProgress()
	s.resume(node0)
	time.Sleep(time.Second)
	heal()
	s.finish()
}
