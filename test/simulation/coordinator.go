package simulation

import (
	"cmp"
	"context"
	"fmt"

	"github.com/phasordb/phasordb/internal/control/configstore"
	"github.com/phasordb/phasordb/internal/control/configstore/etcd"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/server/coordinator"
	"github.com/phasordb/phasordb/test/simulation/memetcd"
	"github.com/phasordb/phasordb/test/simulation/network"
)

const minEtcdMemberCount = 3

// addCoordinators makes each etcd member a process of its own, so that it can also fail alone, as an external one does.
func (c *Cluster) addCoordinators() {
	var etcdAddresses []string
	for index := range max(c.Settings.CoordinatorCount, minEtcdMemberCount) {
		etcdAddresses = append(etcdAddresses, fmt.Sprint("etcd", index))
	}
	c.Etcd = memetcd.NewCluster(c.loop, etcdAddresses)
	c.Etcd.SkipRevisions(c.Settings.SkippedRevisionCount)
	if c.Settings.IsUnfinalized {
		c.createUnfinalizedCluster()
	}
	for index, address := range etcdAddresses {
		host := c.addHost(fmt.Sprint("coordinator", index))
		host.setSite(c.Settings.Sites.getMemberSite(index))
		member := host.addServer(address, func(ctx context.Context, endpoint *network.Endpoint) {
			c.Etcd.StartMember(index, endpoint)
			endpoint.Process.Select(task.Channels{ctx.Done()})
		})
		c.EtcdMembers = append(c.EtcdMembers, member)
		if index < c.Settings.CoordinatorCount {
			c.Coordinators = append(c.Coordinators, host.addServer(host.Name, c.runCoordinator))
		}
	}
}

func (c *Cluster) runCoordinator(ctx context.Context, endpoint *network.Endpoint) {
	dependencies := coordinator.Dependencies{
		Scheduler:       endpoint.Process.GetScheduler(),
		Network:         endpoint,
		OpenConfigStore: func() (*configstore.Store, error) { return c.openConfigStore(endpoint), nil },
	}
	err := coordinator.New(dependencies, coordinator.Config{RangeCount: c.Settings.RangeCount}).Run(ctx)
	if ctx.Err() == nil {
		c.Fail(checkNoError, "%s exits: %v", endpoint.Process.Name, err)
	}
}

func (c *Cluster) openConfigStore(endpoint *network.Endpoint) *configstore.Store {
	connect := c.Etcd.NewConnector(endpoint)
	store, err := configstore.Open(endpoint.Process.GetScheduler(), func() ([]etcd.Member, error) {
		members, err := connect()
		for index, member := range members {
			members[index] = countingMember{member, c, endpoint.Process.Name}
		}
		return members, err
	})
	c.requireNoError(err)
	return store
}

type countingMember struct {
	etcd.Member
	cluster     *Cluster
	processName string
}

func (m countingMember) Commit(ctx context.Context, transaction etcd.Transaction) (*etcd.TransactionResponse, error) {
	response, err := m.Member.Commit(ctx, transaction)
	if err != nil {
		m.cluster.count("config store requests with unknown outcome")
	}
	return response, err
}

// runWithConfigStore stops role when the config store is replaced, as package server does. It returns
// the error of role, unless that is due to ctx, to a rollback, to a restore, or to the empty cluster that precedes one.
func (c *Cluster) runWithConfigStore(
	ctx context.Context, endpoint *network.Endpoint, role func(context.Context, *configstore.Store) error,
) error {
	store := c.openConfigStore(endpoint)
	endpoint.GetClusterID = store.ClusterID
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	endpoint.Process.Go(func() {
		endpoint.Process.Select(task.Channels{store.Replaced()})
		stop(configstore.ErrReplaced)
	})
	err := role(ctx, store)
	c.Log("%s exits: %v", endpoint.Process.Name, cmp.Or(context.Cause(ctx), err))
	if ctx.Err() != nil || store.ClusterID() != c.GetState().ClusterID || c.isRefusalOfRollback(store, err) {
		return nil
	}
	return err
}
