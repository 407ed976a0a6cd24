//go:build e2e

package main

import (
	"context"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	_ "google.golang.org/grpc/encoding/gzip" // The client then accepts gzip, as those of other languages do by default.
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/stats"
	"google.golang.org/grpc/status"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/pb/pbconnect"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/clustertest"
)

// compressionCounter is a stats.Handler that counts the compressed responses.
type compressionCounter struct{ atomic.Int64 }

func (*compressionCounter) TagRPC(ctx context.Context, _ *stats.RPCTagInfo) context.Context {
	return ctx
}
func (*compressionCounter) TagConn(ctx context.Context, _ *stats.ConnTagInfo) context.Context {
	return ctx
}
func (*compressionCounter) HandleConn(context.Context, stats.ConnStats) {}

func (c *compressionCounter) HandleRPC(_ context.Context, event stats.RPCStats) {
	if payload, ok := event.(*stats.InPayload); ok && payload.CompressedLength != payload.Length {
		c.Add(1)
	}
}

// writeRandomPoints writes pointCount points, at the times from 0, to stream.
func writeRandomPoints(t *testing.T, cluster *clustertest.Cluster, stream series.Stream, pointCount int) (points series.Points) {
	t.Helper()
	for timestamp := range int64(pointCount) {
		points.Times, points.Values = append(points.Times, timestamp), append(points.Values, rand.Float64())
	}
	secrets := cluster.Credentials()
	connection, err := client.Connect(t.Context(), cluster.URL(), client.Options{TLS: secrets.Identity.NewAnonymousConfig(), Token: secrets.AdminToken})
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	ack, err := connection.NewWriter(client.WriterOptions{}).Write(t.Context(), client.Run{Stream: stream, Points: points})
	if err == nil {
		err = ack.Wait(t.Context())
	}
	if err != nil {
		t.Fatal(err)
	}
	return points
}

// The client is grpc-go with its default settings, which limit a response to 4 MiB.
func TestStockGRPCClient(t *testing.T) {
	cluster := clustertest.Start(t, localcluster.Config{Secure: true, NodeCount: 1, JournalGroupSize: 1})
	stream := series.Named("grpc/stream")
	written := writeRandomPoints(t, cluster, stream, 300_000)
	var compressed compressionCounter
	connection, err := grpc.NewClient(cluster.Processes(localcluster.RoleNode)[0].Address(), grpc.WithStatsHandler(&compressed),
		grpc.WithTransportCredentials(credentials.NewTLS(cluster.Credentials().Identity.NewAnonymousConfig())))
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	ctx := metadata.AppendToOutgoingContext(t.Context(), "authorization", "Bearer "+cluster.Credentials().AdminToken)
	query := func(t *testing.T, request *pb.QueryRequest) []*pb.Page {
		t.Helper()
		var response pb.QueryResponse
		if err := connection.Invoke(ctx, pbconnect.QueryServiceQueryProcedure, request, &response); err != nil {
			t.Fatal(err)
		}
		return response.Pages
	}
	whole := &pb.QueryRequest_Target{Stream: stream.ID[:], Interval: &pb.Interval{End: int64(len(written.Times))}}
	raw := &pb.QueryRequest_Raw_{Raw: &pb.QueryRequest_Raw{}}

	t.Run("PagesHaveEveryPointAndAreNotCompressed", func(t *testing.T) {
		var actual series.Points
		for target := (&pb.QueryRequest_Target{Stream: whole.Stream, Interval: whole.Interval}); target.Interval != nil; {
			page := query(t, &pb.QueryRequest{Targets: []*pb.QueryRequest_Target{target}, Kind: raw})[0]
			for _, chunk := range page.Chunks {
				points := series.Points{Times: make([]int64, chunk.Count), Values: make([]float64, chunk.Count)}
				chunk.CopyColumns(points)
				actual.Times, actual.Values = append(actual.Times, points.Times...), append(actual.Values, points.Values...)
			}
			target.Interval = page.Remainder
		}
		if !slices.Equal(actual.Times, written.Times) || !slices.Equal(actual.Values, written.Values) {
			t.Errorf("the pages have %d points that differ from the %d written ones", len(actual.Times), len(written.Times))
		}
		if count := compressed.Load(); count > 0 {
			t.Errorf("%d responses were compressed, expected none", count)
		}
	})

	t.Run("DefaultPagesOfManyTargetsFitInAResponse", func(t *testing.T) {
		targets := slices.Repeat([]*pb.QueryRequest_Target{whole}, pb.MaxQueryTargets)
		query(t, &pb.QueryRequest{Targets: targets, Kind: raw})
		query(t, &pb.QueryRequest{Targets: targets, Kind: &pb.QueryRequest_Windows_{Windows: &pb.QueryRequest_Windows{Width: 2}}})
	})

	t.Run("CallsNeedNoTicket", func(t *testing.T) {
		var snapshot pb.Snapshot
		require.NoError(t, connection.Invoke(ctx, pbconnect.SnapshotServiceCreateSnapshotProcedure, &pb.CreateSnapshotRequest{Name: "grpc"}, &snapshot))
		require.Equal(t, "grpc", snapshot.Name)
		request := &pb.SetUndoPeriodRequest{Period: int64(time.Hour)}
		require.NoError(t, connection.Invoke(ctx, pbconnect.StorageServiceSetUndoPeriodProcedure, request, new(pb.SetUndoPeriodResponse)))
	})

	t.Run("RefusalsHaveTheirStatusCodes", func(t *testing.T) {
		owned := []uint32{0}
		for name, test := range map[string]struct {
			ctx      context.Context
			request  *pb.ListStreamsRequest
			expected codes.Code
		}{
			"no token":          {t.Context(), &pb.ListStreamsRequest{Ranges: owned}, codes.Unauthenticated},
			"no range":          {ctx, &pb.ListStreamsRequest{}, codes.InvalidArgument},
			"repeated range":    {ctx, &pb.ListStreamsRequest{Ranges: []uint32{0, 1, 0}}, codes.InvalidArgument},
			"nonexistent range": {ctx, &pb.ListStreamsRequest{Ranges: []uint32{1 << 30}}, codes.InvalidArgument},
			"oversized request": {ctx, &pb.ListStreamsRequest{Ranges: owned, Prefix: strings.Repeat("x", 1<<20)}, codes.ResourceExhausted},
		} {
			err := connection.Invoke(test.ctx, pbconnect.QueryServiceListStreamsProcedure, test.request, new(pb.ListStreamsResponse))
			if status.Code(err) != test.expected {
				t.Errorf("%s: ListStreams returned %v, expected the code %v", name, err, test.expected)
			}
		}
	})
}
