package transport

import (
	"errors"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestBothEndsOfAConnectionRetransmitEarly(t *testing.T) {
	listener, err := ListenTCP(t.Context(), "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	custom := NewDialer(nil, "")
	custom.SetDialFunc(new(net.Dialer).DialContext)
	for _, dialer := range []*Dialer{NewDialer(nil, ""), custom} {
		dialed, err := dialer.pool.DialContext(t.Context(), "tcp", listener.Addr().String())
		require.NoError(t, err)
		accepted, err := listener.Accept()
		require.NoError(t, err)
		for _, conn := range []net.Conn{dialed, accepted} {
			requireEarlyRetransmission(t, conn)
			require.NoError(t, conn.Close())
		}
	}
}

func requireEarlyRetransmission(t *testing.T, conn net.Conn) {
	file, err := conn.(*net.TCPConn).File()
	require.NoError(t, err)
	defer file.Close()
	isLinear, err := unix.GetsockoptInt(int(file.Fd()), unix.IPPROTO_TCP, unix.TCP_THIN_LINEAR_TIMEOUTS)
	require.NoError(t, err)
	require.Equal(t, 1, isLinear)
	timeout, err := unix.GetsockoptInt(int(file.Fd()), unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US)
	if !errors.Is(err, unix.ENOPROTOOPT) { // An older kernel lacks the option.
		require.Equal(t, minRetransmissionMicroseconds, timeout)
	}
}
