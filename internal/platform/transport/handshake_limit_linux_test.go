package transport

import (
	"crypto/tls"
	"io"
	"net"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/platform/security"
)

// unansweredConn makes a TLS client give up after its first message.
type unansweredConn struct{ net.Conn }

func (unansweredConn) Read([]byte) (int, error) { return 0, io.EOF }

func TestServerSignsNoHandshakeThatItsClientHasAbandoned(t *testing.T) {
	credentials, err := security.OpenLocalCredentials(t.TempDir())
	require.NoError(t, err)
	var signatureCount atomic.Int64
	config := credentials.Identity.NewServerConfig()
	getCertificate := config.GetCertificate
	config.GetCertificate = func(hello *tls.ClientHelloInfo) (*tls.Certificate, error) {
		signatureCount.Add(1)
		return getCertificate(hello)
	}
	listener, err := ListenTCP(t.Context(), "127.0.0.1:0")
	require.NoError(t, err)
	listener = newTLSListener(listener, config)
	defer listener.Close()

	for range runtime.GOMAXPROCS(0) + 1 { // More than the permits, which each failure must return.
		socket, err := new(net.Dialer).DialContext(t.Context(), "tcp", listener.Addr().String())
		require.NoError(t, err)
		require.Error(t, tls.Client(unansweredConn{socket}, &tls.Config{ServerName: "localhost"}).HandshakeContext(t.Context()))
		require.NoError(t, socket.Close())
		accepted, err := listener.Accept()
		require.NoError(t, err)
		secured := accepted.(*tls.Conn)
		require.Eventually(t, func() bool { return isClosedByPeer(secured.NetConn().(*recordConn).Conn) }, time.Minute, time.Millisecond)
		require.ErrorIs(t, secured.HandshakeContext(t.Context()), errHandshakeAbandoned)
		_ = secured.Close()
	}
	require.Zero(t, signatureCount.Load())
}
