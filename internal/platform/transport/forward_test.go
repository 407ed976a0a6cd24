package transport

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/series"
)

func startHTTPServer(t *testing.T, handler http.Handler) (address string) {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	return server.Listener.Addr().String()
}

func TestTunnelCarriesTheTokenOfTheClientAndTheRefusalOfTheOwner(t *testing.T) {
	sendResponse := FramedHandler(func(_ context.Context, conn *Conn) {
		conn.Send(&pb.WriteResponse{DurableCount: 3})
		conn.DiscardInput(time.Minute)
	})
	owner := startHTTPServer(t, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Header.Get("Authorization") == "Bearer write" {
			sendResponse.ServeHTTP(writer, request)
		} else {
			writer.WriteHeader(http.StatusForbidden)
		}
	}))
	forwarder := &Forwarder{IsPermitted: func(address string) bool { return address == owner }}
	address := startHTTPServer(t, forwarder)

	_, err := NewDialer(nil, "read").ForwardThrough(address).DialFramed(t.Context(), owner, WritePath)
	require.Equal(t, series.CodeForbidden, series.AsError(err).Code)

	conn, err := NewDialer(nil, "write").ForwardThrough(address).DialFramed(t.Context(), owner, WritePath)
	require.NoError(t, err)
	var response pb.WriteResponse
	require.NoError(t, conn.Receive(&response))
	require.EqualValues(t, 3, response.DurableCount)
	require.Positive(t, forwarder.CountTunnels())
	conn.Close()
	require.Eventually(t, func() bool { return forwarder.CountTunnels() == 0 }, 20*time.Second, time.Millisecond)
}

func TestTunnelToAnAddressThatIsNotPermittedFailsAsUnavailable(t *testing.T) {
	var isReached atomic.Bool
	other := startHTTPServer(t, http.HandlerFunc(func(http.ResponseWriter, *http.Request) { isReached.Store(true) }))
	forwarder := startHTTPServer(t, &Forwarder{IsPermitted: func(string) bool { return false }})
	_, err := NewDialer(nil, "").ForwardThrough(forwarder).DialFramed(t.Context(), other, WritePath)
	require.Equal(t, series.CodeUnavailable, series.AsError(err).Code)
	require.ErrorContains(t, err, "is not a current node")
	require.False(t, isReached.Load())
}

func TestTunnelWithARevokedTokenFailsAsUnauthorized(t *testing.T) {
	forwarder := startHTTPServer(t, http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { writer.WriteHeader(http.StatusUnauthorized) }))
	_, err := NewDialer(nil, "revoked").ForwardThrough(forwarder).DialFramed(t.Context(), forwarder, WritePath)
	require.Equal(t, series.CodeUnauthorized, series.AsError(err).Code)
}
