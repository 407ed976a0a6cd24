package security

import (
	"os"

	"golang.org/x/sys/windows"
)

// openLockFile opens a file beside path, because Windows locks no directory.
func openLockFile(path string) (*os.File, error) {
	return os.OpenFile(path+".lock", os.O_RDWR|os.O_CREATE, 0o660)
}

// lockFile waits for an exclusive lock, which ends when file is closed.
func lockFile(file *os.File) error {
	return windows.LockFileEx(windows.Handle(file.Fd()), windows.LOCKFILE_EXCLUSIVE_LOCK, 0, 1, 0, new(windows.Overlapped))
}
