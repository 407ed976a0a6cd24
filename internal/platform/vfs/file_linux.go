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

func (f osFile) DropCache() error {
	connection, err := f.SyscallConn()
	if err != nil {
		return err
	}
	var adviceErr error
	err = connection.Control(func(descriptor uintptr) { adviceErr = unix.Fadvise(int(descriptor), 0, 0, unix.FADV_DONTNEED) })
	if err = errors.Join(err, adviceErr); err != nil && !errors.Is(err, errors.ErrUnsupported) {
		return &os.PathError{Op: "fadvise", Path: f.Name(), Err: err}
	}
	return nil
}

// directAlignment is a multiple of the sector size of common disks.
const directAlignment = 4096

func (f osFile) BypassCache() (alignment int) {
	alignment = 1
	if connection, err := f.SyscallConn(); err == nil {
		_ = connection.Control(func(descriptor uintptr) {
			var status unix.Statx_t
			if unix.Statx(int(descriptor), "", unix.AT_EMPTY_PATH, unix.STATX_DIOALIGN, &status) != nil ||
				status.Dio_offset_align == 0 || max(status.Dio_offset_align, status.Dio_mem_align) > directAlignment {
				return
			}
			if _, err := unix.FcntlInt(descriptor, unix.F_SETFL, unix.O_DIRECT); err == nil {
				alignment = directAlignment
			}
		})
	}
	return alignment
}
