package simulation

import (
	"context"
	"slices"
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

// reportProducer tells the first node of each site the round trip of a producer each second, if the clients are outside all sites.
func (c *Cluster) reportProducer(ctx context.Context, endpoint *network.Endpoint, id uint64) {
	scheduler, sites := endpoint.Process.GetScheduler(), c.Settings.Sites
	for site, roundTrip := range sites.ClientRoundTrips {
		index := slices.IndexFunc(c.Nodes, func(n *Node) bool { return n.Host.GetSite() == site })
		record := func(service *nodeService, ctx context.Context, report *pb.ProducerReport) (*pb.RouteUpdate, error) {
			service.RecordProducer(report, roundTrip)
			return &pb.RouteUpdate{}, ctx.Err()
		}
		if index < 0 {
			continue
		}
		scheduler.Go(func() {
			scheduler.Repeat(ctx, time.Second, func() {
				ctx, cancel := scheduler.WithTimeout(ctx, time.Second)
				defer cancel()
				_, _ = network.Call(ctx, endpoint, c.Nodes[index].Name, record, &pb.ProducerReport{Id: id, BytesPerSecond: 1})
			})
		})
	}
}
