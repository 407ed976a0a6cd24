package vfs_test

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/phasordb/phasordb/internal/platform/vfs"
)

func TestFileOfAReadOnlyFileSystemCanBeReadButNotChanged(t *testing.T) {
	path := t.TempDir()
	require.NoError(t, os.WriteFile(filepath.Join(path, "file"), []byte("content"), 0o600))
	if err := unix.Mount(path, path, "", unix.MS_BIND, ""); err != nil {
		t.Skipf("cannot mount: %v", err)
	}
	defer func() { require.NoError(t, unix.Unmount(path, unix.MNT_DETACH)) }()
	require.NoError(t, unix.Mount("", path, "", unix.MS_BIND|unix.MS_REMOUNT|unix.MS_RDONLY, ""))
	directory, err := vfs.OpenDirectory(path)
	require.NoError(t, err)
	defer directory.Close()

	content, err := vfs.ReadFile(directory, "file")
	require.NoError(t, err)
	require.Equal(t, "content", string(content))
	file, err := directory.Open("file")
	require.NoError(t, err)
	defer file.Close()
	_, err = file.WriteAt(content, 0)
	require.ErrorIs(t, err, unix.EROFS)
	require.ErrorIs(t, file.Sync(), unix.EROFS)
}
