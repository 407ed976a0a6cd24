package roles

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

// The kernel reports no sync, but nothing else opens these files.
func TestReplicaDirectoryHasItsFilesSynced(t *testing.T) {
	path, names := t.TempDir(), []string{"identity", "freed", "checkpoint", "segment-1-1"}
	for _, name := range names {
		require.NoError(t, os.WriteFile(filepath.Join(path, name), []byte(name), 0o600))
	}
	require.NoError(t, unix.Mkfifo(filepath.Join(path, "pipe"), 0o600)) // Opening it would block.
	descriptor, err := unix.InotifyInit1(unix.IN_NONBLOCK | unix.IN_CLOEXEC)
	require.NoError(t, err)
	defer unix.Close(descriptor)
	_, err = unix.InotifyAddWatch(descriptor, path, unix.IN_OPEN)
	require.NoError(t, err)

	directory, err := openReplicaDirectory(path)
	require.NoError(t, err)
	defer directory.Close()
	events := make([]byte, 4096)
	byteCount, err := unix.Read(descriptor, events)
	require.NoError(t, err)
	for _, name := range names {
		require.Contains(t, string(events[:byteCount]), name)
	}
}
