package transport

import (
	"net"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"
)

type closableConn struct {
	net.Conn
	isClosed bool
}

func (c *closableConn) Close() error {
	c.isClosed = true
	return nil
}

func TestConnectionBeyondTheLimitReplacesTheLeastValuableOne(t *testing.T) {
	for name, test := range map[string]struct {
		states      []http.ConnState
		closedIndex int
	}{
		"oldest idle":    {[]http.ConnState{http.StateActive, http.StateIdle, http.StateIdle}, 1},
		"oldest opening": {[]http.ConnState{http.StateActive, http.StateNew, http.StateNew}, 1},
		"newest request": {[]http.ConnState{http.StateNew, http.StateActive, http.StateActive}, 2},
		"framed stream":  {[]http.ConnState{http.StateHijacked, http.StateIdle, http.StateIdle}, -1},
	} {
		limiter := newConnectionLimiter(uint64(2 * len(test.states)))
		connections := make([]closableConn, len(test.states)+1)
		for index := range connections {
			limiter.recordState(&connections[index], http.StateNew)
			if index < len(test.states) {
				limiter.recordState(&connections[index], test.states[index])
			}
		}
		for index, conn := range connections {
			require.Equal(t, index == test.closedIndex, conn.isClosed, "%s: index=%d", name, index)
		}
	}
}

func TestStreamsDisplaceHTTPConnectionsDownToAnEighthOfTheDescriptors(t *testing.T) {
	limiter := newConnectionLimiter(16)
	connections := make([]closableConn, 8)
	for index := range connections {
		limiter.recordState(&connections[index], http.StateNew)
	}
	for range 6 {
		require.True(t, limiter.addStream(2, false))
	}
	require.False(t, limiter.addStream(1, false))
	for index, conn := range connections {
		require.Equal(t, index < 6, conn.isClosed, "index=%d", index)
	}
	limiter.removeStream(2)
	require.True(t, limiter.addStream(1, false))
}

func TestGatewaysGetAFurtherSixteenthOfTheDescriptors(t *testing.T) {
	limiter := newConnectionLimiter(32)
	require.True(t, limiter.addStream(24, false))
	require.False(t, limiter.addStream(1, false))
	require.True(t, limiter.addStream(2, true))
	require.False(t, limiter.addStream(1, true))
	require.Equal(t, 2, limiter.getMaxCount())
}
