package server

import "golang.org/x/sys/unix"

const reservedDescriptorCount = 8192

// reserveDescriptors grows the table of file descriptors at start-up. Linux doubles
// it on demand, and each time every new connection of the process waits for an RCU
// grace period. A takeover opens many connections. See journal/decisions/takeover.md.
func reserveDescriptors() {
	if descriptor, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, reservedDescriptorCount-1); err == nil {
		_ = unix.Close(descriptor)
	}
}
