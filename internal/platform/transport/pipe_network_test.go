package transport

import (
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/platform/security"
)

const pipeAddress = "localhost:1"

// pipeServer is a TLS server in memory, for tests with a fake clock. As with a
// real socket, a dial succeeds before the server has accepted the connection.
type pipeServer struct {
	dialer    *Dialer
	dialCount atomic.Int64

	config    *tls.Config
	backlog   chan net.Conn
	closed    chan struct{}
	closeOnce sync.Once
}

func newPipeServer(t *testing.T) *pipeServer {
	credentials, err := security.OpenLocalCredentials(t.TempDir())
	require.NoError(t, err)
	s := &pipeServer{dialer: NewDialer(credentials.Identity.NewMutualConfig(), ""), config: credentials.Identity.NewServerConfig(),
		backlog: make(chan net.Conn, 1000), closed: make(chan struct{})}
	s.dialer.SetDialFunc(func(context.Context, string, string) (net.Conn, error) {
		s.dialCount.Add(1)
		client, server := newBufferedPipe(t.Context())
		s.backlog <- server
		return client, nil
	})
	t.Cleanup(func() { time.Sleep(time.Hour) }) // Some goroutines of package http end only after a timeout.
	return s
}

// newBufferedPipe is net.Pipe with writes that never block. Package http writes
// while it holds a mutex, and the fake clock stops while a goroutine waits for one.
func newBufferedPipe(ctx context.Context) (client, server net.Conn) {
	client, clientRelay := net.Pipe()
	server, serverRelay := net.Pipe()
	startRelay(ctx, clientRelay, serverRelay)
	startRelay(ctx, serverRelay, clientRelay)
	return client, server
}

func startRelay(ctx context.Context, source, destination net.Conn) {
	context.AfterFunc(ctx, func() { _ = source.Close() })
	packets := make(chan []byte, 4096)
	go func() {
		defer close(packets)
		for {
			packet := make([]byte, 4096)
			count, err := source.Read(packet)
			if err != nil {
				return
			}
			packets <- packet[:count]
		}
	}()
	go func() {
		defer destination.Close()
		for packet := range packets {
			_, _ = destination.Write(packet)
		}
	}()
}

func (s *pipeServer) Accept() (net.Conn, error) {
	select {
	case conn := <-s.backlog:
		return conn, nil
	case <-s.closed:
		return nil, net.ErrClosed
	}
}

func (s *pipeServer) Close() error {
	s.closeOnce.Do(func() { close(s.closed) })
	return nil
}

func (*pipeServer) Addr() net.Addr { return new(net.TCPAddr) }

func (s *pipeServer) startServing(ctx context.Context, handler http.Handler) {
	go func() { _ = Serve(ctx, newTLSListener(s, s.config), handler) }()
}

// sendGet sends a request with do, which is a method Do.
func sendGet(ctx context.Context, do func(*http.Request) (*http.Response, error)) error {
	request, _ := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+pipeAddress, nil)
	response, err := do(request)
	if err != nil {
		return err
	}
	return response.Body.Close()
}

func callWithTimeout(ctx context.Context, timeout time.Duration, call func(context.Context) error) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	return call(ctx)
}
