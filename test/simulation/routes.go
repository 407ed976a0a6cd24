package simulation

import (
	"context"
	"time"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/transport"
	"github.com/phasordb/phasordb/internal/producer"
	"github.com/phasordb/phasordb/test/simulation/network"
)

const (
	routeHeartbeatMs    = 500
	routeSilenceTimeout = 2 * routeHeartbeatMs * time.Millisecond
	routeRetryDelay     = 50 * time.Millisecond
)

// watchRoutes starts tasks that watch every node, and pass each newer table to apply.
func (c *Cluster) watchRoutes(ctx context.Context, endpoint *network.Endpoint, apply func(*producer.RouteTable)) {
	scheduler, routes := endpoint.Process.GetScheduler(), producer.NewUnassignedTable(c.Settings.RangeCount)
	applyUpdate := func(update *pb.RouteUpdate) error {
		merged, err := routes.Merge(update)
		if err == nil && merged != routes {
			routes = merged
			apply(routes)
		}
		return err
	}
	for _, source := range c.Nodes {
		call := func(ctx context.Context, request *pb.WatchRoutesRequest, consume func(*pb.RouteUpdate) error) error {
			return network.CallStream(ctx, endpoint, source.Name, (*nodeService).WatchRoutes, request, consume)
		}
		scheduler.Go(func() {
			for scheduler.Sleep(ctx, routeRetryDelay) {
				_ = transport.ReceiveWhileActive(ctx, scheduler, routeSilenceTimeout, call, &pb.WatchRoutesRequest{HeartbeatIntervalMs: routeHeartbeatMs}, applyUpdate)
			}
		})
	}
}
