package simulation

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/configstore"
)

const (
	// rollbackTimeout exceeds the interval between the checkpoints of a replica.
	rollbackTimeout      = 6 * time.Second
	rollbackPollInterval = 100 * time.Millisecond
	countRollbacks       = "etcd rollbacks"
)

func formatRollbackCount(version cluster.FormatVersion) string {
	return fmt.Sprintf("%s at format version %d", countRollbacks, version)
}

// restoreAfterRollback returns etcd to its present state once every replica has saved a later one.
// The servers start on that state, one of them perhaps with an empty disk, before the operator restores.
func (c *Cluster) restoreAfterRollback() {
	earlier := c.GetState()
	deadline := c.Now() + rollbackTimeout
	for !c.isRefusedByAllReplicas(earlier) {
		if c.Now() > deadline {
			return
		}
		c.Sleep(rollbackPollInterval)
	}
	if c.loop.DrawChance(0.5) {
		c.damageDisk((*Replica).EmptyDisk)
	}
	c.rollBackConfigStore(earlier)
	c.Sleep(c.loop.DrawDuration(0, 3*time.Second))
	c.restoreUntilSuccessful()
}

// isRefusedByAllReplicas reports whether the checkpoint of each replica contradicts state at any revision.
func (c *Cluster) isRefusedByAllReplicas(state *cluster.State) bool {
	advanced := *state
	advanced.Revision = c.GetState().Revision
	return !slices.ContainsFunc(c.Replicas, func(r *Replica) bool {
		saved, err := r.readCheckpoint()
		return err != nil || advanced.CheckSucceeds(saved) == nil
	})
}

// rollBackConfigStore kills every server, and gives etcd the keys of earlier at a higher revision than it ever had.
func (c *Cluster) rollBackConfigStore(earlier *cluster.State) {
	c.Log("etcd returns to revision %d", earlier.Revision)
	c.count(countRollbacks)
	c.count(formatRollbackCount(earlier.FormatVersion))
	servers := slices.Concat(c.Coordinators, c.EtcdMembers)
	for _, node := range c.Nodes {
		servers = append(servers, node.Server)
	}
	for _, server := range servers {
		server.Crash(c.loop.DrawDuration(0, maxRestartDelay))
	}
	c.stopReplicas(c.loop.DrawDuration(0, maxRestartDelay))
	c.checker.rollbackTarget = earlier
	c.Etcd.RollBack(earlier.Revision)
	c.Etcd.SkipRevisions(int(c.GetState().Revision))
	c.checker.rolledBackGenerations = append(c.checker.rolledBackGenerations, earlier.Generation)
}

// checkRolledBackState takes a later state of the rolled-back history. A flush needs a majority of replicas that accepts it.
// A transaction that was sent before the rollback (precedesRollback) had that majority, and its node has been killed.
func (k *checker) checkRolledBackState(state *cluster.State, precedesRollback bool) {
	if precedesRollback {
		k.cluster.Log("revision %d is a transaction that was sent before the rollback", state.Revision)
		k.rollbackTarget = state
	}
	if !slices.EqualFunc(state.ListRoots(), k.rollbackTarget.ListRoots(), bytes.Equal) {
		k.cluster.Fail("no node serves a rolled-back state", "revision %d has a new root", state.Revision)
	}
}

func (c *Cluster) stopReplicas(downtime time.Duration) {
	for _, address := range slices.Sorted(maps.Keys(c.replicasByAddress)) {
		c.replicasByAddress[address].Crash(downtime)
	}
}

// isRolledBack is true from a rollback of etcd until the restore.
func (k *checker) isRolledBack() bool {
	return slices.Contains(k.rolledBackGenerations, k.state.Generation)
}

// isRefusalOfRollback reports whether err refuses the state of store, which has loaded a generation that had a rollback.
func (c *Cluster) isRefusalOfRollback(store *configstore.Store, err error) bool {
	isRefusal := strings.Contains(fmt.Sprint(err), "went backward") || errors.Is(err, cluster.ErrSuperseded)
	return isRefusal && store.ClusterID() != 0 && slices.Contains(c.checker.rolledBackGenerations, store.Snapshot().Generation)
}
