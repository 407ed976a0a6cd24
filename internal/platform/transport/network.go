// Package transport connects processes. Each server has one listener, which
// carries the HTTP API, RPCs (the Connect and gRPC protocols) and the framed
// streams of the write path.
package transport

import (
	"context"
	"crypto/tls"
	"errors"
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
	tlsConfig    *tls.Config
	token        string
	pool         *http.Transport
	getClusterID func() uint64

	forwardingDialers sync.Map // From the address of a forwarder to *Dialer.
}

// NewDialer returns a Dialer that uses TLS if tlsConfig is not nil, and sends
// token as a bearer token if it is not empty.
func NewDialer(tlsConfig *tls.Config, token string) *Dialer {
	return &Dialer{tlsConfig: tlsConfig, token: token, getClusterID: func() uint64 { return 0 }, pool: &http.Transport{
		DialContext:         dialDefault,
		TLSClientConfig:     tlsConfig,
		TLSHandshakeTimeout: 2 * dialTimeout,
		MaxIdleConnsPerHost: maxIdleConnections,
		IdleConnTimeout:     idleTimeout / 2,
		DisableCompression:  true,
	}}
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
	return d.pool.RoundTrip(request)
}

// Close closes the idle connections.
func (d *Dialer) Close() {
	d.pool.CloseIdleConnections()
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

// Serve serves handler on listener until ctx is done, which also cancels the
// running requests.
func Serve(ctx context.Context, listener net.Listener, handler http.Handler) error {
	server := &http.Server{
		Handler:           handler,
		ReadHeaderTimeout: readHeaderTimeout,
		IdleTimeout:       idleTimeout,
		BaseContext:       func(net.Listener) context.Context { return ctx },
		Protocols:         new(http.Protocols),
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
