//go:build unix && !linux

package vfs

func (osFile) BypassCache() int { return 1 }

// DropCache does nothing, because the other systems have no common call for it.
func (osFile) DropCache() error { return nil }
