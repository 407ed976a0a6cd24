package publisher

import (
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// countUnacknowledgedBytes returns the size of the written data that the peer's machine lacks, or 0 if that is unknown.
func countUnacknowledgedBytes(conn net.Conn) (byteCount int) {
	if socket, isSocket := conn.(syscall.Conn); isSocket {
		if raw, err := socket.SyscallConn(); err == nil {
			_ = raw.Control(func(descriptor uintptr) { byteCount, _ = unix.IoctlGetInt(int(descriptor), unix.SIOCOUTQ) })
		}
	}
	return byteCount
}
