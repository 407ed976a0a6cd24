//go:build e2e

package etcdmember

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/platform/security"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/process/access"
)

func TestListenersKeepFewConnectionsWithoutACertificate(t *testing.T) {
	credentials, err := security.OpenLocalCredentials(t.TempDir())
	require.NoError(t, err)
	config := makeConfigs(t, "a")[0]
	stop, err := Start(t.Context(), config, access.Policy{Identity: credentials.Identity, Tokens: credentials.Tokens}, func(error) {})
	require.NoError(t, err)
	t.Cleanup(stop)
	const connectionCount, maxOpenCount = 600, 512
	for _, address := range []string{config.ClientListen, config.PeerListen} {
		closures := make(chan struct{}, connectionCount)
		for range connectionCount {
			conn, err := new(net.Dialer).DialContext(t.Context(), "tcp", address)
			require.NoError(t, err)
			t.Cleanup(func() { _ = conn.Close() })
			// A handshake record of 4 KiB arrives slowly, so that no read times out.
			_, _ = conn.Write([]byte{22, 3, 1, 16, 0})
			go task.System.Repeat(t.Context(), time.Second, func() { _, _ = conn.Write([]byte{0}) })
			go func() {
				_, _ = io.Copy(io.Discard, conn)
				closures <- struct{}{}
			}()
		}
		require.Eventually(t, func() bool { return len(closures) >= connectionCount-maxOpenCount }, 20*time.Second, 10*time.Millisecond, address)
	}
}
