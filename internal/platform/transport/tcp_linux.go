package transport

import (
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// minRetransmissionMicroseconds replaces the default of 200 ms. It is the
// lowest value that a kernel with a 100 Hz timer accepts.
const minRetransmissionMicroseconds = 20_000

// shortenRetransmissions is a net.Dialer.Control. It ignores the refusal of an option, as by Linux before 6.15.
func shortenRetransmissions(_, _ string, raw syscall.RawConn) error {
	return raw.Control(func(descriptor uintptr) {
		// The kernel also keeps delayed acknowledgements below this timeout.
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US, minRetransmissionMicroseconds)
		// With few packets in flight, the first six timeouts do not double.
		_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_THIN_LINEAR_TIMEOUTS, 1)
	})
}

// setUserTimeout makes conn fail with ETIMEDOUT once sent data has been unacknowledged for timeout, unless that is 0. It has no effect unless conn is TCP.
func setUserTimeout(conn net.Conn, timeout time.Duration) {
	if raw := findRawConn(conn); raw != nil {
		_ = raw.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(timeout.Milliseconds()))
		})
	}
}

// isClosedByPeer reports whether the end of the input of conn has arrived, even behind unread bytes. It is false unless conn is TCP.
func isClosedByPeer(conn net.Conn) (isClosed bool) {
	if raw := findRawConn(conn); raw != nil {
		_ = raw.Control(func(descriptor uintptr) {
			eventCount, _ := unix.Poll([]unix.PollFd{{Fd: int32(descriptor), Events: unix.POLLRDHUP}}, 0)
			isClosed = eventCount > 0
		})
	}
	return isClosed
}

// getMinRoundTrip returns zero unless conn is TCP. The kernel measures it, so the load of the processes hardly affects it.
func getMinRoundTrip(conn net.Conn) (roundTrip time.Duration) {
	if raw := findRawConn(conn); raw != nil {
		_ = raw.Control(func(descriptor uintptr) {
			if info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO); err == nil {
				roundTrip = time.Duration(max(info.Min_rtt, 1)) * time.Microsecond
			}
		})
	}
	return roundTrip
}
