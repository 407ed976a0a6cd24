package faulttest

import (
	"cmp"
	"context"
	"os"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/localcluster"
)

func TestTakeoverCompletesWhenTheLeaderFailsWithTheNode(t *testing.T) {
	s := startScenario(t, makeConfig(frequentFlushes))
	for index, fault := range []struct{ apply, undo func(...string) }{{s.kill, s.restart}, {s.pause, s.resume}} {
		leader := s.findLeader()
		fault.apply(leader)
		s.killOwner(localcluster.NodeName(index))
		s.waitForService()
		fault.undo(leader)
	}
	s.finish()
}

func TestTakeoverCompletesWithAPartitionedLeader(t *testing.T) {
	s := startScenario(t, enablePartitions(t, makeConfig(frequentFlushes)))
	for index, dropped := range directions {
		heal := s.partition(s.findLeader(), dropped)
		s.killOwner(localcluster.NodeName(index))
		s.waitForService()
		heal()
	}
	s.finish()
}

func TestTakeoverContinuesAfterAllCoordinatorsDieDuringIt(t *testing.T) {
	s := startScenario(t, makeConfig(frequentFlushes))
	coordinators := s.listNames(localcluster.RoleCoordinator)
	for index, stage := range []cluster.JournalState{cluster.Sealing, cluster.Sealed} {
		node := localcluster.NodeName(index)
		id := s.getJournal(node)
		s.pause(node)
		s.waitForState(func(state *cluster.State) bool { return state.Journals[id] == nil || state.Journals[id].State >= stage })
		s.kill(coordinators...)
		s.resume(node)
		s.restart(coordinators...)
		s.waitForTakeover(id)
		s.waitForService()
	}
	s.finish()
}

// $PHASORDB_TEST_OUTAGE sets the duration.
func TestServiceContinuesWithoutTheConfigStore(t *testing.T) {
	duration, err := time.ParseDuration(cmp.Or(os.Getenv("PHASORDB_TEST_OUTAGE"), "5s"))
	if err != nil {
		t.Fatalf("parse PHASORDB_TEST_OUTAGE: %v", err)
	}
	s := startScenario(t, makeConfig(frequentFlushes))
	coordinators := s.listNames(localcluster.RoleCoordinator)
	s.kill(coordinators...)
	s.kill(replica0)
	s.restart(replica0) // It waits for the config store.
	time.Sleep(duration)
	s.waitForService()

	endOutage := s.clients.BeginOutage()
	s.kill(node0)
	time.Sleep(time.Second)
	s.restart(coordinators...)
	endOutage()
	s.finish()
}

func TestServersListAgainAfterACompactedWatch(t *testing.T) {
	s := startScenario(t, makeConfig(frequentFlushes))
	id := s.getJournal(node0)
	s.pause(node0, replica0)
	// The restart ends the paused processes' watches, which would otherwise buffer the events.
	coordinators := s.listNames(localcluster.RoleCoordinator)
	s.kill(coordinators...)
	s.restart(coordinators...)
	state := s.waitForState(func(state *cluster.State) bool { return state.Journals[id] == nil })
	s.waitUntil(recoveryTimeout, func(ctx context.Context) error {
		_, err := s.connectToEtcd().Compact(ctx, state.Revision, clientv3.WithCompactPhysical())
		return err
	})
	s.resume(node0, replica0)
	// The node must see its new ranges, and the replica the releases that free its segments.
	s.getJournal(node0)
	s.finish()
}
