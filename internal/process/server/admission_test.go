package server

import (
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/formats/table"
	"github.com/phasordb/phasordb/internal/pb/pbconnect"
	"github.com/phasordb/phasordb/internal/platform/admission"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/platform/transport"
)

func TestOnlyListedRequestsAvoidTheWaitUnderCongestion(t *testing.T) {
	for path, expectsWait := range map[string]bool{
		"/v1/future-endpoint": true, "/v1/write-ahead": true, pbconnect.QueryServiceQueryProcedure: true,
		"/v1/write": false, transport.AppendPath: false, pbconnect.JournalServiceSealProcedure: false,
	} {
		synctest.Test(t, func(t *testing.T) {
			controller := admission.NewController(task.System, 2)
			admission.StartSlowly(admission.WithController(t.Context(), controller))
			handler := admitRequests(controller, http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
				for range 4 {
					_, _ = response.Write(make([]byte, 1<<20))
				}
			}))
			start := time.Now()
			handler.ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodGet, path, nil))
			require.Equal(t, expectsWait, time.Since(start) > 0, path)
		})
	}
}

func TestArrowIsChargedAsCopiedBytes(t *testing.T) {
	durations := map[string]time.Duration{}
	for _, format := range []string{"arrow", "csv"} {
		synctest.Test(t, func(t *testing.T) {
			controller := admission.NewController(task.System, 2)
			admission.StartSlowly(admission.WithController(t.Context(), controller))
			handler := admitRequests(controller, http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
				response.Header().Set("Content-Type", table.Formats[format].MediaType)
				for range 4 {
					_, _ = response.Write(make([]byte, 1<<20))
				}
			}))
			start := time.Now()
			handler.ServeHTTP(httptest.NewRecorder(), httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/v1/raw", nil))
			durations[format] = time.Since(start)
		})
	}
	require.Positive(t, durations["arrow"])
	require.Less(t, 2*durations["arrow"], durations["csv"])
}
