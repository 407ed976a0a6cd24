package httpreply

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/phasordb/phasordb/series"
)

func TestClosedClientOfAStoppingServerIsRetryable(t *testing.T) {
	response := httptest.NewRecorder()
	WriteError(response, &series.Error{Code: series.CodeClosed, Message: "closed", MayBeStored: true})
	const expected = `{"code":"unavailable","message":"closed","retryable":true,"may_be_stored":true}` + "\n"
	if actual := response.Body.String(); response.Code != http.StatusServiceUnavailable || actual != expected {
		t.Errorf("the reply is %d %s, expected 503 %s", response.Code, actual, expected)
	}
}
