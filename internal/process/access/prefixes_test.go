package access

import (
	"crypto/tls"
	"crypto/x509"
	"net/http"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/platform/delegation"
	"github.com/phasordb/phasordb/internal/platform/security"
)

type fixedMirror struct{ state *cluster.State }

func (m *fixedMirror) FindState() *cluster.State { return m.state }

func TestCallerWithPrefixes(t *testing.T) {
	local, err := security.OpenLocalCredentials(t.TempDir())
	require.NoError(t, err)
	grant := security.Grant{Scopes: []security.Scope{security.ScopeRead, security.ScopeWrite, security.ScopeDelete}, Prefixes: security.Prefixes{"a/"}}
	token, secret, err := security.NewToken("restricted", grant, 0)
	require.NoError(t, err)
	require.NoError(t, security.AddToken(local.TokensFile, token))
	mirror := &fixedMirror{cluster.NewState(1, 1)}
	mirror.state.Ranges[0].Epoch = 1
	policy := Policy{Identity: local.Identity, Tokens: local.Tokens, Cluster: mirror}
	getTokenStatus := func(target, secret string) int {
		return getStatus(policy, newRequest(target, "Authorization", "Bearer "+secret))
	}

	t.Run("ReachesOnlyFilteredRoutes", func(t *testing.T) {
		require.Equal(t, http.StatusForbidden, getTokenStatus("GET /v1/unlisted", secret))
		for pattern, required := range rules {
			target := strings.ReplaceAll(pattern, "{$}", "")
			if !strings.Contains(target, " ") {
				target = "POST " + target
			}
			expected := http.StatusForbidden
			if required.isFiltered {
				expected = http.StatusOK
			}
			require.Equal(t, expected, getTokenStatus(target, secret), target)
			if pattern != defaultPattern {
				delegated := newRequest(target).WithContext(security.WithCaller(t.Context(), security.Caller{Actor: "token:a", Prefixes: grant.Prefixes}))
				delegated.TLS = &tls.ConnectionState{VerifiedChains: [][]*x509.Certificate{{policy.Identity.Leaf()}}}
				delegation.SetHeader(delegated)
				require.Equal(t, expected, getStatus(policy, delegated), "%s on behalf of the token", target)
			}
		}
	})
	t.Run("WaitsForTheFinalization", func(t *testing.T) {
		mirror.state.FormatVersion = cluster.FormatVersion4
		require.Equal(t, http.StatusServiceUnavailable, getTokenStatus("GET /v1/raw", secret))
		require.Equal(t, http.StatusOK, getTokenStatus("GET /v1/raw", local.AdminToken))
	})
	t.Run("WaitsForTheConfigStore", func(t *testing.T) {
		mirror.state = nil
		require.Equal(t, http.StatusServiceUnavailable, getTokenStatus("GET /v1/raw", secret))
		require.Equal(t, http.StatusServiceUnavailable, getTokenStatus("GET /v1/raw", "phasordb_STORED"))
		require.Equal(t, http.StatusServiceUnavailable, getTokenStatus("GET /metrics", local.AdminToken), "it may be revoked")
	})
}
