package roles

import (
	"context"
	"time"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/budget"
	"github.com/phasordb/phasordb/internal/platform/multiplex"
	"github.com/phasordb/phasordb/internal/platform/security"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/platform/transport"
	"github.com/phasordb/phasordb/internal/process/audit"
	"github.com/phasordb/phasordb/internal/process/server"
	"github.com/phasordb/phasordb/internal/server/node"
	"github.com/phasordb/phasordb/internal/server/node/ingest"
)

var writeRequestMemory = budget.Config{
	Purpose: "write requests", LimitBytes: 64 << 20, SmallBytes: 256 << 10,
	StallTimeout: 2 * time.Second, QueueTimeout: 30 * time.Second,
}

// writeStream is a connection of a producer, or its channel through an aggregator.
type writeStream interface {
	transport.Stream
	LimitInput(context.Context, *transport.InputLimit) (release func())
}

// serveWrites registers the write streams of a node, whose requests share writeRequestMemory.
func serveWrites(env *server.Environment, component *node.Node) {
	pool := budget.NewPool(task.System, writeRequestMemory)
	limit := &transport.InputLimit{Pool: pool, MeasureFrame: ingest.MeasureRequest}
	serveStream := func(ctx context.Context, stream writeStream, caller security.Caller) {
		release := stream.LimitInput(ctx, limit)
		defer release()
		component.ServeWrites(ctx, stream, &audit.WriteAuthorizer{Log: env.Audit, Caller: caller})
	}
	env.Mux.Handle(transport.WritePath, transport.LimitClientStreams(transport.FramedHandler(func(ctx context.Context, conn *transport.Conn) {
		conn.UseGate()
		serveStream(ctx, conn, security.GetCaller(ctx))
	})))
	env.Mux.Handle(transport.ChannelsPath, transport.FramedHandler(func(ctx context.Context, conn *transport.Conn) {
		component.ServeChannels(conn, func(channel *multiplex.Channel, caller *pb.ChannelCaller) {
			serveStream(ctx, channel, decodeCaller(caller, security.GetCaller(ctx)))
		})
	}))
	serveAggregation(env, pool)
}
