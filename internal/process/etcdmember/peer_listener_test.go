package etcdmember

import (
	"crypto/tls"
	"net"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/platform/transport"
)

type channelListener chan net.Conn

func (l channelListener) Accept() (net.Conn, error) {
	if conn, isOpen := <-l; isOpen {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (l channelListener) Close() error {
	close(l)
	return nil
}

func (channelListener) Addr() net.Addr { return &net.TCPAddr{} }

func TestPeerServerLogsInvalidHandshakesButNoIdleConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output strings.Builder
		listener := make(channelListener)
		stop := servePeers(transport.NewMutualListener(listener, &tls.Config{}), nil, &output)
		defer stop()

		idle, _ := net.Pipe()
		listener <- idle
		time.Sleep(time.Minute)
		synctest.Wait()
		require.Empty(t, output.String())

		server, client := net.Pipe()
		listener <- server
		_, _ = client.Write([]byte("plain text"))
		time.Sleep(time.Minute)
		synctest.Wait()
		require.Contains(t, output.String(), "TLS handshake error")
	})
}
