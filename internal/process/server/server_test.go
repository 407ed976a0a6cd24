package server

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

func TestStartingServerRefusesAWriteAsRetryableAndNotStored(t *testing.T) {
	env, response := &Environment{Mux: http.NewServeMux()}, httptest.NewRecorder()
	env.route(response, httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/v1/write", nil))
	for _, expected := range []string{`"code":"unavailable"`, `"retryable":true`, `"may_be_stored":false`} {
		if actual := response.Body.String(); response.Code != http.StatusServiceUnavailable || !strings.Contains(actual, expected) {
			t.Errorf("the reply is %d %q, expected 503 with %s", response.Code, actual, expected)
		}
	}
}
