// Package transport connects processes. Each server has one listener, which
// carries the HTTP API, RPCs (the Connect and gRPC protocols) and the framed
// streams of the write path.
package transport

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"sync"
	"time"

	"github.com/phasordb/phasordb/internal/platform/delegation"
)

const (
	dialTimeout       = time.Second
	readHeaderTimeout = 10 * time.Second
	idleTimeout       = time.Minute
)

// maxIdleConnections is the number of connections to one server that a Dialer
// keeps for reuse. Each running RPC has its own, and with TLS a new one costs
// the server more than a short query.
const maxIdleConnections = 4096

// Dialer holds the credentials with which a process reaches servers. An
// address is host:port.
type Dialer struct {
	tlsConfig   *tls.Config
	token       string
	pool        *http.Transport
	handshakes  *handshakePool
	multiplexer *multiplexer
	// urgentMultiplexer has a second connection to each server.
	urgentMultiplexer *multiplexer
	getClusterID      func() uint64
	isGateway         bool
	// observeMismatch may be nil.
	observeMismatch MismatchObserver

	forwardingDialers sync.Map // From the address of a forwarder to *Dialer.
}

// NewDialer returns a Dialer that uses TLS if tlsConfig is not nil, and sends
// token as a bearer token if it is not empty.
func NewDialer(tlsConfig *tls.Config, token string) *Dialer {
	d := &Dialer{tlsConfig: tlsConfig, token: token, getClusterID: func() uint64 { return 0 }}
	d.handshakes = &handshakePool{config: tlsConfig, unused: map[string][]*handshake{}}
	d.multiplexer = &multiplexer{dialer: d, connections: map[string]*sharedConnection{}}
	d.urgentMultiplexer = &multiplexer{dialer: d, connections: map[string]*sharedConnection{}}
	d.pool = &http.Transport{
		DialContext:         dialDefault,
		MaxIdleConnsPerHost: maxIdleConnections,
		IdleConnTimeout:     idleTimeout / 2,
		DisableCompression:  true,
	}
	if tlsConfig != nil {
		d.pool.DialTLSContext = d.connectForRequest
	}
	return d
}

// connect returns a new connection to address, with TLS if d uses that.
func (d *Dialer) connect(ctx context.Context, address string) (net.Conn, error) {
	if d.tlsConfig == nil {
		return d.pool.DialContext(ctx, "tcp", address)
	}
	return d.handshakes.connect(ctx, address, d.pool.DialContext)
}

// requestContextKey gives a dial the context of its request, whose cancellation package http hides from it.
type requestContextKey struct{}

func (d *Dialer) connectForRequest(ctx context.Context, _, address string) (net.Conn, error) {
	return d.connect(ctx.Value(requestContextKey{}).(context.Context), address)
}

func sendRequest(pool *http.Transport, request *http.Request) (*http.Response, error) {
	ctx := request.Context()
	return pool.RoundTrip(request.WithContext(context.WithValue(ctx, requestContextKey{}, ctx)))
}

// SetDialFunc makes dial, unless it is nil, open the connections. Call it before the first request.
func (d *Dialer) SetDialFunc(dial func(ctx context.Context, network, address string) (net.Conn, error)) {
	if dial == nil {
		return
	}
	d.pool.DialContext = hedgeDials(func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if err == nil {
			tuneConnection(conn)
		}
		return conn, err
	})
}

// URL returns the base URL of the server at address.
func (d *Dialer) URL(address string) string {
	if d.tlsConfig != nil {
		return "https://" + address
	}
	return "http://" + address
}

// TLSConfig returns the argument of NewDialer, for clients of other protocols.
func (d *Dialer) TLSConfig() *tls.Config { return d.tlsConfig }

// Do implements connect.HTTPClient.
func (d *Dialer) Do(request *http.Request) (*http.Response, error) {
	d.setHeaders(request)
	response, err := sendRequest(d.pool, request)
	if err == nil {
		d.reportMismatch(request.URL.Host, response)
		err = captureBody(request.Context(), response)
	}
	if err != nil {
		return nil, err
	}
	return response, nil
}

// Close closes the idle connections.
func (d *Dialer) Close() {
	d.pool.CloseIdleConnections()
	d.handshakes.closeAbandoned()
	d.multiplexer.closeIdleConnections()
	d.urgentMultiplexer.closeIdleConnections()
	for _, forwarding := range d.forwardingDialers.Range {
		forwarding.(*Dialer).Close()
	}
}

func (d *Dialer) setHeaders(request *http.Request) {
	if id := d.getClusterID(); id != 0 {
		request.Header.Set(ClusterHeader, formatClusterID(id))
	}
	if d.token != "" {
		request.Header.Set("Authorization", "Bearer "+d.token)
	}
	request.Header.Set(KeyedIDsHeader, "1")
	delegation.SetHeader(request)
}

// ParseURL returns the address of a server URL, and whether it uses TLS.
func ParseURL(serverURL string) (address string, usesTLS bool, err error) {
	parsed, err := url.Parse(serverURL)
	if err != nil || parsed.Port() == "" || (parsed.Scheme != "http" && parsed.Scheme != "https") {
		return "", false, fmt.Errorf("invalid URL %q: expected http://HOST:PORT or https://HOST:PORT", serverURL)
	}
	return parsed.Host, parsed.Scheme == "https", nil
}
