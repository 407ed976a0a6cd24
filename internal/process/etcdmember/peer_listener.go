package etcdmember

import (
	"bytes"
	"context"
	"io"
	"log"
	"log/slog"
	"net"
	"net/http"
	"sync"

	etcdtransport "go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"

	"github.com/phasordb/phasordb/internal/platform/transport"
)

// listenForPeers binds --peer-listen.
func (s *starter) listenForPeers() (net.Listener, error) {
	if s.identity == nil {
		return etcdtransport.NewListener(s.PeerListen, peerScheme, &s.settings.PeerTLSInfo)
	}
	listener, err := etcdtransport.NewListenerWithOpts(s.PeerListen, "http", etcdtransport.WithSkipTLSInfoCheck(true),
		etcdtransport.WithTimeout(rafthttp.ConnReadTimeout, rafthttp.ConnWriteTimeout))
	if err != nil {
		return nil, err
	}
	return transport.NewMutualListener(listener, s.identity.NewServerConfig()), nil
}

// peerLogFilter omits the timeouts of handshakes, because the connections of waitForExit never start one.
type peerLogFilter struct{ output io.Writer }

func (f peerLogFilter) Write(line []byte) (int, error) {
	if bytes.Contains(line, []byte("TLS handshake error")) && bytes.HasSuffix(line, []byte("i/o timeout\n")) {
		return len(line), nil
	}
	return f.output.Write(line)
}

// servePeers serves a listener of listenForPeers. That is closed when stop returns.
func servePeers(listener net.Listener, handler http.Handler, logOutput io.Writer) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var serving sync.WaitGroup
	serving.Go(func() {
		err := transport.ServeWithErrorLog(ctx, listener, http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			transport.MarkAuthenticated(request)
			handler.ServeHTTP(writer, request)
		}), log.New(peerLogFilter{logOutput}, "", 0))
		if err != nil {
			slog.Error("cannot serve the other etcd members", "error", err)
		}
	})
	return func() {
		cancel()
		serving.Wait()
	}
}

// launchEtcd is embed.StartEtcd. With certificates, it serves the peers itself until
// s.stopPeerServer, because etcd's listener accepts any number of connections that present none.
func (s *starter) launchEtcd(settings embed.Config) (*embed.Etcd, error) {
	if s.identity == nil {
		return embed.StartEtcd(&settings)
	}
	s.stopPeerServer()
	listener, err := s.listenForPeers()
	if err != nil {
		return nil, err
	}
	settings.ListenPeerUrls = nil
	member, err := embed.StartEtcd(&settings)
	if err != nil {
		_ = listener.Close()
		return nil, err
	}
	s.stopPeerServer = servePeers(listener, etcdhttp.NewPeerHandler(member.GetLogger(), member.Server), log.Writer())
	return member, nil
}
