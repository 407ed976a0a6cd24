//go:build e2e

package main

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"
)

func TestSuffixedNameIsCheckedWithoutTheScopeRead(t *testing.T) {
	c, suffix := startAuditedCluster(t), "@"+uuid.NewString()
	importColumn := func(token, name string) (string, error) {
		path := filepath.Join(t.TempDir(), "table.csv")
		require.NoError(t, os.WriteFile(path, []byte("time,"+name+"\n2024-01-01T00:00:00Z,1\n"), 0o600))
		return c.tryCommand(token, "import", path, "--prefix=", "--skip-stream-check")
	}
	output, err := importColumn("producer", "temperature"+suffix)
	require.NoError(t, err, output)
	output, err = importColumn("producer", "humidity"+suffix)
	require.Error(t, err)
	require.Contains(t, output, "does not end in @UUID")
	output, err = importColumn("producer", "north::humidity")
	require.NoError(t, err, output)
}
