package transport

import (
	"context"
	"io"
	"net/http"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/pb/pbconnect"
	"github.com/phasordb/phasordb/internal/platform/budget"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/series"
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
			if request.URL.Path == pbconnect.RoutingServiceWatchRoutesProcedure { // It has no end, so it must need no lease.
				limited.Body = http.MaxBytesReader(response, request.Body, budget.MinBufferBytes)
			}
			limited.Body = &meteredBody{ReadCloser: limited.Body, ctx: request.Context(), lease: lease}
			timed := &timedResponse{ResponseWriter: response, controller: controller}
			if request.URL.Path == pbconnect.SubscriptionServiceSubscribeProcedure {
				timed.startLease = lease
			}
			service.ServeHTTP(timed, &limited)
		})
	}
}

// CheckPublicRequestSize fails if a node would refuse request. The node closes the connection
// while the caller is still sending, so its own refusal can arrive as a retryable network error.
func CheckPublicRequestSize(request pb.Message) error {
	if sizeBytes := len(pb.Marshal(request)); sizeBytes > maxPublicRequestBytes {
		return series.Errorf(series.CodeTooLarge, "the request to one node has %d bytes, limit is %d", sizeBytes, maxPublicRequestBytes)
	}
	return nil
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
	// startLease, if not nil, is emptied by the first write. A subscription has no end, so
	// its lease would exclude other calls permanently. A node limits the number of subscriptions instead.
	startLease *budget.Lease
}

func (r *timedResponse) Write(data []byte) (writtenBytes int, err error) {
	if r.startLease != nil {
		r.startLease.ShrinkTo(0)
		r.startLease = nil
	}
	declareLength(r.Header(), len(data))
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
