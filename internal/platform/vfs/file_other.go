//go:build unix && !linux

package vfs

func (osFile) BypassCache() int { return 1 }
