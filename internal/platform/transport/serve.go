package transport

import (
	"context"
	"errors"
	"fmt"
	"log"
	"net"
	"net/http"

	"github.com/phasordb/phasordb/internal/platform/budget"
)

// Serve serves handler on listener until ctx is done, which also cancels the
// running requests.
func Serve(ctx context.Context, listener net.Listener, handler http.Handler) error {
	return ServeWithErrorLog(ctx, listener, handler, nil)
}

// ServeWithErrorLog is Serve with an http.Server.ErrorLog.
func ServeWithErrorLog(ctx context.Context, listener net.Listener, handler http.Handler, errorLog *log.Logger) error {
	limiter := newConnectionLimiter(getDescriptorLimit())
	server := &http.Server{
		ErrorLog:          errorLog,
		Handler:           handler,
		ReadHeaderTimeout: readHeaderTimeout,
		IdleTimeout:       idleTimeout,
		BaseContext:       func(net.Listener) context.Context { return context.WithValue(ctx, limiterKey{}, limiter) },
		ConnContext: func(ctx context.Context, conn net.Conn) context.Context {
			return context.WithValue(newConnectionContext(ctx, conn), peerKey{}, findPeer(conn))
		},
		HTTP2:     &http.HTTP2Config{MaxReadFrameSize: maxServerFrameBytes},
		ConnState: limiter.recordState,
		Protocols: new(http.Protocols),
	}
	server.Protocols.SetHTTP1(true)
	server.Protocols.SetHTTP2(true)
	server.Protocols.SetUnencryptedHTTP2(true)
	stop := context.AfterFunc(ctx, func() { _ = server.Close() })
	defer stop()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return fmt.Errorf("serve on %s: %w", listener.Addr(), err)
	}
	return nil
}

// allowInterrupts lets a budget.Pool close conn if its client has stopped reading a response.
func allowInterrupts(ctx context.Context, conn net.Conn) context.Context {
	return budget.WithInterrupt(ctx, func() { _ = closeWithoutBlocking(conn) })
}
