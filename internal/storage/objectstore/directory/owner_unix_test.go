//go:build unix

package directory

import (
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestObjectAndItsDirectoriesBelongToTheOwnerOfTheStore(t *testing.T) {
	root, expectedUserID := t.TempDir(), os.Geteuid()
	if expectedUserID == 0 {
		expectedUserID = 65534
		require.NoError(t, os.Chown(root, expectedUserID, expectedUserID))
	}
	store, err := Open(root)
	require.NoError(t, err)
	require.NoError(t, store.Put(t.Context(), "audit/restore/entry", []byte{1}))
	for _, name := range []string{"audit", "audit/restore", "audit/restore/entry"} {
		var status syscall.Stat_t
		require.NoError(t, syscall.Stat(filepath.Join(root, name), &status))
		require.EqualValues(t, expectedUserID, status.Uid, name)
	}
}
