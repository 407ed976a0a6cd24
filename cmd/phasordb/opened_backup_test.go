package main

import (
	"context"
	"log/slog"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/restore"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/pb/pbconnect"
	"github.com/phasordb/phasordb/internal/platform/transport"
)

// singleUpdateRouter ends each watch after one update, so that a client keeps calling it.
type singleUpdateRouter struct {
	pbconnect.UnimplementedRoutingServiceHandler
}

func (singleUpdateRouter) WatchRoutes(_ context.Context, _ *pb.WatchRoutesRequest, stream *connect.ServerStream[pb.RouteUpdate]) error {
	return stream.Send(&pb.RouteUpdate{ClusterId: 1, RangeCount: 1})
}

type channelWriter chan string

func (w channelWriter) Write(data []byte) (int, error) {
	w <- string(data)
	return len(data), nil
}

func TestCollectorLogsThatAnotherClusterAnswers(t *testing.T) {
	t.Parallel()
	var requestCount atomic.Int64
	// The original cluster answers first, then a starting server, and then another cluster.
	getClusterID := func() uint64 { return []uint64{1, 0, 2}[min(requestCount.Add(1)-1, 2)] }
	_, handler := pbconnect.NewRoutingServiceHandler(singleUpdateRouter{})
	server := httptest.NewServer(transport.RequireCluster(getClusterID, handler))
	defer server.Close()
	lines := make(channelWriter, 10)
	command := collectCommand{connectionFlags: connectionFlags{URL: server.URL}}
	connection, err := command.newCluster(slog.New(slog.NewJSONHandler(lines, nil))).Dial(t.Context())
	require.NoError(t, err)
	defer connection.Close()
	select {
	case line := <-lines:
		require.Contains(t, line, "restart the collector")
		require.Contains(t, line, "cluster 0000000000000002, expected 0000000000000001")
	case <-time.After(30 * time.Second):
		t.Fatal("the collector logged nothing within 30 s")
	}
}

func TestRestoreOfADataBackupDoesNotClaimEveryWrite(t *testing.T) {
	result := &restore.Result{Base: cluster.NewState(1, 1)}
	require.Contains(t, summarizeRestore(result), "acknowledged after it are absent")
	result.Base.Replicas[cluster.ReplicaID{Group: "a"}] = new(cluster.Replica)
	require.Equal(t, "Every acknowledged write is accounted for.", summarizeRestore(result))
}
