package transport

import (
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/phasordb/phasordb/internal/platform/task"
)

// multiplexedConfig replaces a silent connection, which may be in a long retransmission backoff after a partition.
var multiplexedConfig = http.HTTP2Config{SendPingTimeout: time.Second, PingTimeout: 3 * time.Second, MaxReadFrameSize: 256 << 10}

// multiplexer sends all requests for a server on one HTTP/2 connection. Canceling one of them
// leaves that open, whereas HTTP/1 can cancel a request only by closing its connection.
type multiplexer struct {
	dialer *Dialer

	mutex       sync.Mutex
	connections map[string]*sharedConnection
}

type sharedConnection struct {
	isDialed chan struct{} // It is closed once the other fields are set.
	conn     *http.ClientConn
	err      error
}

func (c *sharedConnection) hasFailed() bool {
	return task.TryReceive(c.isDialed) && (c.err != nil || c.conn.Err() != nil)
}

// Do implements connect.HTTPClient.
func (m *multiplexer) Do(request *http.Request) (*http.Response, error) {
	m.dialer.setHeaders(request)
	conn, err := m.waitForConnection(request.Context(), request.URL.Scheme, request.URL.Host)
	if err != nil {
		if request.Body != nil {
			_ = request.Body.Close()
		}
		return nil, err
	}
	response, err := conn.RoundTrip(request)
	if err != nil && request.Context().Err() == nil && conn.InFlight() == 0 {
		_ = conn.Close() // Err does not report a connection that is open but refuses every request.
	}
	if err == nil {
		m.dialer.reportMismatch(request.URL.Host, response)
	}
	return response, err
}

func (m *multiplexer) waitForConnection(ctx context.Context, scheme, address string) (*http.ClientConn, error) {
	m.mutex.Lock()
	shared := m.connections[address]
	if shared == nil || shared.hasFailed() {
		shared = &sharedConnection{isDialed: make(chan struct{})}
		m.connections[address] = shared
		go m.dial(shared, scheme, address)
	}
	m.mutex.Unlock()
	if !task.System.Wait(ctx, shared.isDialed) {
		return nil, ctx.Err()
	}
	return shared.conn, shared.err
}

// dial outlives the request that has started it.
func (m *multiplexer) dial(shared *sharedConnection, scheme, address string) {
	defer close(shared.isDialed)
	settings := &http.Transport{
		DialContext: m.dialer.pool.DialContext, TLSClientConfig: m.dialer.tlsConfig.Clone(),
		TLSHandshakeTimeout: multiplexedConfig.SendPingTimeout + multiplexedConfig.PingTimeout,
		IdleConnTimeout:     m.dialer.pool.IdleConnTimeout, DisableCompression: true,
		Protocols: new(http.Protocols), HTTP2: &multiplexedConfig,
	}
	settings.Protocols.SetHTTP2(true)
	settings.Protocols.SetUnencryptedHTTP2(true)
	shared.conn, shared.err = settings.NewClientConn(context.Background(), scheme, address)
}

func (m *multiplexer) closeIdleConnections() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, shared := range m.connections {
		if task.TryReceive(shared.isDialed) && shared.err == nil && shared.conn.InFlight() == 0 {
			_ = shared.conn.Close()
		}
	}
}
