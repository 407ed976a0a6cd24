package roles

import (
	"context"
	"net/http"
	"time"

	"github.com/phasordb/phasordb/internal/platform/budget"
	"github.com/phasordb/phasordb/internal/platform/security"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/platform/transport"
	"github.com/phasordb/phasordb/internal/process/audit"
	"github.com/phasordb/phasordb/internal/server/node"
	"github.com/phasordb/phasordb/internal/server/node/ingest"
)

var writeRequestMemory = budget.Config{
	Purpose: "write requests", LimitBytes: 64 << 20, SmallBytes: 256 << 10,
	StallTimeout: 2 * time.Second, QueueTimeout: 30 * time.Second,
}

// newWriteHandler serves the write streams of a node, whose requests share writeRequestMemory.
func newWriteHandler(component *node.Node, log *audit.Log) http.Handler {
	limit := &transport.InputLimit{Pool: budget.NewPool(task.System, writeRequestMemory), MeasureFrame: ingest.MeasureRequest}
	return transport.FramedHandler(func(ctx context.Context, conn *transport.Conn) {
		release := conn.LimitInput(ctx, limit)
		defer release()
		component.ServeWrites(ctx, conn, &audit.WriteAuthorizer{Log: log, Caller: security.GetCaller(ctx)})
	})
}
