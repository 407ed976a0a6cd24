package simulation

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/phasordb/phasordb/internal/control/checkpoint"
	"github.com/phasordb/phasordb/internal/control/restore"
	"github.com/phasordb/phasordb/test/simulation/remotestore"
)

const (
	restoreReplicaTimeout = 5 * time.Second
	restoreRetryDelay     = 200 * time.Millisecond
	countGroupMoves       = "moves of all replicas"
)

// acceptableRefusal matches the refusal of a restore that has no other problem than lost groups and diverged states.
var acceptableRefusal = regexp.MustCompile(`nothing was restored:\n(  a majority of journal group .*\n|  the states of .*\n)+correct that`)

var restoreFaults = []fault{
	makeRestoreFault("restore of lost coordinators", func(c *Cluster) {
		c.LoseConfigStore(c.drawDowntime())
		c.restoreUntilSuccessful()
	}),
	makeRestoreFault("restore that replaces a running cluster", (*Cluster).restoreUntilSuccessful),
	makeRestoreFault("restore with a paused node", func(c *Cluster) {
		c.pauseNodeWithItsClient(c.loop.DrawDuration(time.Second, 6*time.Second))
		c.loseConfigStoreAtRandom()
		c.restoreUntilSuccessful()
	}),
	makeRestoreFault("restore just after a seal", (*Cluster).restoreAfterSeal),
	makeRestoreFault("restore with a silent replica", (*Cluster).restoreWithSilentReplica),
	makeRestoreFault("interrupted restore", (*Cluster).interruptRestore),
	makeRestoreFault("restore after a rollback of etcd", (*Cluster).restoreAfterRollback),
	makeRestoreFault("restore after a rollback of flushes without a checkpoint", func(c *Cluster) {
		if c.loseFlushesWithoutCheckpoint() {
			c.restoreUntilSuccessful()
		}
	}),
	makeRestoreFault("outage of the checkpoints", func(c *Cluster) {
		bucket := c.Bucket
		bucket.RefusedPrefix = checkpoint.Prefix
		c.Sleep(c.drawDowntime())
		bucket.RefusedPrefix = ""
	}),
	makeRestoreFault("restore after a move of the replicas", func(c *Cluster) { c.restoreAfterMove(c.loop.DrawDuration(0, 2*time.Second)) }),
	makeFault("retention change", func(c *Cluster) {
		c.startOperation(func() { _ = c.SetRetention(c.drawNode(), 24*time.Hour+c.Now()) })
	}),
}

// makeRestoreFault runs one restore at a time, and none that would need --accept-data-loss for a damaged checkpoint.
func makeRestoreFault(name string, operation func(*Cluster)) fault {
	return fault{name, func(c *Cluster) bool {
		hasFlippedBits := slices.ContainsFunc(c.Replicas, func(r *Replica) bool { return r.hasFlippedBits })
		if c.isRestoring || hasFlippedBits || !c.GetState().IsUsed() {
			return false
		}
		c.isRestoring = true
		c.startOperation(func() {
			operation(c)
			c.isRestoring = false
		})
		return true
	}}
}

// restoreUntilSuccessful follows the runbook: after a failure, it names the replicas and runs the command again.
func (c *Cluster) restoreUntilSuccessful() {
	config := restore.Config{MayReplace: true, ReplicaTimeout: restoreReplicaTimeout}
	for {
		err := c.Restore(config, progressTimeout)
		if err == nil {
			return
		}
		c.count("failed restores")
		isAcceptable := acceptableRefusal.MatchString(err.Error()) && !strings.Contains(err.Error(), "lost its disks")
		config.AcceptsDataLoss = c.Now() > c.healedAt && !c.isInjectingFaults && isAcceptable
		if strings.Contains(err.Error(), "have diverged") && !c.checker.isRolledBack() {
			c.Fail(checkNoError, "etcd was not rolled back, but %v", err)
		}
		if strings.Contains(err.Error(), "stop the other replicas") && c.checker.isRolledBack() {
			c.stopReplicas(restoreReplicaTimeout / 2)
		}
		c.stopRetiredReplicas(err)
		c.Sleep(restoreRetryDelay)
		config.ReplicaAddresses = nil
		for _, r := range c.Replicas {
			config.ReplicaAddresses = append(config.ReplicaAddresses, r.Name)
		}
	}
}

// stopRetiredReplicas switches off each machine that has a replacement, if refusal names its records of an earlier generation.
func (c *Cluster) stopRetiredReplicas(refusal error) {
	for _, address := range slices.Sorted(maps.Keys(c.replicasByAddress)) {
		if r := c.replicasByAddress[address]; r.isRetired && strings.Contains(refusal.Error(), fmt.Sprintf("at %q has records of generation", address)) {
			r.Disable()
			r.Crash(0)
		}
	}
}

func (c *Cluster) loseConfigStoreAtRandom() {
	if c.loop.DrawChance(0.7) {
		c.LoseConfigStore(c.loop.DrawDuration(0, 100*time.Millisecond))
	}
}

// pauseNodeWithItsClient lets a node continue on its old state after pause, with a client that knows no other routes.
func (c *Cluster) pauseNodeWithItsClient(pause time.Duration) {
	stale := cmp.Or(c.FindOwner(c.drawRange().Index), c.drawNode())
	stale.Pause(pause)
	stale.Host.HideConfigStore(pause + time.Second)
	staleClient := c.ClientHosts[len(c.ClientHosts)-1]
	for _, other := range c.Nodes {
		if other.Host != stale.Host {
			other.Host.BlockLink(staleClient, pause+time.Second)
		}
	}
}

// restoreAfterSeal loses the config store before a checkpoint has the end of a journal.
// One replica misses the seal, and so has records past that end.
func (c *Cluster) restoreAfterSeal() {
	r := c.drawRange()
	if owner := c.FindOwner(r.Index); owner != nil {
		const duration = 2 * time.Second
		owner.Host.HideConfigStore(duration)
		unawareMember := c.random.IntN(c.Settings.GroupSize)
		for _, member := range c.Replicas {
			if member.ID.Member == unawareMember {
				member.Host.HideConfigStore(duration)
			} else {
				owner.Host.BlockLink(member.Host, duration)
			}
		}
		deadline := c.Now() + duration
		for c.GetState().Ranges[r.Index].Owner == r.Owner && c.Now() < deadline {
			c.waitForChange(deadline - c.Now())
		}
		c.Sleep(c.loop.DrawDuration(0, 60*time.Millisecond))
	}
	for _, member := range c.EtcdMembers {
		member.Host.LosePower(0) // What the partitions hold back is lost too.
	}
	c.LoseConfigStore(0)
	c.restoreUntilSuccessful()
}

// restoreAfterMove starts a copy of every stopped replica at a new address, and loses the config store after delay.
// The former machines then start too.
func (c *Cluster) restoreAfterMove(delay time.Duration) {
	isIncomplete := func(r *Replica) bool {
		return r.isDamaged || r.isJoining || !r.IsRunning() || c.hasLateMachine(r.ID) || r.isNewDisk()
	}
	if slices.ContainsFunc(c.Replicas, isIncomplete) {
		return
	}
	c.count(countGroupMoves)
	originals := slices.Clone(c.Replicas)
	for _, original := range originals {
		original.Disable()
		original.Crash(0)
		original.ReplaceByCopy().isDamaged = false // The copy of a stopped replica is complete.
	}
	c.Sleep(delay)
	c.LoseConfigStore(0)
	for _, original := range originals {
		c.loop.Schedule(0, original.Enable)
	}
	c.restoreUntilSuccessful()
}

// restoreWithSilentReplica gives up after a refusal, which must leave the cluster as it was.
func (c *Cluster) restoreWithSilentReplica() {
	c.startOperation(func() {
		c.Sleep(c.loop.DrawDuration(0, 100*time.Millisecond))
		c.drawReplica().Host.BlockLink(c.OperatorHost, 3*time.Second)
	})
	err := c.Restore(restore.Config{MayReplace: true, ReplicaTimeout: time.Second}, progressTimeout)
	mayBeHalfDone := errors.Is(err, remotestore.ErrUnavailable) || errors.Is(err, errInterrupted)
	if mayBeHalfDone {
		c.restoreUntilSuccessful()
	} else if err != nil {
		c.count("refused restores")
	}
}

// interruptRestore kills the command at any time up to its usual duration.
func (c *Cluster) interruptRestore() {
	c.loseConfigStoreAtRandom()
	for _, maxRunTime := range []time.Duration{time.Second, 100 * time.Millisecond, 100 * time.Millisecond} {
		config := restore.Config{MayReplace: true, ReplicaTimeout: restoreReplicaTimeout}
		err := c.Restore(config, c.loop.DrawDuration(0, maxRunTime))
		if err == nil {
			return
		}
		c.count("interrupted restores")
		c.Sleep(c.loop.DrawDuration(0, time.Second))
	}
	c.restoreUntilSuccessful()
}
