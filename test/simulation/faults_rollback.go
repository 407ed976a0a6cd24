package simulation

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/cluster/lineage"
	"github.com/phasordb/phasordb/internal/control/checkpoint"
	"github.com/phasordb/phasordb/internal/control/configstore"
	"github.com/phasordb/phasordb/internal/control/storeset"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/test/simulation/network"
)

const (
	// rollbackTimeout exceeds the interval between the checkpoints of a replica.
	rollbackTimeout      = 6 * time.Second
	rollbackPollInterval = 100 * time.Millisecond
	countRollbacks       = "etcd rollbacks"
	countLostObjects     = "deleted objects of rolled-back flushes"
)

func formatRollbackCount(version cluster.FormatVersion) string {
	return fmt.Sprintf("%s at format version %d", countRollbacks, version)
}

// restoreAfterRollback returns etcd to its present state once every replica has saved a later one.
// The servers start on that state, one of them perhaps with an empty disk, before the operator restores.
func (c *Cluster) restoreAfterRollback() {
	earlier := c.GetState()
	if !c.waitUntilRefused(earlier) {
		return
	}
	if c.loop.DrawChance(0.5) {
		c.damageDisk((*Replica).EmptyDisk)
	}
	c.rollBackConfigStore(earlier)
	c.Sleep(c.loop.DrawDuration(0, 3*time.Second))
	c.restoreUntilSuccessful()
}

func (c *Cluster) waitUntilRefused(earlier *cluster.State) (isRefused bool) {
	for deadline := c.Now() + rollbackTimeout; !c.isRefusedByAllReplicas(earlier); c.Sleep(rollbackPollInterval) {
		if c.Now() > deadline {
			return false
		}
	}
	return true
}

// loseFlushesWithoutCheckpoint rolls etcd back past flushes that no checkpoint in the object store has. It then does what a garbage
// collector does that misses the rollback: if the chain accepts its state, it deletes the objects of those flushes.
func (c *Cluster) loseFlushesWithoutCheckpoint() (isRolledBack bool) {
	if c.checker.readChainHead() == nil || !c.GetState().Permits(cluster.FormatVersion5) {
		return false
	}
	c.setRefusedPrefix(checkpoint.Prefix)
	earlier, earlierObjects := c.GetState(), c.Bucket.ListObjects("")
	c.Sleep(min(2*c.Settings.Node.FlushInterval, rollbackTimeout))
	isRolledBack = c.waitUntilRefused(earlier)
	var lostNames []string
	for _, root := range c.GetState().ListRoots() {
		for _, name := range tree.ListRootObjects(root) {
			if name != "" && !slices.ContainsFunc(earlierObjects, func(info objectstore.ObjectInfo) bool { return info.Name == name }) {
				lostNames = append(lostNames, name)
			}
		}
	}
	if isRolledBack {
		c.rollBackConfigStore(earlier)
	}
	if c.setRefusedPrefix(""); !isRolledBack {
		return false
	}
	collect := func(ctx context.Context, endpoint *network.Endpoint) error {
		store := c.openConfigStore(endpoint)
		if err := store.Load(ctx); err != nil {
			return err
		}
		state, err := store.ReadMarkedState(ctx)
		if err != nil || !slices.EqualFunc(state.ListRoots(), earlier.ListRoots(), bytes.Equal) {
			return err
		}
		objects := storeset.New(endpoint.Process.GetScheduler(), store, "", c.connectStores(c.OperatorHost, endpoint, c.Bucket)...)
		if err := objects.SelectFirst(ctx, nil); err != nil {
			return err
		}
		if err := objects.SaveCheckpoint(ctx, state); err != nil {
			return err
		}
		c.counts[countLostObjects] += len(lostNames)
		return objects.GetCollectorView().Delete(ctx, lostNames)
	}
	_ = c.runCommand("collect", commandTimeout, collect) // Other faults can prevent it.
	return true
}

// setRefusedPrefix sets remotestore.Bucket.RefusedPrefix in every object store.
func (c *Cluster) setRefusedPrefix(prefix string) {
	c.Bucket.RefusedPrefix = prefix
	for _, store := range c.SiteStores {
		store.RefusedPrefix = prefix
	}
}

// isRefusedByAllReplicas reports whether the checkpoint of each replica contradicts state at any revision.
func (c *Cluster) isRefusedByAllReplicas(state *cluster.State) bool {
	advanced := *state
	advanced.Revision = c.GetState().Revision
	return !slices.ContainsFunc(c.Replicas, func(r *Replica) bool {
		saved, err := r.readCheckpoint()
		return err != nil || lineage.CheckDescent(&advanced, saved) == nil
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
