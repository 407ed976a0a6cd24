//go:build unix

package security

import (
	"os"

	"golang.org/x/sys/unix"
)

// lockFile waits for an exclusive lock, which ends when file is closed.
func lockFile(file *os.File) error { return unix.Flock(int(file.Fd()), unix.LOCK_EX) }
