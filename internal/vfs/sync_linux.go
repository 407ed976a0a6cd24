package vfs

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// Sync calls fdatasync, which omits the metadata write when the size is
// unchanged. Other systems use the embedded (*os.File).Sync.
func (f osFile) Sync() error {
	connection, err := f.SyscallConn()
	if err != nil {
		return err
	}
	var syncErr error
	err = connection.Control(func(descriptor uintptr) {
		for syncErr = unix.EINTR; errors.Is(syncErr, unix.EINTR); {
			syncErr = unix.Fdatasync(int(descriptor))
		}
	})
	if err = errors.Join(err, syncErr); err != nil {
		return &os.PathError{Op: "fdatasync", Path: f.Name(), Err: err}
	}
	return nil
}
