//go:build e2e

package etcdmember

import (
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/server/v3/storage/datadir"
)

func createEmptyFile(t *testing.T, path string) {
	t.Helper()
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
	require.NoError(t, os.WriteFile(path, nil, 0o600))
}

// Member a has an empty directory and knows only b, whose directory each case prepares.
func TestOnlyUnusedDirectoriesAllowTheCreationOfAConfigStore(t *testing.T) {
	t.Parallel()
	type step func(t *testing.T, directory string)
	createDatabase := func(t *testing.T, directory string) { createEmptyFile(t, datadir.ToBackendFileName(directory)) }
	createChecksum := func(t *testing.T, directory string) { createEmptyFile(t, getChecksumPath(directory)) }
	beginJoin := func(t *testing.T, directory string) { require.NoError(t, discardDisk(directory)) }
	beginCreation := func(t *testing.T, directory string) { require.NoError(t, removeInterruptedCreation(directory)) }
	for name, test := range map[string]struct {
		steps    []step
		expected action
	}{
		"empty":                     {nil, actionCreate},
		"two interrupted creations": {[]step{beginCreation, createDatabase, beginCreation, createDatabase}, actionCreate},
		"interrupted first join":    {[]step{beginJoin}, actionWait},
		"interrupted rejoin":        {[]step{createDatabase, beginJoin}, actionWait},
		"two interrupted rejoins":   {[]step{createDatabase, beginJoin, createDatabase, beginJoin, createDatabase}, actionWait},
		"voter without its log":     {[]step{createDatabase, createChecksum}, actionWait},
	} {
		t.Run(name, func(t *testing.T) {
			directory := t.TempDir()
			for _, runStep := range test.steps {
				runStep(t, directory)
			}
			s := &starter{
				Config:     Config{Name: "a", Peers: map[string]string{"a": "a", "b": "b"}},
				peerClient: &http.Client{Transport: fakePeers{"b": inspectDisk(directory)}},
			}
			actual, reason := chooseAction(s.Name, s.probePeers(t.Context(), diskState{}))
			require.Equal(t, test.expected, actual, reason)
		})
	}
}

// On a full disk, only discarding the member's state frees space. Here, a directory at its path fails the write of the voters.
func TestJoinFreesSpaceAlthoughItCannotWriteTheVoters(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	createEmptyFile(t, datadir.ToBackendFileName(directory))
	createEmptyFile(t, filepath.Join(directory, discardedName, "remainder"))
	createEmptyFile(t, filepath.Join(directory, joinVotersName, "entry"))
	s := &starter{Config: Config{DataDirectory: directory}}
	require.ErrorContains(t, s.discardDiskForJoin(nil), joinVotersName)
	require.NoDirExists(t, datadir.ToMemberDir(directory))
	entries, err := os.ReadDir(filepath.Join(directory, discardedName))
	require.NoError(t, err)
	require.Empty(t, entries)
}
