package transport

import (
	"bufio"
	"io"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestCloseDiscardsTheOutputThatThePeerHasNotReceived(t *testing.T) {
	listener, err := ListenTCP(t.Context(), "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	dialed, err := DialTCP(t.Context(), listener.Addr().String())
	require.NoError(t, err)
	peer, err := listener.Accept()
	require.NoError(t, err)
	defer peer.Close()
	conn, err := newConn(dialed, bufio.NewReader(dialed))
	require.NoError(t, err)

	conn.DiscardOutputOnClose()
	for conn.BacklogBytes() < 64<<20 {
		conn.SendFrame(make([]byte, 64<<10))
	}
	conn.Close()
	_, err = io.Copy(io.Discard, peer)
	require.ErrorIs(t, err, syscall.ECONNRESET)
}
