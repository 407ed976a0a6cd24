package transport

import (
	"errors"
	"net/http"
	"net/http/httptrace"
	"syscall"
	"time"

	"connectrpc.com/connect"
)

const (
	// unacknowledgedTimeout exceeds a takeover, so it ends few calls to a failed host. A paused server still acknowledges TCP segments.
	unacknowledgedTimeout = 5 * time.Second
	// It applies for userTimeoutDuration from the start of a call, which is less than the 15 s before the first keepalive.
	userTimeoutDuration = 12 * time.Second
)

// NewFailFastClient is NewClient for calls that have a long timeout and are retried. A call fails if TCP does not acknowledge
// its request within unacknowledgedTimeout, as after a firewall has lost its state. Path probes miss that, because they use other connections.
func NewFailFastClient[T any](dialer *Dialer, address string, construct func(connect.HTTPClient, string, ...connect.ClientOption) T) T {
	return construct(failFastClient{dialer, unacknowledgedTimeout}, dialer.URL(address), clientOptions...)
}

type failFastClient struct {
	dialer  *Dialer
	timeout time.Duration
}

// Do implements connect.HTTPClient.
func (c failFastClient) Do(request *http.Request) (*http.Response, error) {
	endTimeout := func() {}
	defer func() { endTimeout() }()
	trace := &httptrace.ClientTrace{GotConn: func(info httptrace.GotConnInfo) {
		endTimeout()
		conn := unwrapTLS(info.Conn)
		setUserTimeout(conn, c.timeout)
		// With the option, a single lost keepalive would end a long call.
		timer := time.AfterFunc(userTimeoutDuration, func() { setUserTimeout(conn, 0) })
		endTimeout = func() {
			timer.Stop()
			setUserTimeout(conn, 0)
		}
	}}
	response, err := c.dialer.Do(request.WithContext(httptrace.WithClientTrace(request.Context(), trace)))
	if errors.Is(err, syscall.ETIMEDOUT) {
		c.dialer.pool.CloseIdleConnections() // Otherwise each of them could cost a retry the same timeout.
	}
	return response, err
}
