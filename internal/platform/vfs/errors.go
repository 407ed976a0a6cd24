package vfs

import (
	"errors"
	"fmt"
	"syscall"
)

// ErrLocked is returned by OpenDirectory for a directory that is already open.
var ErrLocked = errors.New("directory is in use by another process")

// IsOutOfDescriptors reports whether err is the limit of the process or the system on open files. That says nothing about the disk.
func IsOutOfDescriptors(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE)
}

// ErrDiskFull marks a creation, write or rename that failed for lack of space. Unlike a failed
// sync, whatever its error number, that leaves all earlier data intact and may be repeated.
var ErrDiskFull = errors.New("the disk is full")

// MarkDiskFull adds ErrDiskFull to err if that reports a lack of space. err must not be the result of a sync.
func MarkDiskFull(err error) error {
	if isOutOfSpace(err) {
		return fmt.Errorf("%w: %w", ErrDiskFull, err)
	}
	return err
}

func isOutOfSpace(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}
