package simulation

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/restore"
	"github.com/phasordb/phasordb/internal/control/storeidentity"
	"github.com/phasordb/phasordb/internal/control/storeset"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/test/simulation/network"
)

// commandTimeout bounds a command of the operator, other than a restore.
const commandTimeout = 3 * time.Second

var errInterrupted = errors.New("the command was killed")

// startOperation runs operation beside the script. The faults have not ended until it returns.
func (c *Cluster) startOperation(operation func()) {
	c.runningOperationCount++
	c.operator.Process.Go(func() {
		operation()
		c.runningOperationCount--
	})
}

// runCommand runs a process on the operator's host, and kills it after timeout.
func (c *Cluster) runCommand(name string, timeout time.Duration, run func(context.Context, *network.Endpoint) error) error {
	endpoint := c.operator.Host.NewEndpoint(c.loop.NewProcess(name))
	defer endpoint.Close()
	result, hasExited := errInterrupted, task.NewSignal()
	endpoint.Process.Go(func() {
		result = run(context.Background(), endpoint)
		hasExited.Notify()
		c.operator.Process.Wake()
	})
	ctx, cancel := c.operator.Process.WithTimeout(context.Background(), timeout)
	defer cancel()
	c.operator.Process.GetScheduler().Wait(ctx, hasExited)
	c.Log("the command %q ends: %v", name, result)
	return result
}

// UpdateState commits a decision, as an administrative command does.
func (c *Cluster) UpdateState(decide cluster.Decision) error {
	return c.runCommand("update", commandTimeout, func(ctx context.Context, endpoint *network.Endpoint) error {
		store := c.openConfigStore(endpoint)
		if err := store.Load(ctx); err != nil {
			return err
		}
		_, err := store.Update(ctx, decide)
		return err
	})
}

// SetRetention asks a node to change the retention, which must be too long to expire a point of the run.
func (c *Cluster) SetRetention(receiver *Node, retention time.Duration) error {
	err := c.runCommand("retention", commandTimeout, func(ctx context.Context, endpoint *network.Endpoint) error {
		_, err := endpoint.Node(receiver.Name).SetRetention(ctx, &pb.SetRetentionRequest{Retention: int64(retention)})
		return err
	})
	if index := slices.Index(c.checker.retentions, retention); err == nil && index > 0 {
		c.checker.retentions = c.checker.retentions[index:]
	}
	return err
}

// LoseConfigStore kills the coordinators and the etcd members. They start with empty disks after downtime.
func (c *Cluster) LoseConfigStore(downtime time.Duration) {
	c.Log("the config store is lost")
	for _, r := range c.Replicas {
		if r.isRegisteredIn(c.GetState()) {
			r.isUnrecorded = !slices.ContainsFunc(c.listOtherCheckpoints(r), r.isRegisteredIn)
		}
	}
	for _, server := range slices.Concat(c.Coordinators, c.EtcdMembers) {
		server.Crash(downtime)
	}
	// The same flags give etcd the same cluster ID.
	c.Etcd.LoseAllDisks(choose(c.random, 1, c.random.Uint64()))
}

// Restore runs one restore command, and kills it after timeout.
func (c *Cluster) Restore(config restore.Config, timeout time.Duration) error {
	if config.AcceptsDataLoss {
		c.checker.retentions = append(c.checker.retentions, 0)
	}
	return c.runCommand("restore", timeout, func(ctx context.Context, endpoint *network.Endpoint) error {
		scheduler := endpoint.Process.GetScheduler()
		store, err := storeset.SelectNewest(ctx, scheduler, c.connectStores(c.OperatorHost, endpoint, c.OperatorBucket))
		if err != nil {
			return err
		}
		objects, config := store.Objects, config
		config.StoreLocationDigest = store.LocationDigest
		result, err := restore.Run(ctx, restore.Dependencies{
			Scheduler: scheduler, Network: endpoint, ConfigStore: c.openConfigStore(endpoint), Objects: objects,
			NewPresenceCheck: func() storeidentity.PresenceCheck { return presenceCheck{scheduler, objects} },
		}, config)
		if err != nil {
			return err
		}
		for _, r := range c.Replicas {
			r.isUnrecorded = r.isUnrecorded && !r.isRegisteredIn(result.State)
		}
		if len(result.Risks) > 0 {
			c.count("restores with an accepted risk")
			c.isCollectionSuspended = true
		}
		return nil
	})
}
