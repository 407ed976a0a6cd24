package probe

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/pb/pbconnect"
	"github.com/phasordb/phasordb/internal/platform/transport"
	"github.com/phasordb/phasordb/series"
)

const routeTimeout = 5 * time.Second

// ReadRoute returns the layout column of stream, with the epoch at which the
// node at address owns it according to that node.
func ReadRoute(ctx context.Context, dialer *transport.Dialer, address string, stream series.Stream) (column *pb.Column, err error) {
	service := transport.NewClient(dialer, address, pbconnect.NewRoutingServiceClient)
	err = transport.ReceiveStream(ctx, routeTimeout, service.WatchRoutes, &pb.WatchRoutesRequest{}, func(update *pb.RouteUpdate) error {
		rangeIndex := series.RangeOf(stream.ID, int(update.RangeCount))
		for _, routes := range update.Owners {
			if position := slices.Index(routes.Ranges, rangeIndex); position >= 0 && routes.Address == address {
				column = &pb.Column{Stream: pb.NewStream(stream), Range: rangeIndex, Epoch: routes.Epochs[position]}
			}
		}
		return transport.ErrStopStream
	})
	if err == nil && column == nil {
		err = fmt.Errorf("%s does not own stream %q", address, stream.Name)
	}
	return column, err
}

// Connect opens a write stream for a new producer, and waits for the handshake response.
func Connect(ctx context.Context, dialer *transport.Dialer, address string) (*transport.Conn, error) {
	conn, err := dialer.DialFramed(ctx, address, transport.WritePath)
	if err != nil {
		return nil, err
	}
	conn.Send(&pb.WriteHello{Producer: rand.Uint64(), Generation: 1, NumbersMutations: true})
	if err := awaitDurable(conn, 0); err != nil {
		conn.Close()
		return nil, err
	}
	return conn, nil
}
