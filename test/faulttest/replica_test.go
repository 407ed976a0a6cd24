//go:build e2e

package faulttest

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/series"
)

// blockedDuration is longer than the time in which a restarted replica declares a writer failed.
const blockedDuration = 3 * time.Second

// Nothing is flushed, so the final replay reads only what the replicas copied from each other.
func TestReplicasAreReplacedOneAfterAnother(t *testing.T) {
	s := startScenario(t, makeConfig(noFlushes))
	random := makeRandom(t, 0)
	s.waitForSegmentFiles(replica0, s.getJournal(node0))
	for _, diskFault := range diskFaults {
		for _, name := range s.cluster.ListNames(localcluster.RoleJournal) {
			t.Logf("%s with %s disk caught up in %v", name, diskFault, s.replaceReplica(name, diskFault, random))
		}
	}
	s.replayEverything()
	s.finish()
}

func TestReplayBypassesBitFlipsOnRunningReplicas(t *testing.T) {
	s := startScenario(t, makeConfig(noFlushes))
	for _, node := range s.cluster.ListNames(localcluster.RoleNode) {
		for _, replica := range s.cluster.ListNames(localcluster.RoleJournal) {
			s.waitForSegmentFiles(replica, s.getJournal(node))
		}
	}
	flipBit := makeBitFlipper(makeRandom(t, 0))
	for _, name := range []string{replica0, replica1} {
		s.damageFiles(name, func(content []byte) []byte {
			for range 64 {
				flipBit(content)
			}
			return content
		}, "segment-*")
	}
	s.replayEverything()
	s.finish()
}

func TestTakeoverCompletesWithAFailedMinority(t *testing.T) {
	t.Parallel()
	for _, groupSize := range []int{3, 5} {
		t.Run(fmt.Sprintf("groups of %d", groupSize), func(t *testing.T) {
			config := makeConfig("--flush-interval=3s")
			config.JournalGroupSize, config.JournalGroupCount = groupSize, 2
			s := startScenario(t, config)
			for index, fault := range []struct{ apply, undo func(...string) }{{s.kill, s.restart}, {s.pause, s.resume}} {
				var minority []string
				for group := range config.JournalGroupCount {
					for member := range groupSize / 2 {
						minority = append(minority, localcluster.JournalName(group, index+member))
					}
				}
				fault.apply(minority...)
				s.waitForProgress()
				s.killOwner(localcluster.NodeName(index))
				s.waitForService()
				fault.undo(minority...)
				for _, name := range minority {
					s.waitForCatchUp(name)
				}
			}
			s.finish()
		})
	}
}

func TestSlowReplicaIsPartOfTheMajority(t *testing.T) {
	s := startScenario(t, makeConfig("--flush-interval=3s"))
	undo := s.throttle(replica0, 200*time.Millisecond)
	s.killOwner(node0)
	s.waitForService()
	s.kill(replica1)
	s.killOwner(node1)
	s.waitForService()
	undo()
	s.restart(replica1)
	s.finish()
}

func TestTakeoverCompletesWithAPartitionedReplica(t *testing.T) {
	s := startScenario(t, enablePartitions(t, makeConfig("--flush-interval=3s")))
	for index, dropped := range directions {
		name := localcluster.JournalName(0, index)
		heal := s.partition(name, dropped)
		s.waitForProgress()
		s.killOwner(localcluster.NodeName(index))
		s.waitForService()
		heal()
		s.waitForCatchUp(name)
	}
	s.finish()
}

func TestNothingIsAcknowledgedWithoutAMajority(t *testing.T) {
	t.Parallel()
	for _, groupSize := range []int{3, 5} {
		t.Run(fmt.Sprintf("group of %d", groupSize), func(t *testing.T) {
			config := makeConfig(frequentFlushes)
			config.JournalGroupSize = groupSize
			s := startScenario(t, config)
			majority := s.cluster.ListNames(localcluster.RoleJournal)[:cluster.Majority(groupSize)]
			for index, fault := range []struct{ apply, undo func(...string) }{{s.pause, s.resume}, {s.kill, s.restart}} {
				endOutage := s.clients.BeginOutage()
				fault.apply(majority...)
				s.waitForProblem("journal_majority_unreachable")
				s.kill(localcluster.NodeName(index))
				s.requireNoProgress(selectAll)
				fault.undo(majority...)
				endOutage()
				s.waitForService()
			}
			s.finish()
		})
	}
}

// Replicas 1 and 2 are a majority, and neither has the last acknowledged writes.
func TestSealWaitsForTheOnlyReplicaThatRemembers(t *testing.T) {
	s := startScenario(t, makeConfig(noFlushes))
	restore, journal := s.copyDisk(replica1), s.getJournal(node0)
	s.kill(replica2)
	s.waitForProgress()

	endOutage := s.clients.BeginOutage()
	s.pause(replica0)
	s.kill(replica1)
	s.kill(node0)
	isAffected := s.selectOwnedBy(journal)
	restore()
	s.restart(replica1, replica2)
	s.waitForProblem("seal_blocked")
	s.requireNoProgress(isAffected)
	s.resume(replica0)
	endOutage()
	s.finish()
}

// As above, but replica 1 returns at the address of replica 0, so all three addresses answer.
func TestSealCountsAReplicaOnceAtAReusedAddress(t *testing.T) {
	s := startScenario(t, makeConfig(noFlushes))
	restore, journal := s.copyDisk(replica1), s.getJournal(node0)
	s.kill(replica2)
	s.waitForProgress()

	endOutage := s.clients.BeginOutage()
	s.kill(replica0, replica1)
	s.kill(node0)
	isAffected := s.selectOwnedBy(journal)
	restore()
	state := s.config.Snapshot()
	s.registerAddress(state.ListMembers(state.ListAvailableGroups()[0])[0], s.cluster.GetProcess(replica1).Address())
	s.restart(replica1, replica2)
	s.waitForProblem("seal_blocked")
	s.requireNoProgress(isAffected)
	s.restart(replica0)
	endOutage()
	s.finish()
}

func TestAttestUnblocksASeal(t *testing.T) {
	s := startScenario(t, makeConfig(noFlushes))
	journal := s.getJournal(node0)
	endOutage := s.clients.BeginOutage()
	s.kill(replica1, replica2)
	s.kill(node0)
	isAffected := s.selectOwnedBy(journal)
	s.restart(replica1)
	s.waitForProblem("seal_blocked")
	s.requireNoProgress(isAffected)
	_, err := s.runCommand("attest", s.cluster.GetProcess(replica1).Address())
	s.require(err)
	endOutage()
	s.finish() // Replica 2 stays down.
}

func TestLossOfAMajorityOfDisksWaitsForTheOperator(t *testing.T) {
	s := startScenario(t, makeConfig(noFlushes))
	journal := s.getJournal(node0)
	s.kill(replica2) // Replica 0 is now in every majority.
	s.waitForProgress()
	s.waitForCatchUp(replica0)

	endOutage := s.clients.BeginOutage()
	s.applyAtOnce(s.cluster.Wipe, []string{replica1, replica2})
	s.kill(node0)
	isAffected := s.selectOwnedBy(journal)
	s.restart(replica1, replica2)
	s.waitForProblem("possible_data_loss")
	s.requireNoProgress(isAffected)
	var stream series.Stream
	for index := 0; stream.Name == "" || !isAffected(stream); index++ {
		stream = series.Named(fmt.Sprint("affected/", index))
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	if points, err := s.connection.Raw(ctx, stream.ID, series.AllTime); err == nil {
		t.Errorf("a read of an unsealed range returned %v, expected an error", points)
	}
	for _, name := range []string{replica1, replica2} {
		_, err := s.runCommand("attest", s.cluster.GetProcess(name).Address())
		s.require(err)
	}
	endOutage()
	s.finish()
}
