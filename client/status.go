package client

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/pb/pbconnect"
	"github.com/phasordb/phasordb/internal/platform/retry"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/platform/transport"
	"github.com/phasordb/phasordb/series"
)

const (
	statusTimeout = 5 * time.Second
	// statusHedgeDelay exceeds the time for which a node waits for unreachable servers.
	statusHedgeDelay = 700 * time.Millisecond
	// currentStatusTimeout bounds the search after a stale status. All are stale while the config store is down.
	currentStatusTimeout = time.Second
)

// Status returns the state of the cluster, as the first node that answers observes it.
// If that status is stale, it asks a few other nodes for one that is not.
func (c *Client) Status(ctx context.Context) (*series.ClusterStatus, error) {
	if c.isClosed() {
		return nil, newClosedError()
	}
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	var addresses []string
	for _, owner := range c.Owners() {
		if !slices.Contains(c.routes.seeds, owner.Address) {
			addresses = append(addresses, owner.Address)
		}
	}
	rand.Shuffle(len(addresses), func(i, j int) { addresses[i], addresses[j] = addresses[j], addresses[i] })
	addresses = slices.Concat(c.routes.seeds, addresses)

	var mutex sync.Mutex
	var staleStatuses []*series.ClusterStatus
	hedge := retry.Hedge[*series.ClusterStatus]{
		Scheduler: task.System, MaxAttempts: len(addresses), GetDelay: func(int) time.Duration { return statusHedgeDelay },
	}
	current, err := hedge.Run(ctx, func(ctx context.Context, index int) (*series.ClusterStatus, error) {
		status, err := c.getStatusFrom(ctx, addresses[index])
		if err != nil || !status.Stale {
			return status, err
		}
		mutex.Lock()
		defer mutex.Unlock()
		staleStatuses = append(staleStatuses, status)
		time.AfterFunc(currentStatusTimeout, cancel)
		return nil, series.Errorf(series.CodeUnavailable, "the status of %s is stale", addresses[index])
	})
	if err == nil {
		return current, nil
	}
	if len(staleStatuses) > 0 {
		compareRevisions := func(a, b *series.ClusterStatus) int { return cmp.Compare(a.Revision, b.Revision) }
		return slices.MaxFunc(staleStatuses, compareRevisions), nil
	}
	return nil, series.AsError(err).WithPrefix("none of %d nodes returned the status; last failure", len(addresses))
}

func (c *Client) getStatusFrom(ctx context.Context, address string) (*series.ClusterStatus, error) {
	response, err := transport.NewClient(c.dialer, address, pbconnect.NewStatusServiceClient).GetClusterStatus(ctx, &pb.GetClusterStatusRequest{})
	if err != nil {
		return nil, transport.FromRPCError(err)
	}
	status := new(series.ClusterStatus)
	if err := json.Unmarshal(response.Json, status); err != nil {
		return nil, series.Errorf(series.CodeUnavailable, "decode the status of %s: %w", address, err)
	}
	status.Healthy = len(status.ListServerProblems()) == 0 // During a rolling upgrade, some nodes omit the field.
	return status, nil
}
