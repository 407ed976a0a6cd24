package node

import (
	"context"
	"time"

	"connectrpc.com/connect"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/configstore"
	"github.com/phasordb/phasordb/internal/pb"
)

const routeHeartbeatInterval = 100 * time.Millisecond

// routingService implements pbconnect.RoutingServiceHandler.
type routingService struct{ config *configstore.Store }

func (s routingService) WatchRoutes(ctx context.Context, _ *pb.WatchRoutesRequest, stream *connect.ServerStream[pb.RouteUpdate]) error {
	heartbeat := time.NewTicker(routeHeartbeatInterval)
	defer heartbeat.Stop()
	var sent *cluster.State
	for isDue := true; ; {
		state, superseded := s.config.Watch()
		if update := diffRoutes(sent, state); isDue || len(update.Owners) > 0 {
			if err := stream.Send(update); err != nil {
				return err
			}
		}
		sent = state
		select {
		case <-superseded:
			isDue = false
		case <-heartbeat.C:
			isDue = true
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// diffRoutes returns the routes of state that differ from those of previous, which may be nil.
func diffRoutes(previous, state *cluster.State) *pb.RouteUpdate {
	update := &pb.RouteUpdate{ClusterId: state.ClusterID, RangeCount: uint32(len(state.Ranges))}
	if previous == state {
		return update
	}
	owners := map[cluster.JournalID]*pb.OwnerRoutes{}
	for _, r := range state.ListChangedRanges(previous) {
		if r.Owner == 0 || (previous != nil && previous.Ranges[r.Index].Epoch == r.Epoch) {
			continue
		}
		routes := owners[r.Owner]
		if routes == nil {
			routes = &pb.OwnerRoutes{Address: state.Journals[r.Owner].Address, Node: state.Journals[r.Owner].Node}
			owners[r.Owner], update.Owners = routes, append(update.Owners, routes)
		}
		routes.Ranges, routes.Epochs = append(routes.Ranges, r.Index), append(routes.Epochs, r.Epoch)
	}
	return update
}
