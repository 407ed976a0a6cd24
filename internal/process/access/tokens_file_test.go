package access

import (
	"crypto/tls"
	"crypto/x509"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb/pbconnect"
	"github.com/phasordb/phasordb/internal/platform/security"
	"github.com/phasordb/phasordb/internal/platform/task"
)

func TestTokensFailClosedAndRetryablyWithoutTheirFile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		local, err := security.OpenLocalCredentials(t.TempDir())
		require.NoError(t, err)
		policy := Policy{Identity: local.Identity, Tokens: local.Tokens}
		write := newRequest("POST /v1/write", "Authorization", "Bearer "+local.AdminToken)
		call := newRequest("POST "+pbconnect.QueryServiceQueryProcedure, "Authorization", "Bearer "+local.AdminToken)
		certified := newRequest("POST /v1/write")
		certified.TLS = &tls.ConnectionState{VerifiedChains: [][]*x509.Certificate{{policy.Identity.Leaf()}}}

		require.NoError(t, os.Rename(local.TokensFile, local.TokensFile+".moved"))
		time.Sleep(2 * security.ReloadInterval)
		require.Equal(t, http.StatusOK, getStatus(policy, write))
		require.ErrorIs(t, policy.Tokens.CheckFile(), os.ErrNotExist)
		policy.Guard(http.HandlerFunc(func(_ http.ResponseWriter, stream *http.Request) {
			require.False(t, task.System.Sleep(stream.Context(), time.Minute), "the open request has not ended")
		}), IgnoreRefusal).ServeHTTP(httptest.NewRecorder(), write)
		require.Equal(t, http.StatusServiceUnavailable, getStatus(policy, write))
		require.Equal(t, http.StatusServiceUnavailable, getStatus(policy, call))
		require.Equal(t, http.StatusOK, getStatus(policy, certified))

		require.NoError(t, os.Rename(local.TokensFile+".moved", local.TokensFile))
		time.Sleep(2 * security.ReloadInterval)
		require.Equal(t, http.StatusOK, getStatus(policy, write))
	})
}

// Coordinators that have lost their disks create such a state, and a restore then returns the stored tokens.
func TestUnknownTokenIsRetryableInAnUnusedCluster(t *testing.T) {
	local, err := security.OpenLocalCredentials(t.TempDir())
	require.NoError(t, err)
	state := cluster.NewState(1, 1)
	policy := Policy{Identity: local.Identity, Tokens: local.Tokens, Cluster: &fixedMirror{state: state}}
	write := newRequest("POST /v1/write", "Authorization", "Bearer stored")
	require.Equal(t, http.StatusServiceUnavailable, getStatus(policy, write))
	metrics := newRequest("GET /metrics", "Authorization", "Bearer "+local.AdminToken)
	require.Equal(t, http.StatusServiceUnavailable, getStatus(policy, metrics), "the lost state may have revoked a token of the file")
	state.Ranges[0].Epoch = 1
	require.Equal(t, http.StatusOK, getStatus(policy, metrics))
	require.Equal(t, http.StatusUnauthorized, getStatus(policy, write))
}
