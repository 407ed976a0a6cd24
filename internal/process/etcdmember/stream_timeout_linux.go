package etcdmember

import (
	"net/netip"
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// shutDownSilentConnections ends each TCP connection of this process whose remote address
// isSelected, and that has carried no data for timeout. etcd exposes neither its dialer nor its connections.
func shutDownSilentConnections(isSelected func(remote netip.AddrPort) bool, timeout time.Duration) error {
	entries, err := os.ReadDir("/proc/self/fd")
	if err != nil {
		return err
	}
	isExpired := func(descriptor int) bool {
		return measureSilence(descriptor) >= timeout && isSelected(getRemoteAddress(descriptor))
	}
	for _, entry := range entries {
		descriptor, err := strconv.Atoi(entry.Name())
		if err != nil || !isExpired(descriptor) {
			continue
		}
		// The number of a descriptor can be reused at any time, so only a check of a duplicate is conclusive.
		duplicate, err := unix.FcntlInt(uintptr(descriptor), unix.F_DUPFD_CLOEXEC, 0)
		if err != nil {
			continue
		}
		if isExpired(duplicate) {
			_ = unix.Shutdown(duplicate, unix.SHUT_RDWR) // It fails only if the connection has ended.
		}
		_ = unix.Close(duplicate)
	}
	return nil
}

// measureSilence returns the time since a TCP socket last received data, or an acknowledgement of what it sent.
// It returns zero for any other descriptor.
func measureSilence(descriptor int) time.Duration {
	info, err := unix.GetsockoptTCPInfo(descriptor, unix.IPPROTO_TCP, unix.TCP_INFO)
	if err != nil {
		return 0
	}
	return time.Duration(min(info.Last_data_recv, info.Last_ack_recv)) * time.Millisecond
}

// getRemoteAddress returns the zero value unless descriptor is a connected IP socket.
func getRemoteAddress(descriptor int) netip.AddrPort {
	remote, _ := unix.Getpeername(descriptor) // It is nil after an error.
	switch remote := remote.(type) {
	case *unix.SockaddrInet4:
		return netip.AddrPortFrom(netip.AddrFrom4(remote.Addr), uint16(remote.Port))
	case *unix.SockaddrInet6:
		return netip.AddrPortFrom(netip.AddrFrom16(remote.Addr), uint16(remote.Port))
	default:
		return netip.AddrPort{}
	}
}
