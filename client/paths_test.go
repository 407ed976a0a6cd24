package client

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/pb/pbconnect"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/platform/transport"
	"github.com/phasordb/phasordb/internal/route"
	"github.com/phasordb/phasordb/series"
)

// tunnelTimeout is shorter than the time after which an idle connection is closed.
const tunnelTimeout = 20 * time.Second

// forwardingFixture has a client that reaches the owner of range 0 through the owner of range 1.
type forwardingFixture struct {
	pbconnect.UnimplementedQueryServiceHandler
	t         *testing.T
	client    *Client
	owners    []*pb.OwnerRoutes
	forwarder transport.Forwarder
	isRefused atomic.Bool
	// isSubscribed receives a value for each subscription, which then stays open.
	isSubscribed chan struct{}
}

func newForwardingFixture(t *testing.T) *forwardingFixture {
	t.Parallel()
	f := &forwardingFixture{t: t, isSubscribed: make(chan struct{}, 1)}
	f.forwarder.IsPermitted = func(string) bool { return true }
	mux := http.NewServeMux()
	mux.Handle(pbconnect.NewRoutingServiceHandler(f, transport.HandlerOptions()))
	mux.Handle(pbconnect.NewSubscriptionServiceHandler(f, transport.HandlerOptions()))
	mux.Handle(pbconnect.NewQueryServiceHandler(f, transport.HandlerOptions()))
	mux.Handle(transport.ForwardPath, &f.forwarder)
	for index := range uint32(2) {
		server := httptest.NewServer(mux)
		t.Cleanup(server.Close)
		address := server.Listener.Addr().String()
		f.owners = append(f.owners, &pb.OwnerRoutes{Address: address, Node: address, Ranges: []uint32{index}, Epochs: []uint64{1}})
	}
	f.isRefused.Store(true)
	var err error
	f.client, err = Connect(t.Context(), "http://"+f.owners[1].Address, Options{DialContext: f.dialConnection})
	require.NoError(t, err)
	t.Cleanup(f.client.Close)
	require.Eventually(t, func() bool {
		f.client.queryPaths.reportLate(f.owners[0].Address)
		return !f.isDirect()
	}, tunnelTimeout, time.Millisecond)
	return f
}

func (f *forwardingFixture) WatchRoutes(ctx context.Context, _ *pb.WatchRoutesRequest, stream *connect.ServerStream[pb.RouteUpdate]) (err error) {
	for ok := true; ok && err == nil; ok = task.System.Sleep(ctx, 10*time.Millisecond) {
		err = stream.Send(&pb.RouteUpdate{ClusterId: 1, RangeCount: 2, Owners: f.owners})
	}
	return err
}

func (f *forwardingFixture) Subscribe(ctx context.Context, _ *pb.SubscribeRequest, _ *connect.ServerStream[pb.SubscribeResponse]) error {
	f.isSubscribed <- struct{}{}
	<-ctx.Done()
	return nil
}

func (*forwardingFixture) Query(context.Context, *pb.QueryRequest) (*pb.QueryResponse, error) {
	return &pb.QueryResponse{}, nil
}

func (f *forwardingFixture) dialConnection(ctx context.Context, network, address string) (net.Conn, error) {
	if address == f.owners[0].Address && f.isRefused.Load() {
		return nil, syscall.ECONNREFUSED
	}
	return new(net.Dialer).DialContext(ctx, network, address)
}

func (f *forwardingFixture) isDirect() bool {
	return f.client.queryPaths.getPath(f.owners[0].Address).endpoint.forwarder == route.Direct
}

func (f *forwardingFixture) restoreDirectPath() {
	f.isRefused.Store(false)
	require.Eventually(f.t, f.isDirect, tunnelTimeout, time.Millisecond)
}

func (f *forwardingFixture) requireNoTunnel() {
	require.Eventually(f.t, func() bool { return f.forwarder.CountTunnels() == 0 }, tunnelTimeout, time.Millisecond, "a tunnel is still open")
}

func TestSubscriptionLeavesItsTunnelWhenTheDirectPathRecovers(t *testing.T) {
	f := newForwardingFixture(t)
	failures := make(chan error, 1)
	go func() {
		failures <- f.client.subscribeToOwner(t.Context(), f.owners[0].Address, &pb.SubscribeRequest{}, nil)
	}()
	<-f.isSubscribed
	f.restoreDirectPath()
	f.requireNoTunnel()
	require.True(t, series.AsError(<-failures).Retryable())
}

func TestQueryThatIsSentAfterItsPathChangedLeavesNoIdleTunnel(t *testing.T) {
	f := newForwardingFixture(t)
	call := routedCall{client: f.client, ranges: []uint32{0}}
	call.send = func(_ context.Context, service pbconnect.QueryServiceClient, _ []int) error {
		sendQuery := func() {
			_, err := service.Query(t.Context(), &pb.QueryRequest{})
			require.NoError(t, err)
			require.Positive(t, f.forwarder.CountTunnels())
		}
		sendQuery()
		f.restoreDirectPath()
		f.requireNoTunnel()
		sendQuery()
		return nil
	}
	require.NoError(t, call.attempt(t.Context(), f.client.routes.getTable(), []int{0}))
	f.requireNoTunnel()
}
