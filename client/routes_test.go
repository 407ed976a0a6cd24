package client_test

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/pb/pbconnect"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/platform/transport"
	"github.com/phasordb/phasordb/series"
)

// routeSource names itself as the owner of the only range, at its own epoch.
type routeSource struct {
	address string
	epoch   atomic.Uint64
}

func (s *routeSource) WatchRoutes(ctx context.Context, _ *pb.WatchRoutesRequest, stream *connect.ServerStream[pb.RouteUpdate]) (err error) {
	for ok := true; ok && err == nil; ok = task.System.Sleep(ctx, 10*time.Millisecond) {
		err = stream.Send(&pb.RouteUpdate{ClusterId: 1, RangeCount: 1,
			Owners: []*pb.OwnerRoutes{{Address: s.address, Ranges: []uint32{0}, Epochs: []uint64{s.epoch.Load()}}}})
	}
	return err
}

func TestClientTakesARouteFromEitherOfTwoNodes(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), scriptTimeout)
	defer cancel()
	sources := []*routeSource{{}, {}}
	var urls []string
	for _, source := range sources {
		mux := http.NewServeMux()
		mux.Handle(pbconnect.NewRoutingServiceHandler(source, transport.HandlerOptions()))
		server := httptest.NewUnstartedServer(mux)
		source.address = server.Listener.Addr().String()
		server.Start()
		defer server.Close()
		urls = append(urls, server.URL)
	}
	sources[0].epoch.Store(1)
	c, err := client.Connect(ctx, strings.Join(urls, ","), client.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	for epoch := range uint64(3) {
		source := sources[epoch%2]
		source.epoch.Store(epoch + 2)
		for c.OwnerOf(series.StreamID{}).Address != source.address {
			if !task.System.Sleep(ctx, time.Millisecond) {
				t.Fatalf("the client did not receive epoch %d from %s", epoch+2, source.address)
			}
		}
	}
}
