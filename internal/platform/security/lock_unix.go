//go:build unix

package security

import (
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// openLockFile opens the directory of path. A file that one user creates could be inaccessible to the next.
func openLockFile(path string) (*os.File, error) { return os.Open(filepath.Dir(path)) }

// lockFile waits for an exclusive lock, which ends when file is closed.
func lockFile(file *os.File) error { return unix.Flock(int(file.Fd()), unix.LOCK_EX) }
