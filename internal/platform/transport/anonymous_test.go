package transport

import (
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

type pipeAcceptor struct {
	net.Listener
	lastClient net.Conn
}

func (l *pipeAcceptor) Accept() (server net.Conn, _ error) {
	server, l.lastClient = net.Pipe()
	return server, nil
}

func TestAnonymousConnectionsReadFewBytesAndExpire(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		acceptor := &pipeAcceptor{}
		listener := NewGuardedListener(acceptor, &tls.Config{})
		var peers []*anonymousPeer
		input := make([]byte, 2*maxAnonymousReadBytes)
		for range 3 * maxLargeReaders {
			conn, _ := listener.Accept()
			peers = append(peers, findPeer(conn))
			go func(client net.Conn) { _, _ = client.Write(input) }(acceptor.lastClient)
			go func() { _, _ = io.Copy(io.Discard, conn.(*tls.Conn).NetConn()) }()
		}
		synctest.Wait()
		actual := map[int64]int{}
		for _, peer := range peers {
			actual[peer.readBytes.Load()]++
		}
		require.Equal(t, map[int64]int{maxAnonymousReadBytes: maxLargeReaders, anonymousReadBytes: 2 * maxLargeReaders}, actual)
		time.Sleep(anonymousTimeout)
		synctest.Wait()
		require.Zero(t, peers[0].pool.peers.Len())
		require.Empty(t, peers[0].pool.largeReaders)
	})
}

// TLS decrypts only whole records, so the credentials are unreadable until the body in their record has been read.
func TestLargestFirstRecordNeedsNoPermit(t *testing.T) {
	const handshakeBytes, recordBytes = 6 << 10, 5 + 16<<10 + 256
	synctest.Test(t, func(t *testing.T) {
		acceptor := &pipeAcceptor{}
		conn, _ := NewGuardedListener(acceptor, &tls.Config{}).Accept()
		peer, records := findPeer(conn), conn.(*tls.Conn).NetConn()
		defer records.Close()
		for range maxLargeReaders {
			peer.pool.largeReaders <- struct{}{}
		}
		go func() {
			_, _ = acceptor.lastClient.Write(make([]byte, handshakeBytes+recordBytes))
			_, _ = acceptor.lastClient.Write(make([]byte, maxAnonymousReadBytes))
		}()
		_, err := io.ReadFull(records, make([]byte, handshakeBytes+recordBytes))
		require.NoError(t, err)
		go func() { _, _ = io.Copy(io.Discard, records) }()
		synctest.Wait()
		require.EqualValues(t, anonymousReadBytes, peer.readBytes.Load())
	})
}

func TestAnonymousConnectionsEvictNoAuthenticatedRequest(t *testing.T) {
	listener, limiter := NewGuardedListener(&pipeAcceptor{}, &tls.Config{}), newConnectionLimiter(2*16)
	var authenticated []net.Conn
	for index := range 100 {
		conn, _ := listener.Accept()
		limiter.recordState(conn, http.StateNew)
		limiter.recordState(conn, http.StateActive)
		if index%10 == 0 {
			findPeer(conn).leavePool()
			authenticated = append(authenticated, conn)
		}
	}
	require.Len(t, limiter.connections, 16)
	for index, conn := range authenticated {
		require.True(t, limiter.removeConnection(conn), "index=%d", index)
	}
}

func TestLargestAnonymousPeerIsSelectedWhenRequestsExceedTheirMemory(t *testing.T) {
	pool := newAnonymousPool(2)
	small, large := pool.newPeer(&closableConn{}), pool.newPeer(&closableConn{})
	small.joinPool()
	large.joinPool()
	require.Nil(t, large.chargeRequest(maxAnonymousRequestBytes))
	require.Same(t, large, small.chargeRequest(1))
	require.True(t, large.closeIfAnonymous())
	require.Nil(t, small.chargeRequest(1))
}
