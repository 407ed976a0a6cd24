package store

import "github.com/phasordb/phasordb/internal/platform/vfs"

// ForgetFreedSpans makes the freed records of a disk missing until repair. The disk must have freed some, and no Store may have it open.
func ForgetFreedSpans(directory vfs.FS) error {
	if err := directory.Remove(freedName); err != nil {
		return err
	}
	return directory.SyncDirectory()
}
