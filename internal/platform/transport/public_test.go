package transport

import (
	"bytes"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/pb/pbconnect"
	"github.com/phasordb/phasordb/internal/platform/budget"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/series"
)

func TestOnlyLargeCallsAreRefusedWithoutMemory(t *testing.T) {
	pool := budget.NewPool(task.System, budget.Config{})
	require.NoError(t, pool.NewLease(nil).Grow(t.Context(), 1))
	for sizeBytes, isRefused := range map[int]bool{budget.MinBufferBytes: false, maxPublicRequestBytes: true} {
		source := io.NopCloser(bytes.NewReader(make([]byte, sizeBytes)))
		_, err := io.ReadAll(&meteredBody{ReadCloser: source, ctx: t.Context(), lease: pool.NewLease(nil)})
		require.Equal(t, isRefused, series.HasCode(err, series.CodeOverloaded), "sizeBytes=%d err=%v", sizeBytes, err)
	}
}

func TestWatchOfRoutesCannotHoldTheMemoryOfCalls(t *testing.T) {
	_, handler := NewCallLimiter()("", http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		_, err := io.ReadAll(request.Body)
		require.ErrorAs(t, err, new(*http.MaxBytesError))
	}))
	body := bytes.NewReader(make([]byte, budget.MinBufferBytes+1))
	handler.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, pbconnect.RoutingServiceWatchRoutesProcedure, body))
}

func TestOpenSubscriptionsDoNotExcludeFurtherOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		readErrors := make(chan error)
		_, handler := NewCallLimiter()("", http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
			_, err := io.ReadAll(request.Body)
			_, _ = response.Write([]byte("first response"))
			readErrors <- err
			<-t.Context().Done()
		}))
		for index := range 10 {
			body := bytes.NewReader(make([]byte, maxPublicRequestBytes))
			request := httptest.NewRequestWithContext(t.Context(), http.MethodPost, pbconnect.SubscriptionServiceSubscribeProcedure, body)
			go handler.ServeHTTP(httptest.NewRecorder(), request)
			require.NoError(t, <-readErrors, "subscription %d", index)
		}
	})
}
