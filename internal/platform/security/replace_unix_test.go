//go:build unix

package security

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestTokenCommandLeavesOnlyFilesOfThePreviousOwner(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "tokens.json")
	_, err := CreateToken(path, "first", []Scope{ScopeRead})
	require.NoError(t, err)
	expectedOwner := os.Geteuid()
	if expectedOwner == 0 { // Only root can act on the files of another user.
		expectedOwner = 65534
	}
	require.NoError(t, os.Chown(path, expectedOwner, -1))
	require.NoError(t, RevokeToken(path, "first"))

	var status syscall.Stat_t
	require.NoError(t, syscall.Stat(path, &status))
	require.EqualValues(t, expectedOwner, status.Uid)
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Len(t, entries, 1)
}
