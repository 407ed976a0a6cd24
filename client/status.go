package client

import (
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/pb/pbconnect"
	"github.com/phasordb/phasordb/internal/transport"
	"github.com/phasordb/phasordb/series"
)

const (
	statusTimeout = 5 * time.Second
	// statusHedgeDelay exceeds the time for which a node waits for unreachable servers.
	statusHedgeDelay = 700 * time.Millisecond
)

// Status returns the state of the cluster, as the first node that answers observes it.
func (c *Client) Status(ctx context.Context) (*series.ClusterStatus, error) {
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

	type outcome struct {
		status *series.ClusterStatus
		err    error
	}
	outcomes := make(chan outcome, len(addresses))
	var last outcome
	for startedCount, failedCount := 0, 0; failedCount < len(addresses); {
		if startedCount < len(addresses) {
			go func(address string) {
				status, err := c.getStatusFrom(ctx, address)
				outcomes <- outcome{status, err}
			}(addresses[startedCount])
			startedCount++
		}
		select {
		case last = <-outcomes:
			if failedCount++; last.err == nil {
				return last.status, nil
			}
		case <-time.After(statusHedgeDelay):
		}
	}
	failure := series.AsError(last.err)
	return nil, series.Errorf(failure.Code, "none of %d nodes returned the status; last failure: %s", len(addresses), failure.Message)
}

func (c *Client) getStatusFrom(ctx context.Context, address string) (*series.ClusterStatus, error) {
	response, err := transport.NewClient(c.dialer, address, pbconnect.NewStatusServiceClient).GetClusterStatus(ctx, &pb.GetClusterStatusRequest{})
	if err != nil {
		return nil, transport.FromRPCError(err)
	}
	status := new(series.ClusterStatus)
	return status, json.Unmarshal(response.Json, status)
}
