package client

import (
	"context"
	"net/http"
	"runtime"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/pb/pbconnect"
	"github.com/phasordb/phasordb/internal/platform/transport"
)

// reportReceiver is the only node of a site.
type reportReceiver struct {
	siteNodes []*pb.OwnerRoutes
	reports   chan *pb.ProducerReport
	roundTrip time.Duration
}

func (r *reportReceiver) WatchRoutes(ctx context.Context, request *pb.WatchRoutesRequest, stream *connect.ServerStream[pb.RouteUpdate]) error {
	if request.Producer != nil {
		r.roundTrip = transport.GetClientRoundTrip(ctx)
		r.reports <- request.Producer
	}
	err := stream.Send(&pb.RouteUpdate{RangeCount: 1, SiteNodes: r.siteNodes})
	<-ctx.Done()
	return err
}

func TestEachSiteReceivesTheSameProducerReport(t *testing.T) {
	siteNodes := []*pb.OwnerRoutes{{Location: "north/rack/host"}, {Location: "south/rack/host"}}
	var receivers []*reportReceiver
	var serves []func()
	for _, node := range siteNodes {
		listener, err := transport.ListenTCP(t.Context(), "127.0.0.1:0")
		require.NoError(t, err)
		receiver, mux := &reportReceiver{siteNodes: siteNodes, reports: make(chan *pb.ProducerReport, 1)}, http.NewServeMux()
		mux.Handle(pbconnect.NewRoutingServiceHandler(receiver, transport.HandlerOptions()))
		node.Address, receivers = listener.Addr().String(), append(receivers, receiver)
		serves = append(serves, func() { _ = transport.Serve(t.Context(), listener, mux) })
	}
	for _, serve := range serves {
		go serve()
	}
	c, err := Connect(t.Context(), "http://"+siteNodes[0].Address, Options{})
	require.NoError(t, err)
	defer c.Close()
	c.routes.writtenBytes.Add(1000)

	north, south := <-receivers[0].reports, <-receivers[1].reports
	require.Positive(t, north.BytesPerSecond)
	require.Equal(t, []any{north.Id, north.BytesPerSecond}, []any{south.Id, south.BytesPerSecond})
	require.Equal(t, runtime.GOOS == "linux", receivers[0].roundTrip > 0)
}
