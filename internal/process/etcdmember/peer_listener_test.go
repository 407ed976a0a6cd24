package etcdmember

import (
	"context"
	"crypto/tls"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/version"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"

	"github.com/phasordb/phasordb/internal/platform/transport"
)

type channelListener chan net.Conn

func (l channelListener) Accept() (net.Conn, error) {
	if conn, isOpen := <-l; isOpen {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (l channelListener) Close() error {
	close(l)
	return nil
}

func (channelListener) Addr() net.Addr { return &net.TCPAddr{} }

func TestPeerServerLogsInvalidHandshakesButNoIdleConnection(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var output strings.Builder
		listener := make(channelListener)
		stop := servePeers(transport.NewMutualListener(listener, &tls.Config{}), nil, &output)
		defer stop()

		idle, _ := net.Pipe()
		listener <- idle
		time.Sleep(time.Minute)
		synctest.Wait()
		require.Empty(t, output.String())

		server, client := net.Pipe()
		listener <- server
		_, _ = client.Write([]byte("plain text"))
		time.Sleep(time.Minute)
		synctest.Wait()
		require.Contains(t, output.String(), "TLS handshake error")
	})
}

type stoppedRaft struct{ rafthttp.Raft }

func (stoppedRaft) Process(context.Context, *raftpb.Message) error { return raft.ErrStopped }

func TestMessageForAStoppedMemberLogsNoPanic(t *testing.T) {
	var output strings.Builder
	peers := &rafthttp.Transport{Logger: zap.NewNop(), ClusterID: 1, Raft: stoppedRaft{}}
	server := httptest.NewUnstartedServer(guardPeerHandler(nil, peers.Handler()))
	server.Config.ErrorLog = log.New(&output, "", 0)
	server.Start()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, server.URL+rafthttp.RaftPrefix, nil)
	require.NoError(t, err)
	request.Header = http.Header{"X-Etcd-Cluster-Id": {"1"}, "X-Server-Version": {version.Version}, "X-Min-Cluster-Version": {version.MinClusterVersion}}
	response, err := server.Client().Do(request)
	require.NoError(t, err)
	_, err = io.Copy(io.Discard, response.Body)
	require.ErrorIs(t, err, io.ErrUnexpectedEOF, "etcd closes the connection")
	require.NoError(t, response.Body.Close())
	require.Equal(t, http.StatusInternalServerError, response.StatusCode)
	server.Close()
	require.Empty(t, output.String())
}
