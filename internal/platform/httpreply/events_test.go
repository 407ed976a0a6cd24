package httpreply

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/series"
)

func TestEventSourceReceivesARetryableErrorAsAnEvent(t *testing.T) {
	for _, test := range []struct {
		accept   string
		code     series.Code
		expected int
	}{
		{EventStreamType, series.CodeUnavailable, http.StatusOK},
		{EventStreamType, series.CodeOverloaded, http.StatusOK},
		{EventStreamType, series.CodeNotFound, http.StatusNotFound},
		{"*/*", series.CodeUnavailable, http.StatusServiceUnavailable},
	} {
		request, response := httptest.NewRequestWithContext(t.Context(), http.MethodGet, "/v1/subscribe", nil), httptest.NewRecorder()
		request.Header.Set("Accept", test.accept)
		WriteRequestError(response, request, series.Errorf(test.code, "refused"))
		require.Equal(t, test.expected, response.Code, "%+v", test)
		require.Equal(t, test.expected == http.StatusOK, strings.HasPrefix(response.Body.String(), "event: error\n"), "%+v", test)
	}
}
