package transport

import (
	"context"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/platform/budget"
	"github.com/phasordb/phasordb/internal/platform/task"
)

const (
	// A decoded request can take decodedSizeFactor times its size.
	decodedSizeFactor = 40
	// A client must accept each sendPartBytes of a response within sendTimeout.
	sendPartBytes = 256 << 10
	sendTimeout   = 20 * time.Second
)

var publicCallMemory = budget.Config{
	Purpose: "RPC requests", LimitBytes: 32 << 20, SmallBytes: 1 << 20,
	StallTimeout: time.Second, QueueTimeout: 10 * time.Second,
}

// NewCallLimiter returns a wrapper for the RPC services that clients call. Their large requests
// share one memory limit, and a call ends if its client stops reading the response.
func NewCallLimiter() func(pattern string, service http.Handler) (string, http.Handler) {
	pool := budget.NewPool(task.System, publicCallMemory)
	return func(pattern string, service http.Handler) (string, http.Handler) {
		return pattern, http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
			controller := http.NewResponseController(response)
			lease := pool.NewLease(func() { _ = controller.SetReadDeadline(time.Now()) })
			defer lease.Release()
			limited := *request
			limited.Body = &meteredBody{ReadCloser: request.Body, ctx: request.Context(), lease: lease}
			service.ServeHTTP(&timedResponse{response, controller}, &limited)
		})
	}
}

// meteredBody reserves the decoded size of what has been read, beyond budget.MinBufferBytes.
type meteredBody struct {
	io.ReadCloser
	ctx       context.Context
	lease     *budget.Lease
	readBytes int64
}

func (b *meteredBody) Read(data []byte) (int, error) {
	b.lease.BeginTransfer()
	count, readError := b.ReadCloser.Read(data)
	if err := b.lease.EndTransfer(); err != nil {
		return 0, err
	}
	b.readBytes += int64(count)
	decodedBytes := (b.readBytes - budget.MinBufferBytes) * decodedSizeFactor
	if err := b.lease.Grow(b.ctx, decodedBytes-b.lease.SizeBytes()); err != nil {
		return 0, err
	}
	return count, readError
}

// timedResponse applies sendTimeout.
type timedResponse struct {
	http.ResponseWriter
	controller *http.ResponseController
}

func (r *timedResponse) Write(data []byte) (writtenBytes int, err error) {
	if len(data) <= budget.MinBufferBytes {
		return r.ResponseWriter.Write(data)
	}
	defer r.controller.SetWriteDeadline(time.Time{}) //nolint:errcheck // Without deadlines, there is none to clear.
	for part := range slices.Chunk(data, sendPartBytes) {
		_ = r.controller.SetWriteDeadline(time.Now().Add(sendTimeout))
		count, err := r.ResponseWriter.Write(part)
		writtenBytes += count
		if err != nil {
			return writtenBytes, err
		}
	}
	return writtenBytes, nil
}

// Flush implements http.Flusher, which streaming RPCs require.
func (r *timedResponse) Flush() { _ = r.controller.Flush() }
