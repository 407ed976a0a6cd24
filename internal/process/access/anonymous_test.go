package access

import (
	"crypto/tls"
	"io"
	"net/http"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/platform/transport"
)

func startGuardedServer(t *testing.T, policy Policy) (address string) {
	t.Helper()
	listener, err := transport.ListenTCP(t.Context(), "127.0.0.1:0")
	require.NoError(t, err)
	handler := policy.Guard(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
	}), IgnoreRefusal)
	go func() { _ = transport.Serve(t.Context(), policy.WrapListener(listener), handler) }()
	return listener.Addr().String()
}

func TestStalledBodyWithoutCredentialsLosesItsConnection(t *testing.T) {
	t.Parallel()
	policy, _ := newSecurePolicy(t)
	address := startGuardedServer(t, policy)
	for _, target := range []string{"POST /v1/write", "GET /healthz"} {
		conn, err := (&tls.Dialer{Config: policy.Identity.NewAnonymousConfig()}).DialContext(t.Context(), "tcp", address)
		require.NoError(t, err)
		require.NoError(t, conn.SetDeadline(time.Now().Add(20*time.Second)))
		_, err = io.WriteString(conn, target+" HTTP/1.1\r\nHost: localhost\r\nContent-Length: 1\r\n\r\n")
		require.NoError(t, err)
		_, err = io.ReadAll(conn)
		_ = conn.Close()
		require.NotErrorIs(t, err, os.ErrDeadlineExceeded, target)
	}
}

func TestConcurrentAuthenticatedRequestsMayHaveLongURLsAndBodies(t *testing.T) {
	policy, secrets := newSecurePolicy(t)
	url := "https://" + startGuardedServer(t, policy) + "/v1/points?stream=" + strings.Repeat("s", 200_000)
	body := strings.Repeat(" ", 4<<20)
	var requests sync.WaitGroup
	for index := range 24 {
		requests.Go(func() {
			client := &http.Transport{TLSClientConfig: policy.Identity.NewAnonymousConfig(), ForceAttemptHTTP2: index%2 == 0}
			t.Cleanup(client.CloseIdleConnections)
			request, _ := http.NewRequestWithContext(t.Context(), http.MethodDelete, url, strings.NewReader(body))
			request.Header.Set("Authorization", "Bearer "+secrets["delete"])
			if response, err := client.RoundTrip(request); assert.NoError(t, err) {
				assert.Equal(t, http.StatusOK, response.StatusCode)
				_ = response.Body.Close()
			}
		})
	}
	requests.Wait()
}
