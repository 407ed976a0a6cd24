//go:build e2e

package simulation

import (
	"testing"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/test/simulation/remotestore"
)

// moveReplicaWithoutCheckpoint loses the config store while only the moved replica's own checkpoint has its address.
func moveReplicaWithoutCheckpoint(c *Cluster) *Replica {
	const outage = 2 * time.Second
	for _, node := range c.Nodes {
		node.Crash(outage)
	}
	for _, peer := range c.Replicas[1:] {
		peer.Host.HideConfigStore(outage)
	}
	original := c.Replicas[0]
	original.Crash(outage)
	moved := original.ReplaceByCopy()
	moved.isDamaged = false // The copy of a stopped replica is complete.
	c.WaitForState("the moved replica serves", func(*cluster.State) bool { return !moved.isJoining })
	for _, member := range c.EtcdMembers {
		member.Host.LosePower(0) // The watch events behind the partitions are lost too.
	}
	c.LoseConfigStore(0)
	c.Sleep(outage)
	return moved
}

func TestScenarioRestoreIncludesAReplicaThatNoCheckpointNamesOnlyByItsAddress(t *testing.T) {
	for name, passesAddress := range map[string]bool{"with the address": true, "without the address": false} {
		t.Run(name, func(t *testing.T) {
			runScript(t, MakeDefaultSettings(), func(c *Cluster) {
				moved := moveReplicaWithoutCheckpoint(c)
				config := replacingRestore
				if passesAddress {
					config.ReplicaAddresses = []string{moved.Name}
				}
				c.requireNoError(c.Restore(config, time.Minute))
				if isIncluded := moved.isRegisteredIn(c.GetState()); isIncluded != passesAddress {
					c.Fail("a restore includes the disks that it can find", "isIncluded=%v", isIncluded)
				}
			})
		})
	}
}

func TestScenarioRestoreRefusesASilentReplacementThatOnlyTheConfigStoreNames(t *testing.T) {
	runScript(t, MakeDefaultSettings(), func(c *Cluster) {
		const downtime = time.Second
		// No other server runs during the replacement, so none saves a checkpoint that names it.
		for _, node := range c.Nodes {
			node.Crash(downtime)
		}
		for _, member := range c.Replicas {
			member.Crash(downtime)
		}
		replacement := c.Replicas[0].Replace()
		c.WaitForState("the replacement is registered", replacement.isRegisteredIn)
		replacement.Crash(replacingRestore.ReplicaTimeout + downtime)
		requireRefusedRestore(c, replacement.Name+`" did not answer`)
	})
}

// makeGroupMoveScript moves every replica during an outage of the object store, so that no checkpoint has the new addresses.
func makeGroupMoveScript(restartsNodes bool) func(*Cluster) {
	return func(c *Cluster) {
		const outage = 4 * time.Second
		c.WaitUntilServing()
		c.Sleep(time.Second)
		for _, node := range c.Nodes {
			node.Host.DegradeObjectStore(remotestore.Conditions{FailureProbability: 1}, outage+time.Second)
			if restartsNodes {
				node.Crash(200 * time.Millisecond)
			}
		}
		c.isRestoring = true
		c.restoreAfterMove(outage)
		c.isRestoring = false
		if c.counts[countGroupMoves] == 0 {
			c.Fail("the group moves", "a replica was incomplete")
		}
	}
}

func TestScenarioRestoreAfterTheMoveOfAWholeGroupKeepsEveryWrite(t *testing.T) {
	for name, restartsNodes := range map[string]bool{"running nodes": false, "starting nodes": true} {
		t.Run(name, func(t *testing.T) { runScript(t, MakeDefaultSettings(), makeGroupMoveScript(restartsNodes)) })
	}
}

// The records that the owner has sent since the move are only on the new disks. Its successor finds their marks.
func TestScenarioTakeoverAfterTheMoveOfAWholeGroupAcknowledgesNoResentWrite(t *testing.T) {
	runScript(t, MakeDefaultSettings(), func(c *Cluster) {
		owner := c.FindOwner(c.workload.streams[0].rangeIndex)
		c.operator.Process.AfterFunc(2*time.Second, func() { owner.Crash(time.Second) })
		makeGroupMoveScript(false)(c)
	})
}

func TestScenarioRestoreCountsADiskWhoseRebuildEndedAfterTheLastCheckpoint(t *testing.T) {
	runScript(t, MakeDefaultSettings(), func(c *Cluster) {
		rebuilt, lost := c.Replicas[0], c.Replicas[1]
		rebuilt.Crash(0)
		rebuilt.EmptyDisk()
		c.WaitForState("the rebuild begins", func(state *cluster.State) bool { return state.Replicas[rebuilt.ID].Rebuilding })
		c.WaitForState("the rebuild ends", func(state *cluster.State) bool { return !state.Replicas[rebuilt.ID].Rebuilding })
		c.stopReplicas(maxRestartDelay)
		lost.EmptyDisk()
		c.LoseConfigStore(0)
		c.requireNoError(c.Restore(replacingRestore, time.Minute))
	})
}
