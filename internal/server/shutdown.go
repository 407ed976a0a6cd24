package server

import (
	"context"
	"log/slog"
	"net/http"
	"strings"
	"time"

	"github.com/phasordb/phasordb/internal/clock"
)

const (
	finishTimeout = 10 * time.Second
	// finishPollInterval also lets an accepted connection deliver its request.
	finishPollInterval = 20 * time.Millisecond
)

// isAPIRequest reports whether a request belongs to the HTTP API. Callers of
// the RPCs and of the framed streams retry on another server by themselves.
func isAPIRequest(request *http.Request) bool {
	return request.Header.Get("Upgrade") == "" && !strings.HasPrefix(request.URL.Path, "/phasordb.") && !strings.HasPrefix(request.URL.Path, "/debug/")
}

// delayStop returns a context that ends delay after ctx. Meanwhile /healthz
// fails, so that a load balancer stops sending requests before they are refused.
func (e *Environment) delayStop(ctx context.Context, delay time.Duration) (context.Context, context.CancelCauseFunc) {
	delayed, cancel := context.WithCancelCause(context.WithoutCancel(ctx))
	context.AfterFunc(ctx, func() {
		e.isStopping.Store(true)
		clock.Sleep(delayed, delay)
		cancel(context.Cause(ctx))
	})
	return delayed, cancel
}

// FinishRequests refuses new connections, and waits for the running requests of the HTTP API.
func (e *Environment) FinishRequests() {
	_ = e.listener.Close()
	for deadline := time.Now().Add(finishTimeout); time.Now().Before(deadline); {
		if time.Sleep(finishPollInterval); e.requestCount.Load() == 0 {
			return
		}
	}
	slog.Warn("stopping with unfinished HTTP requests", "requests", e.requestCount.Load())
}
