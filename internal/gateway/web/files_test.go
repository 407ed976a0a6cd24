package web_test

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/phasordb/phasordb/internal/gateway/web"
)

func TestFilesAreServedWithAContentSecurityPolicy(t *testing.T) {
	mux := http.NewServeMux()
	web.Register(mux)
	for path, expected := range map[string]int{"/": 200, "/assets/main.js": 200, "/assets/vendor/LICENSE": 200, "/assets/": 404, "/other": 404} {
		recorder := httptest.NewRecorder()
		mux.ServeHTTP(recorder, httptest.NewRequest(http.MethodGet, path, nil))
		if policy := recorder.Header().Get("Content-Security-Policy"); recorder.Code != expected || (expected == 200 && !strings.HasPrefix(policy, "default-src 'none'")) {
			t.Errorf("GET %s returned %d with policy %q, expected %d", path, recorder.Code, policy, expected)
		}
	}
}
