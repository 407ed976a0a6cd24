package access

import (
	"crypto/tls"
	"crypto/x509"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"github.com/phasordb/phasordb/internal/pb/pbconnect"
	"github.com/phasordb/phasordb/internal/platform/security"
	"github.com/phasordb/phasordb/internal/platform/transport"
)

// newRequest takes a method and a path, and then header names and values.
func newRequest(methodAndPath string, headers ...string) *http.Request {
	method, path, _ := strings.Cut(methodAndPath, " ")
	request := httptest.NewRequest(method, "http://127.0.0.1:8420"+path, nil)
	for pair := range slices.Chunk(headers, 2) {
		if request.Header.Set(pair[0], pair[1]); pair[0] == "Host" {
			request.Host = pair[1]
		}
	}
	return request
}

// getStatus returns 200 if the guard passes the request on.
func getStatus(policy Policy, request *http.Request) int {
	recorder := httptest.NewRecorder()
	policy.Guard(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}), IgnoreRefusal, "db1:8420").ServeHTTP(recorder, request)
	return recorder.Code
}

func newSecurePolicy(t *testing.T) (policy Policy, secrets map[string]string) {
	t.Helper()
	local, err := security.OpenLocalCredentials(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	secrets = map[string]string{"admin": local.AdminToken}
	for _, name := range []string{"read", "write", "delete"} {
		if secrets[name], err = security.CreateToken(local.TokensFile, name, []security.Scope{security.Scope(name)}); err != nil {
			t.Fatal(err)
		}
	}
	if policy, err = LoadPolicy(local.Identity.Directory, local.TokensFile, false); err != nil {
		t.Fatal(err)
	}
	return policy, secrets
}

func TestEachPathAcceptsExactlyItsScopes(t *testing.T) {
	policy, secrets := newSecurePolicy(t)
	for accepted, requests := range map[string][]string{
		"anonymous read write delete admin": {"GET /", "GET /assets/main.js", "GET /healthz", "GET /health", "HEAD /ping"},
		"read write delete admin":           {"POST " + pbconnect.RoutingServiceWatchRoutesProcedure, "GET " + transport.ForwardPath},
		"read admin": {"GET /v1/raw", "POST /v1/batch/windows", "GET /v1/streams", "GET /v1/status", "GET /metrics",
			"POST " + pbconnect.QueryServiceQueryProcedure, "GET /assets/../v1/raw"},
		"write admin":        {"POST /v1/write", "POST /v1/%77rite", "POST /write", "POST /api/v2/write"},
		"delete admin":       {"DELETE /v1/points", "DELETE /v1/streams"},
		"write delete admin": {"GET " + transport.WritePath, "GET " + transport.AggregatePath},
		"admin": {"GET " + transport.AppendPath, "POST " + pbconnect.JournalServiceSealProcedure, "POST " + pbconnect.JournalServiceAttestProcedure,
			"POST " + pbconnect.NodeServiceHandOffProcedure, "GET /debug/pprof/", "GET /assets/../debug/pprof/", "POST /", "GET /v1/unlisted", "CONNECT /",
			"GET /v1/audit", "POST " + pbconnect.AuditServiceStoreAuditEntriesProcedure, "PATCH /v1/streams", "POST /v1/conflicts/prefer",
			"POST " + pbconnect.StorageServicePreferRunProcedure, "POST " + pbconnect.StorageServicePreferOwnRunProcedure},
	} {
		for _, target := range requests {
			for _, name := range []string{"anonymous", "read", "write", "delete", "admin"} {
				expected := http.StatusForbidden
				if strings.Contains(accepted, name) {
					expected = http.StatusOK
				} else if name == "anonymous" {
					expected = http.StatusUnauthorized
				}
				if actual := getStatus(policy, newRequest(target, "Authorization", "Bearer "+secrets[name])); actual != expected {
					t.Errorf("%s as %s returned %d, expected %d", target, name, actual, expected)
				}
			}
		}
	}
}

func TestCredentialForms(t *testing.T) {
	policy, secrets := newSecurePolicy(t)
	basic, verified, unverified := newRequest("POST /write"), newRequest("POST /write"), newRequest("POST /write")
	basic.SetBasicAuth("any", secrets["write"])
	verified.TLS = &tls.ConnectionState{VerifiedChains: [][]*x509.Certificate{{policy.Identity.Leaf()}}}
	unverified.TLS = &tls.ConnectionState{PeerCertificates: []*x509.Certificate{policy.Identity.Leaf()}}
	for request, expected := range map[*http.Request]int{
		basic: 200, verified: 200, unverified: 401,
		newRequest("POST /write", "Authorization", "Token "+secrets["write"]):      200,
		newRequest("POST /write", "Authorization", "bearer "+secrets["write"]):     200,
		newRequest("POST /write", "Authorization", "Bearer "+secrets["write"]+"A"): 401,
		newRequest("POST /write?p=" + secrets["write"]):                            401,
	} {
		if actual := getStatus(policy, request); actual != expected {
			t.Errorf("a request with headers %v and TLS %v returned %d, expected %d", request.Header, request.TLS, actual, expected)
		}
	}
}

func TestPagesOfOtherOriginsAreRefusedWithoutTLS(t *testing.T) {
	for request, expected := range map[*http.Request]int{
		newRequest("POST /v1/write"): 200,
		newRequest("POST /v1/write", "Sec-Fetch-Site", "same-origin", "Origin", "http://127.0.0.1:8420"): 200,
		newRequest("POST /v1/write", "Host", "localhost:8420"):                                           200,
		newRequest("POST /v1/write", "Host", "[::1]:8420"):                                               200,
		newRequest("POST /v1/write", "Host", "DB1:8420"):                                                 200,
		newRequest("GET /", "Sec-Fetch-Site", "cross-site"):                                              200,
		newRequest("GET /v1/raw", "Sec-Fetch-Site", "cross-site"):                                        200,
		newRequest("POST /v1/write", "Sec-Fetch-Site", "cross-site"):                                     403,
		newRequest("POST /write", "Sec-Fetch-Site", "same-site"):                                         403,
		newRequest("POST /write", "Origin", "http://127.0.0.1:3000"):                                     403,
		newRequest("POST /write", "Origin", "null"):                                                      403,
		newRequest("GET /debug/pprof/profile", "Sec-Fetch-Site", "cross-site"):                           403,
		newRequest("POST "+pbconnect.NodeServiceHandOffProcedure, "Origin", "http://other.example"):      403,
		newRequest("GET /v1/raw", "Host", "rebound.example:8420", "Sec-Fetch-Site", "same-origin"):       403,
		newRequest("POST /v1/write", "Host", "127.0.0.1.example", "Origin", "http://127.0.0.1.example"):  403,
	} {
		if actual := getStatus(Policy{}, request); actual != expected {
			t.Errorf("%s %s with headers %v returned %d, expected %d", request.Method, request.URL.Path, request.Header, actual, expected)
		}
	}
	for host, expected := range map[string]int{"alias.example:8420": 200, "db1": 200, "rebound.example": 403} {
		policy := Policy{Insecure: true, AllowedHosts: "other.example,alias.example"}
		if actual := getStatus(policy, newRequest("POST /v1/write", "Host", host)); actual != expected {
			t.Errorf("an insecure server returned %d for host=%s, expected %d", actual, host, expected)
		}
	}
	if actual := getStatus(Policy{Insecure: true}, newRequest("POST /v1/write", "Sec-Fetch-Site", "cross-site")); actual != 403 {
		t.Errorf("an insecure server returned %d for a cross-site write, expected 403", actual)
	}
}

func TestOnlyLoopbackListenersArePermittedByDefault(t *testing.T) {
	secure, _ := newSecurePolicy(t)
	for address, isLoopback := range map[string]bool{"127.0.0.1:1": true, "[::1]:1": true, "localhost:1": true,
		":1": false, "0.0.0.0:1": false, "[::]:1": false, "192.0.2.1:1": false} {
		for policy, expected := range map[Policy]bool{{}: isLoopback, {Insecure: true}: true, secure: true} {
			if err := policy.CheckListenAddress("--listen", address); (err == nil) != expected {
				t.Errorf("policy %+v returned %v for %s, expected permission %v", policy, err, address, expected)
			}
		}
	}
}
