package vfs

import "errors"

// ErrLocked is returned by OpenDirectory for a directory that is already open.
var ErrLocked = errors.New("directory is in use by another process")
