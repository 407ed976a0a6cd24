//go:build !linux

package transport

import "syscall"

// shortenRetransmissions has an effect only on Linux.
func shortenRetransmissions(_, _ string, _ syscall.RawConn) error { return nil }
