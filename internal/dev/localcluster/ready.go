package localcluster

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/configstore"
	"github.com/phasordb/phasordb/internal/control/configstore/etcdclient"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/pb/pbconnect"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/platform/transport"
)

const (
	// stablePeriod is the time for which no range may have moved.
	stablePeriod  = 500 * time.Millisecond
	statusTimeout = 2 * time.Second
)

// WaitUntilReady returns when every range is served and has no pending slice,
// every running coordinator votes, every running node serves a share of the
// ranges, and no range has moved for stablePeriod. The share is half of an equal
// one, or one range once placement has measured rates to follow. It
// fails if a process exits by itself, unless the cluster has started and
// restarts processes.
func (c *Cluster) WaitUntilReady(ctx context.Context) error {
	tlsConfig := c.credentials.Identity.NewMutualConfig()
	store, err := c.openConfigStore()
	if err != nil {
		return err
	}
	defer store.Close()
	dialer := transport.NewDialer(tlsConfig, "")
	defer dialer.Close()

	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		for !c.isRestarting() && task.System.Sleep(ctx, pollInterval) {
			if err := c.CheckExits(); err != nil {
				cancel(err)
			}
		}
	}()
	if err := store.Load(ctx); err != nil {
		return fmt.Errorf("wait for the coordinators (%v): %w", err, context.Cause(ctx)) //nolint:errorlint // The cause is the error.
	}

	var epochSum uint64
	var readinessErr error
	for stableSince := time.Now(); time.Since(stableSince) < stablePeriod || readinessErr != nil; {
		if !task.System.Sleep(ctx, pollInterval) {
			return fmt.Errorf("wait until the cluster is ready (%v): %w", readinessErr, context.Cause(ctx)) //nolint:errorlint // The cause is the error.
		}
		state, previousSum := store.Snapshot(), epochSum
		epochSum = 0
		for _, record := range state.Ranges {
			epochSum += record.Epoch
		}
		if readinessErr = c.checkReady(ctx, dialer, state); readinessErr != nil || epochSum != previousSum {
			stableSince = time.Now()
		}
	}
	return nil
}

func (c *Cluster) openConfigStore() (*configstore.Store, error) {
	return configstore.Open(task.System, etcdclient.NewConnector(c.EtcdEndpoints(), c.credentials.Identity.NewMutualConfig()))
}

// waitForObjectStores returns once the store of each site is synchronized, or after storeJoinTimeout, because the cluster works without that.
func (c *Cluster) waitForObjectStores(ctx context.Context) error {
	const storeJoinTimeout = 15 * time.Second
	storeCount := len(strings.Fields(c.config.getObjectStoreURL(c.Sites())))
	if storeCount == 1 {
		return nil
	}
	store, err := c.openConfigStore()
	if err != nil {
		return err
	}
	defer store.Close()
	waitContext, cancel := context.WithTimeout(ctx, storeJoinTimeout)
	defer cancel()
	if store.Load(waitContext) == nil {
		_, _ = store.WaitUntil(waitContext, func(state *cluster.State) bool {
			isBehind := func(store cluster.Store) bool { return !store.IsSelfSufficient() }
			return len(state.Stores.Stores) == storeCount && !slices.ContainsFunc(state.Stores.Stores, isBehind)

		})
	}
	return ctx.Err()
}

func (c *Cluster) isRestarting() bool {
	c.publishMutex.Lock()
	defer c.publishMutex.Unlock()
	return c.isPublished && (c.config.Restart || c.isRestoring.Load())
}

// checkReady also asks the nodes, because the config store shows the previous
// incarnations as open until their failure is detected.
func (c *Cluster) checkReady(ctx context.Context, dialer *transport.Dialer, state *cluster.State) error {
	if !state.IsReady() {
		return fmt.Errorf("at revision %d, a range has no open owner or has a pending slice", state.Revision)
	}
	// The checks below ignore a process that is waiting for its restart.
	if err := c.CheckExits(); err != nil && c.isRestoring.Load() {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	for _, coordinator := range c.Processes(RoleCoordinator) {
		if coordinator.PID == 0 {
			continue
		}
		if err := dialer.CheckHealth(ctx, coordinator.Address()); err != nil {
			return fmt.Errorf("%s is not yet a voter of the config store: %w", coordinator.Name, err)
		}
	}
	nodes, servedCount := c.Processes(RoleNode), 0
	rangeCounts, minimum := map[string]int{}, len(state.Ranges)/len(nodes)/2
	for _, node := range nodes {
		if node.PID == 0 {
			continue
		}
		status, err := transport.NewClient(dialer, node.Address(), pbconnect.NewNodeServiceClient).GetNodeStatus(ctx, &pb.GetNodeStatusRequest{})
		if err != nil {
			return fmt.Errorf("get status of %s: %w", node.Name, err)
		}
		if slices.ContainsFunc(status.PointsPerSecond, func(rate float32) bool { return rate > 0 }) {
			minimum = min(minimum, 1)
		}
		if isOverloaded := status.Role == pb.PlacementRole_PLACEMENT_ROLE_GROUP_OVERLOADED; isOverloaded {
			servedCount += len(status.Ranges)
		} else if status.Role != pb.PlacementRole_PLACEMENT_ROLE_STANDBY {
			rangeCounts[node.Name] = len(status.Ranges)
		}
	}
	for name, count := range rangeCounts {
		if count < minimum {
			return fmt.Errorf("%s serves %d ranges, expected at least %d", name, count, minimum)
		}
		servedCount += count
	}
	if servedCount != len(state.Ranges) {
		return fmt.Errorf("the nodes serve %d ranges, expected %d", servedCount, len(state.Ranges))
	}
	return nil
}
