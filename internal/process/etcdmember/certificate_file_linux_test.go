//go:build e2e

package etcdmember

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/platform/security"
	"github.com/phasordb/phasordb/internal/process/access"
)

func TestOutgoingRaftConnectionsUseTheLastValidCertificate(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	credentials, err := security.OpenLocalCredentials(directory)
	require.NoError(t, err)
	identity := credentials.Identity
	settings, err := newSettings(t.Context(), makeConfigs(t, "a")[0], access.Policy{Identity: identity, Tokens: credentials.Tokens})
	require.NoError(t, err)
	clientConfig, err := settings.PeerTLSInfo.ClientConfig() // As etcd's Raft transport calls it.
	require.NoError(t, err)
	original := identity.Leaf()

	other, err := security.OpenLocalCredentials(t.TempDir())
	require.NoError(t, err)
	otherKey, err := os.ReadFile(filepath.Join(other.Identity.Directory, security.KeyFileName))
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(identity.Directory, security.KeyFileName), otherKey, 0o600))
	time.Sleep(2 * security.ReloadInterval)
	presented, err := clientConfig.GetClientCertificate(nil)
	require.NoError(t, err)
	require.Equal(t, original.Raw, presented.Certificate[0])

	renewed, err := security.OpenLocalCredentials(directory)
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		presented, err := clientConfig.GetClientCertificate(nil)
		return err == nil && renewed.Identity.Leaf().Equal(presented.Leaf)
	}, time.Minute, retryDelay)
}
