package transport

import (
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/phasordb/phasordb/internal/pb"
)

func getSocketOption(t *testing.T, c *Conn, option int) int {
	c.socket.descriptorMutex.RLock()
	defer c.socket.descriptorMutex.RUnlock()
	value, err := unix.GetsockoptInt(c.socket.descriptor, unix.SOL_SOCKET, option)
	require.NoError(t, err)
	return value
}

func TestSendBufferIsRequestedOnlyIfItExceedsTheTunedOne(t *testing.T) {
	require.Equal(t, 8<<20, selectSendBufferBytes(4<<20, 4<<20))
	require.Equal(t, maxSendBufferBytes, selectSendBufferBytes(1<<30, 4<<20))
	require.Zero(t, selectSendBufferBytes(212_992, 4<<20))
	require.Zero(t, selectSendBufferBytes(1<<30, 64<<20))
	require.Zero(t, selectSendBufferBytes(212_992, 0), "the tuned size is unknown")
}

func TestLargeBacklogEnlargesTheSendBuffer(t *testing.T) {
	sender, _ := connectPair(t)
	sender.Send(&pb.AppendRequest{Round: 1})
	require.False(t, sender.hasLargeSendBuffer)
	sender.Send(&pb.AppendRequest{Padding: make([]byte, largeBacklogBytes)})
	require.True(t, sender.hasLargeSendBuffer)
	require.GreaterOrEqual(t, getSocketOption(t, sender, unix.SO_SNDBUF), getSendBufferBytes())
}

func TestEnlargedReceiveWindowStillDeliversASmallFrame(t *testing.T) {
	sender, receiver := connectPair(t)
	receiver.EnlargeReceiveWindow()
	expected := min(largeReceiveWindowBytes, readLastSysctlNumber("net/ipv4/tcp_rmem")/2)
	require.GreaterOrEqual(t, getSocketOption(t, receiver, unix.SO_RCVBUF), expected)
	require.Equal(t, 1, getSocketOption(t, receiver, unix.SO_RCVLOWAT))
	sender.Send(&pb.AppendRequest{Round: 1})
	require.NoError(t, receiver.Receive(new(pb.AppendRequest)))
}
