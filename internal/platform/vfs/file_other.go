//go:build !linux

package vfs

func (osFile) BypassCache() int { return 1 }
