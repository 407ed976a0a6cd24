package transport

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"sync/atomic"

	"github.com/phasordb/phasordb/series"
)

// ForwardPath opens a byte tunnel to the node that the query parameter "address" names.
const ForwardPath = "/v1/stream/forward"

// LoopPath is the framed stream on which a node probes itself through a forwarder.
const LoopPath = "/v1/stream/loop"

const (
	maxTunnels = 4096
	// loopParameter marks the tunnel of such a stream, which is not that of a client.
	loopParameter = "loop"
)

// ForwardThrough returns a Dialer whose connections pass through the node at forwarder,
// or d if that is empty. TLS and the token still end at the server that is dialed.
func (d *Dialer) ForwardThrough(forwarder string) *Dialer {
	if forwarder == "" {
		return d
	}
	if cached, ok := d.forwardingDialers.Load(forwarder); ok {
		return cached.(*Dialer)
	}
	cached, _ := d.forwardingDialers.LoadOrStore(forwarder, d.newTunnelDialer(forwarder, ""))
	return cached.(*Dialer)
}

// DialLoop opens the stream at LoopPath through the node at forwarder. It closes when ctx ends.
func (d *Dialer) DialLoop(ctx context.Context, forwarder, address string) (*Conn, error) {
	return d.newTunnelDialer(forwarder, "&"+loopParameter).DialFramed(ctx, address, LoopPath)
}

// newTunnelDialer appends querySuffix to the query of each tunnel.
func (d *Dialer) newTunnelDialer(forwarder, querySuffix string) *Dialer {
	forwarding := NewDialer(d.tlsConfig, d.token)
	forwarding.BindCluster(d.getClusterID)
	forwarding.isGateway = d.isGateway
	forwarding.pool.DialContext = func(ctx context.Context, _, address string) (net.Conn, error) {
		return d.dialTunnel(ctx, forwarder, address, querySuffix)
	}
	return forwarding
}

func (d *Dialer) dialTunnel(ctx context.Context, forwarder, address, querySuffix string) (net.Conn, error) {
	// The reader has buffered nothing, because a server sends nothing before a request.
	conn, _, err := d.dialUpgraded(ctx, forwarder, ForwardPath+"?address="+url.QueryEscape(address)+querySuffix)
	if series.HasCode(err, series.CodeUnauthorized) {
		return nil, err // Every node has the same tokens, and without this one the owner cannot be reached to refuse it.
	}
	if err != nil {
		// Only the owner can refuse a valid token permanently. A node that cannot forward answers 403 or 404.
		return nil, series.Errorf(series.CodeUnavailable, "forward to %s: %v", address, err)
	}
	if d.tlsConfig != nil {
		return securedTunnel{conn}, nil
	}
	return conn, nil
}

// securedTunnel is a TLS connection to a forwarder, whose Close does not block.
type securedTunnel struct{ net.Conn }

func (t securedTunnel) Close() error { return closeWithoutBlocking(t.Conn) }

// ProbePath returns nil if the server at address answers on a new connection, with any status.
func (d *Dialer) ProbePath(ctx context.Context, address string) error {
	return d.probePath(ctx, address, false)
}

// ProbePathWithPadding is ProbePath with packets of the full size in both directions.
func (d *Dialer) ProbePathWithPadding(ctx context.Context, address string) error {
	return d.probePath(ctx, address, true)
}

func (d *Dialer) probePath(ctx context.Context, address string, isPadded bool) error {
	pool := d.pool.Clone()
	pool.DisableKeepAlives = true
	_, err := d.requestHealth(ctx, pool, address, isPadded)
	return err
}

// Forwarder is the handler of ForwardPath. It adds no credentials to what it copies.
type Forwarder struct {
	// IsPermitted reports whether a tunnel may lead to address.
	IsPermitted func(address string) bool

	tunnelCount, clientTunnelCount atomic.Int64
}

// CountTunnels returns the number of open tunnels of clients.
func (f *Forwarder) CountTunnels() int64 { return f.clientTunnelCount.Load() }

func (f *Forwarder) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	address := request.URL.Query().Get("address")
	if !f.IsPermitted(address) {
		http.Error(writer, fmt.Sprintf("address %.255q is not a current node", address), http.StatusForbidden)
		return
	}
	tunnelCount := f.tunnelCount.Add(1)
	defer f.tunnelCount.Add(-1)
	if tunnelCount > maxTunnels {
		http.Error(writer, fmt.Sprintf("the node is at its limit of %d tunnels", maxTunnels), http.StatusServiceUnavailable)
		return
	}
	serveTunnel := func() {
		if source, buffered, isAccepted := acceptUpgrade(writer, request); isAccepted {
			runTunnel(request.Context(), source, buffered, address)
		}
	}
	if request.URL.Query().Has(loopParameter) {
		serveTunnel()
		return
	}
	f.clientTunnelCount.Add(1)
	defer f.clientTunnelCount.Add(-1)
	runWithDescriptors(writer, request, 2, serveTunnel)
}

// runTunnel copies in both directions until either ends, and closes source. input reads from source.
func runTunnel(ctx context.Context, source net.Conn, input io.Reader, address string) {
	defer func() { _ = closeWithoutBlocking(source) }()
	target, err := DialTCP(ctx, address)
	if err != nil {
		return
	}
	defer target.Close()
	if _, err := io.WriteString(source, upgradeResponse); err != nil {
		return
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	copyBytes := func(to io.Writer, from io.Reader) {
		_, _ = io.Copy(struct{ io.Writer }{to}, struct{ io.Reader }{from}) // A splice would hold two further descriptors.
		cancel()
	}
	go copyBytes(target, input)
	go copyBytes(source, target)
	<-ctx.Done()
}
