package access

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/pb/pbconnect"
	"github.com/phasordb/phasordb/internal/platform/httpreply"
	"github.com/phasordb/phasordb/internal/platform/security"
	"github.com/phasordb/phasordb/internal/platform/transport"
)

func TestRevocationEndsStalledTransfers(t *testing.T) {
	t.Parallel()
	local, err := security.OpenLocalCredentials(t.TempDir())
	require.NoError(t, err)
	policy := Policy{Identity: local.Identity, Tokens: local.Tokens}
	listener, err := transport.ListenTCP(t.Context(), "127.0.0.1:0")
	require.NoError(t, err)
	const requestCount = 4
	started, ended := make(chan struct{}, requestCount), make(chan struct{}, requestCount)
	handler := policy.Guard(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		started <- struct{}{}
		_, err := io.Copy(io.Discard, request.Body)
		for block := make([]byte, 1<<20); err == nil; {
			_ = http.NewResponseController(response).SetWriteDeadline(time.Now().Add(time.Hour))
			_, err = response.Write(block)
		}
		ended <- struct{}{}
	}), IgnoreRefusal)
	go func() { _ = transport.Serve(t.Context(), policy.WrapListener(listener), handler) }()

	for _, protocol := range []string{"http/1.1", "h2"} {
		config := local.Identity.NewAnonymousConfig()
		config.NextProtos = []string{protocol}
		connections := &http.Transport{TLSClientConfig: config, ForceAttemptHTTP2: protocol == "h2"}
		stalledBody, sender := io.Pipe()
		t.Cleanup(func() { _ = sender.Close() })
		for _, body := range []io.Reader{io.MultiReader(strings.NewReader("{"), stalledBody), nil} {
			request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, "https://"+listener.Addr().String()+"/v1/raw", body)
			require.NoError(t, err)
			request.Header.Set("Authorization", "Bearer "+local.AdminToken)
			go connections.RoundTrip(request) //nolint:errcheck // The reply stays unread until the test ends.
			<-started
		}
	}
	require.NoError(t, security.RevokeToken(local.TokensFile, "admin"))
	for index := range requestCount {
		select {
		case <-ended:
		case <-time.After(transport.BodyTimeout / 2):
			t.Fatalf("%d of %d requests have ended", index, requestCount)
		}
	}
}

// deadlineRecorder keeps the last deadlines that a handler has set.
type deadlineRecorder struct {
	*httptest.ResponseRecorder
	readDeadline, writeDeadline time.Time
}

func (r *deadlineRecorder) SetReadDeadline(deadline time.Time) error {
	r.readDeadline = deadline
	return nil
}

func (r *deadlineRecorder) SetWriteDeadline(deadline time.Time) error {
	r.writeDeadline = deadline
	return nil
}

func TestBodiesAndRepliesHaveDeadlines(t *testing.T) {
	policy, secrets := newSecurePolicy(t)
	handler := policy.Guard(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		httpreply.WriteJSON(response, http.StatusOK, "reply")
	}), IgnoreRefusal)
	for _, path := range []string{pbconnect.QueryServiceQueryProcedure, "/v1/write"} { // The second one is refused.
		request, recorder := newRequest("POST "+path, "Authorization", "Bearer "+secrets["read"]), &deadlineRecorder{ResponseRecorder: httptest.NewRecorder()}
		request.ContentLength = 1
		handler.ServeHTTP(recorder, request)
		require.NotZero(t, recorder.readDeadline, path)
		require.NotZero(t, recorder.writeDeadline, path)
	}
}
