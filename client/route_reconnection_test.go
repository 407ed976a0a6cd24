package client

import (
	"context"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/pb/pbconnect"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/platform/transport"
)

// lateRouteSource is a node in memory whose heartbeats are heartbeatInterval apart.
type lateRouteSource struct {
	heartbeatInterval time.Duration
	conns             chan net.Conn
	// While isUnreachable is set, a dial waits for its timeout.
	isUnreachable atomic.Bool
	// While isPaused is set, a dial succeeds, and gets no response.
	isPaused  atomic.Bool
	dialCount atomic.Int64
}

func (s *lateRouteSource) Accept() (net.Conn, error) {
	if conn, isOpen := <-s.conns; isOpen {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (s *lateRouteSource) Close() error {
	close(s.conns)
	return nil
}

func (s *lateRouteSource) Addr() net.Addr { return &net.TCPAddr{} }

func (s *lateRouteSource) dialPipe(ctx context.Context, _, _ string) (net.Conn, error) {
	s.dialCount.Add(1)
	if s.isUnreachable.Load() {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	clientEnd, serverEnd := net.Pipe()
	if !s.isPaused.Load() {
		s.conns <- serverEnd
	}
	return clientEnd, nil
}

func (s *lateRouteSource) WatchRoutes(ctx context.Context, _ *pb.WatchRoutesRequest, stream *connect.ServerStream[pb.RouteUpdate]) (err error) {
	owners := []*pb.OwnerRoutes{{Address: "node:1", Ranges: []uint32{0}, Epochs: []uint64{1}}}
	for ok := true; ok && err == nil; ok = task.System.Sleep(ctx, s.heartbeatInterval) {
		err = stream.Send(&pb.RouteUpdate{ClusterId: 1, RangeCount: 1, Owners: owners})
	}
	return err
}

// countDialsInAMinute calls disturb every 100 ms, once the client has opened its watches.
func countDialsInAMinute(t *testing.T, heartbeatInterval time.Duration, disturb func(*Client, *lateRouteSource)) (dialCount int) {
	synctest.Test(t, func(t *testing.T) {
		source := &lateRouteSource{heartbeatInterval: heartbeatInterval, conns: make(chan net.Conn)}
		mux := http.NewServeMux()
		mux.Handle(pbconnect.NewRoutingServiceHandler(source, transport.HandlerOptions()))
		go func() { _ = transport.Serve(t.Context(), source, mux) }()
		c, err := Connect(t.Context(), "http://node:1", Options{DialContext: source.dialPipe})
		require.NoError(t, err)
		defer time.Sleep(routeSilenceTimeout) // A dial outlives its request.
		defer c.Close()
		synctest.Wait()
		source.dialCount.Store(0)
		for range 600 {
			disturb(c, source)
			time.Sleep(100 * time.Millisecond)
		}
		synctest.Wait()
		dialCount = int(source.dialCount.Load())
	})
	return dialCount
}

func TestLateHeartbeatsReplaceNoRouteWatch(t *testing.T) {
	require.Zero(t, countDialsInAMinute(t, 4*time.Second, func(*Client, *lateRouteSource) {}))
}

func TestLastingSuspicionReplacesFewRouteWatches(t *testing.T) {
	dialCount := countDialsInAMinute(t, routeHeartbeatInterval, func(c *Client, _ *lateRouteSource) { c.routes.suspect() })
	require.InDelta(t, 18, dialCount, 2)
}

func TestRouteWatchBacksOffAfterTimeoutsWhileAnotherSourceSends(t *testing.T) {
	const dialsPerAttempt = 5 // Each attempt is hedged.
	dialCount := countDialsInAMinute(t, routeHeartbeatInterval, func(c *Client, source *lateRouteSource) {
		if !source.isUnreachable.Swap(true) {
			c.routes.suspect()
		}
	})
	require.InDelta(t, 17, dialCount/dialsPerAttempt, 5)
}

func TestClientWithoutAnySourcePassesPausedNodesQuickly(t *testing.T) {
	dialCount := countDialsInAMinute(t, time.Hour, func(_ *Client, source *lateRouteSource) { source.isPaused.Store(true) })
	require.InDelta(t, 35, dialCount/routeSourceCount, 5)
}
