//go:build e2e

package httpapi

import (
	"context"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/dev/localcluster"
)

// silentConn receives nothing once isSilent returns true, not even the end of the connection.
type silentConn struct {
	net.Conn
	isSilent func() bool
	isClosed atomic.Bool
}

func (c *silentConn) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	if !c.isSilent() {
		return count, err
	}
	for !c.isClosed.Load() {
		time.Sleep(100 * time.Millisecond)
	}
	return 0, net.ErrClosed
}

func (c *silentConn) Close() error {
	c.isClosed.Store(true)
	return c.Conn.Close()
}

func TestUndoLeavesSilentPath(t *testing.T) {
	s := startTestServer(t, localcluster.Config{NodeCount: 3})
	var silentAddress atomic.Value
	connection, err := client.Connect(t.Context(), s.cluster.URL(), client.Options{
		DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			conn, err := new(net.Dialer).DialContext(ctx, network, address)
			return &silentConn{Conn: conn, isSilent: func() bool { return silentAddress.Load() == address }}, err
		},
	})
	require.NoError(t, err)
	defer connection.Close()
	owners := connection.Owners()
	require.NotEmpty(t, owners)
	silentAddress.Store(owners[0].Address)

	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	var calls sync.WaitGroup
	for range 24 { // Each call starts at a random node. Any reply ends it.
		calls.Go(func() { _ = connection.UndoDeletions(ctx, nil) })
	}
	calls.Wait()
	require.NoError(t, ctx.Err())
}
