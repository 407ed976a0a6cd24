package signin

import (
	"crypto"
	"crypto/rand"
	"crypto/rsa"
	"encoding/base64"
	"encoding/json"
	"maps"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"github.com/coreos/go-oidc/v3/oidc/oidctest"
	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/platform/security"
	"github.com/phasordb/phasordb/series"
)

const readersGrant = "[[grant]]\ngroup = 'readers'\nscopes = ['read']\n"

func writeGroupsFile(t *testing.T, content string) string {
	path := filepath.Join(t.TempDir(), "groups.toml")
	require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
	return path
}

func TestInvalidSettings(t *testing.T) {
	for content, expected := range map[string]string{
		readersGrant + "prefix = ['a/']":                                "4| prefix",
		readersGrant + "prefixes = []":                                  "omit that key",
		readersGrant + "prefixes = ['']":                                `grant 1 with group="readers": prefix=""`,
		readersGrant + "prefixes = ['a/*']":                             "without a wildcard",
		readersGrant + "prefixes = 'a/'":                                "4| prefixes",
		readersGrant + "[[grant]]":                                      "grant 2",
		"[[grant]]\ngroup = 'a'\nscopes = ['admin']\nprefixes = ['a/']": "takes no prefix",
	} {
		_, err := Flags{Issuer: "http://127.0.0.1:1", ClientID: "a", GroupsFile: writeGroupsFile(t, content)}.Start(t.Context())
		require.ErrorContains(t, err, expected)
	}
	_, err := Flags{Issuer: "http://provider.invalid", ClientID: "a", GroupsFile: "absent"}.Start(t.Context())
	require.ErrorContains(t, err, "expected an https URL")
}

func TestAuthenticate(t *testing.T) {
	key, err := rsa.GenerateKey(rand.Reader, 2048)
	require.NoError(t, err)
	otherKey, err := rsa.GenerateKey(rand.Reader, 2048)
	require.NoError(t, err)
	handler := &oidctest.Server{PublicKeys: []oidctest.PublicKey{{PublicKey: key.Public(), KeyID: "1", Algorithm: oidc.RS256}}}
	server := httptest.NewServer(handler)
	defer server.Close()
	handler.SetIssuer(server.URL)
	groups := "\uFEFF" + strings.ReplaceAll(readersGrant+"prefixes = ['a']\n", "\n", "\r\n")
	provider, err := Flags{Issuer: server.URL, ClientID: "phasordb", GroupsFile: writeGroupsFile(t, groups)}.Start(t.Context())
	require.NoError(t, err)
	require.Eventually(t, func() bool { return provider.discovered.Load().provider != nil }, time.Minute, time.Millisecond)
	signToken := func(key crypto.PrivateKey, changes map[string]any) string {
		claims := map[string]any{"iss": server.URL, "aud": "phasordb", "sub": "ana", "exp": time.Now().Unix() + 3600, "groups": []any{map[string]int{}, "readers"}}
		maps.Copy(claims, changes)
		encoded, err := json.Marshal(claims)
		require.NoError(t, err)
		return oidctest.SignIDToken(key, "1", oidc.RS256, string(encoded))
	}
	requireAccepted := func(secret string) {
		actor, actual, err := provider.Authenticate(t.Context(), secret)
		require.NoError(t, err)
		require.Equal(t, "oidc:ana", actor)
		require.Equal(t, []security.Grant{{Scopes: []security.Scope{security.ScopeRead}, Prefixes: security.Prefixes{"a/"}}}, actual)
	}
	requireRefused := func(expected series.Code, secret string) {
		_, grants, err := provider.Authenticate(t.Context(), secret)
		require.True(t, series.HasCode(err, expected), "the error is %v, expected the code %s", err, expected)
		require.Nil(t, grants)
	}
	valid := signToken(key, nil)
	requireAccepted(valid)
	requireAccepted(signToken(key, map[string]any{"groups": "readers"}))
	for _, changes := range []map[string]any{{"aud": "other"}, {"iss": server.URL + "/other"}, {"exp": time.Now().Unix() - 1}, {"exp": nil}} {
		requireRefused(series.CodeUnauthorized, signToken(key, changes))
	}
	for _, changes := range []map[string]any{{"groups": nil}, {"groups": []string{"Readers", "readers2"}}, {"sub": ""}} {
		requireRefused(series.CodeForbidden, signToken(key, changes))
	}
	requireRefused(series.CodeUnauthorized, signToken(otherKey, nil))
	requireRefused(series.CodeUnauthorized, base64.RawURLEncoding.EncodeToString([]byte(`{"alg":"none"}`))+"."+strings.Split(valid, ".")[1]+".")

	server.Close()
	requireAccepted(valid)
	requireRefused(series.CodeUnavailable, signToken(otherKey, nil))
}
