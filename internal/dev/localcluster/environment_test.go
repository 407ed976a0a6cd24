//go:build e2e

package localcluster_test

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/test/clustertest"
)

func TestServersIgnoreTheClusterOfTheEnvironment(t *testing.T) {
	other := clustertest.Start(t, localcluster.Config{NodeCount: 1})
	t.Setenv("PHASORDB_ETCD", strings.Join(other.EtcdEndpoints(), ","))
	t.Setenv("PHASORDB_TLS_DIR", filepath.Join(t.TempDir(), "absent"))
	t.Setenv("PHASORDB_TOKENS_FILE", filepath.Join(t.TempDir(), "absent"))
	started := clustertest.Start(t, localcluster.Config{NodeCount: 1})
	require.True(t, started.LoadConfigStore(t.Context()).Snapshot().IsUsed(), "a controller has assigned the ranges")
}
