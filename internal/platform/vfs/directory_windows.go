package vfs

import "errors"

// Durability depends on fsync of a directory, for which package os has no equivalent on Windows.
var errUnsupportedSystem = errors.New("durable directories are not supported on Windows")

// OpenDirectory fails on Windows.
func OpenDirectory(string) (FS, error) { return nil, errUnsupportedSystem }

// CreateDirectory fails on Windows.
func CreateDirectory(string) error { return errUnsupportedSystem }

// SyncPath fails on Windows.
func SyncPath(string) error { return errUnsupportedSystem }
