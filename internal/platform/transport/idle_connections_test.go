package transport

import (
	"context"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestOpenConnectionsRenewsTheIdleOnesAndAddsTheMissing(t *testing.T) {
	var connectionCount atomic.Int32
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			connectionCount.Add(1)
		}
	}
	server.Start()
	t.Cleanup(server.Close)
	dialer := NewDialer(nil, "")
	dialer.pool.DialContext = new(net.Dialer).DialContext // A hedged dial would add connections on a busy host.
	defer dialer.Close()
	for _, expected := range []int{20, 20, 30} {
		OpenConnections(t.Context(), expected, func(ctx context.Context) {
			assert.NoError(t, dialer.CheckHealth(ctx, server.Listener.Addr().String()))
		})
		require.EqualValues(t, expected, connectionCount.Load())
	}
}
