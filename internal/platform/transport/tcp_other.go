//go:build !linux

package transport

import (
	"net"
	"syscall"
	"time"
)

// shortenRetransmissions has an effect only on Linux.
func shortenRetransmissions(_, _ string, _ syscall.RawConn) error { return nil }

// setUserTimeout needs TCP_USER_TIMEOUT, which only Linux has.
func setUserTimeout(net.Conn, time.Duration) {}

// isClosedByPeer needs POLLRDHUP, which only Linux has.
func isClosedByPeer(net.Conn) bool { return false }

// getMinRoundTrip needs TCP_INFO, which only Linux has.
func getMinRoundTrip(net.Conn) time.Duration { return 0 }
