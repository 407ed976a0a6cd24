//go:build e2e

package backends_test

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/internal/storage/objectstore/s3/s3test"
)

func TestS3Conforms(t *testing.T) {
	for name, startServer := range map[string]func(testing.TB) string{"SeaweedFS": s3test.StartServer, "MinIO": s3test.StartMinIO} {
		t.Run(name, func(t *testing.T) {
			storeURL := startServer(t)
			runConformanceSuite(t, openStore(t, storeURL))
			t.Run("RetryOfPutIfAbsentAfterALostReply", func(t *testing.T) { checkLostReply(t, storeURL) })
		})
	}
}

func checkLostReply(t *testing.T, storeURL string) {
	parsed, err := url.Parse(storeURL)
	require.NoError(t, err)
	endpoint, err := url.Parse(parsed.Query().Get("endpoint"))
	require.NoError(t, err)
	var requestCount atomic.Int32
	proxy := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if requestCount.Add(1) == 1 {
			defer panic(http.ErrAbortHandler) // It closes the connection.
			response = httptest.NewRecorder()
		}
		httputil.NewSingleHostReverseProxy(endpoint).ServeHTTP(response, request)
	}))
	defer proxy.Close()
	store := openStore(t, strings.Replace(storeURL, endpoint.String(), proxy.URL, 1))
	require.ErrorIs(t, store.PutIfAbsent(t.Context(), "link", []byte("first")), objectstore.ErrExists)
	require.ErrorIs(t, store.PutIfAbsent(t.Context(), "link", []byte("other")), objectstore.ErrExists)
	actual, err := store.ReadAt(t.Context(), "link", 0, len("first"))
	require.NoError(t, err)
	require.Equal(t, "first", string(actual))
}
