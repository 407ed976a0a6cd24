package server

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"strings"
	"time"

	"github.com/phasordb/phasordb/internal/control/configstore"
	"github.com/phasordb/phasordb/internal/platform/task"
)

const (
	finishTimeout = 10 * time.Second
	// finishPollInterval also lets an accepted connection deliver its request.
	finishPollInterval = 20 * time.Millisecond
)

// isAPIRequest reports whether a request belongs to the HTTP API. Callers of
// the RPCs, of the framed streams and of subscriptions retry on another server by themselves.
func isAPIRequest(request *http.Request) bool {
	path := request.URL.Path
	isRetried := request.Header.Get("Upgrade") != "" || strings.HasPrefix(path, "/phasordb.") || path == "/v1/subscribe"
	return !isRetried && !strings.HasPrefix(path, "/debug/")
}

// delayStop returns a context that ends delay after ctx. Meanwhile /healthz
// fails, so that a load balancer stops sending requests before they are refused.
func (e *Environment) delayStop(ctx context.Context, delay time.Duration) (context.Context, context.CancelCauseFunc) {
	delayed, cancel := context.WithCancelCause(context.WithoutCancel(ctx))
	context.AfterFunc(ctx, func() {
		e.isStopping.Store(true)
		task.System.Sleep(delayed, delay)
		cancel(context.Cause(ctx))
	})
	return delayed, cancel
}

// FinishRequests refuses new connections, and waits for the running requests of the HTTP API.
// It does not wait if roleContext ended because the config store was replaced:
// no request can complete then, and the restore needs this process to start again.
func (e *Environment) FinishRequests(roleContext context.Context) {
	_ = e.listener.Close()
	if errors.Is(context.Cause(roleContext), configstore.ErrReplaced) {
		return
	}
	for deadline := time.Now().Add(finishTimeout); time.Now().Before(deadline); {
		if time.Sleep(finishPollInterval); e.requestCount.Load() == 0 {
			return
		}
	}
	slog.Warn("stopping with unfinished HTTP requests", "requests", e.requestCount.Load())
}
