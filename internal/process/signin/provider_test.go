package signin

import (
	"crypto/rand"
	"crypto/rsa"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/coreos/go-oidc/v3/oidc/oidctest"
	"github.com/stretchr/testify/require"
)

// startProvider returns a node's view of a server whose token endpoint is handleToken, and a valid token.
func startProvider(t *testing.T, handleToken http.HandlerFunc) (_ *Provider, _ *httptest.Server, secret string) {
	key, err := rsa.GenerateKey(rand.Reader, 2048)
	require.NoError(t, err)
	handler := &oidctest.Server{PublicKeys: []oidctest.PublicKey{{PublicKey: key.Public(), KeyID: "1", Algorithm: oidc.RS256}}}
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.URL.Path != "/token" {
			handler.ServeHTTP(response, request)
			return
		}
		response.Header().Set("Content-Type", "application/json")
		handleToken(response, request)
	}))
	t.Cleanup(server.Close)
	handler.SetIssuer(server.URL)
	flags := Flags{Issuer: server.URL, ClientID: "phasordb", GroupsFile: writeGroupsFile(t, readersGrant), ClientSecretFile: writeGroupsFile(t, "secret")}
	provider, err := flags.Start(t.Context())
	require.NoError(t, err)
	require.Eventually(t, func() bool { return provider.discovered.Load().provider != nil }, time.Minute, time.Millisecond)
	claims := fmt.Sprintf(`{"iss": %q, "aud": "phasordb", "sub": "ana", "exp": %d, "groups": ["readers"]}`, server.URL, time.Now().Unix()+3600)
	return provider, server, oidctest.SignIDToken(key, "1", oidc.RS256, claims)
}

func newSignInRequest() *http.Request {
	request := httptest.NewRequest(http.MethodPost, Path, strings.NewReader("code=1&code_verifier=2&redirect_uri=3"))
	request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	return request
}

func TestKeysOfDiscoveryOutlastAnOutageOfTheProvider(t *testing.T) {
	provider, server, secret := startProvider(t, nil)
	server.Close()
	// The library caches the keys just after it has returned them.
	require.Eventually(t, func() bool {
		_, _, err := provider.Authenticate(t.Context(), secret)
		return err == nil
	}, 20*time.Second, 10*time.Millisecond)
}

func TestRefusedCodeIsSentOnce(t *testing.T) {
	var requestCount atomic.Int64
	provider, _, _ := startProvider(t, func(response http.ResponseWriter, _ *http.Request) {
		response.WriteHeader(http.StatusBadRequest)
		fmt.Fprintf(response, `{"error": "invalid_request", "error_description": "cause %d"}`, requestCount.Add(1))
	})
	_, err := provider.redeemCode(newSignInRequest())
	require.ErrorContains(t, err, "cause 1")
	require.EqualValues(t, 1, requestCount.Load())
}

func TestClientCanBeRegisteredForTheSecretInTheForm(t *testing.T) {
	var secret atomic.Value
	provider, _, expected := startProvider(t, func(response http.ResponseWriter, request *http.Request) {
		if request.PostFormValue("client_secret") != "secret" {
			response.WriteHeader(http.StatusUnauthorized)
			fmt.Fprint(response, `{"error": "invalid_client"}`)
			return
		}
		fmt.Fprintf(response, `{"access_token": "1", "id_token": %q}`, secret.Load())
	})
	secret.Store(expected)
	actual, err := provider.redeemCode(newSignInRequest())
	require.NoError(t, err)
	require.Equal(t, expected, actual["token"])
}
