package etcdmember

import (
	"bytes"
	"context"
	"io"
	"log"
	"log/slog"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"

	etcdtransport "go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/embed"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/etcdhttp"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"

	"github.com/phasordb/phasordb/internal/platform/transport"
)

// listenForPeers binds --peer-listen.
func (s *starter) listenForPeers() (net.Listener, error) {
	timeouts := etcdtransport.WithTimeout(rafthttp.ConnReadTimeout, rafthttp.ConnWriteTimeout)
	if s.identity == nil {
		return etcdtransport.NewListenerWithOpts(s.PeerListen, peerScheme, etcdtransport.WithTLSInfo(&s.settings.PeerTLSInfo), timeouts)
	}
	listener, err := etcdtransport.NewListenerWithOpts(s.PeerListen, "http", etcdtransport.WithSkipTLSInfoCheck(true), timeouts)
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

// launchEtcd is embed.StartEtcd. It serves the peers itself until s.stopPeerServer, because etcd's listener accepts
// any number of connections without a certificate.
func (s *starter) launchEtcd(settings embed.Config) (*embed.Etcd, error) {
	s.stopPeerServer()
	listener, err := s.listenForPeers()
	if err != nil {
		return nil, err
	}
	logOutput := io.Discard // As in etcd, whose handler closes a connection with a panic.
	if s.identity != nil {
		logOutput = log.Writer() // It names refused certificates.
	}
	gate := &peerGate{opened: make(chan struct{})}
	s.stopPeerServer = servePeers(listener, s.supervisor.addPromotionsHeader(gate), logOutput)
	settings.ListenPeerUrls = nil
	started := make(chan *etcdserver.EtcdServer, 1) // etcd serves clients only if its start succeeds.
	getServer := sync.OnceValue(func() *etcdserver.EtcdServer { return <-started })
	settings.GRPCAdditionalServerOptions = slices.Concat(settings.GRPCAdditionalServerOptions, newGuardOptions(getServer))
	member, err := embed.StartEtcd(&settings)
	if err != nil {
		s.stopPeerServer()
		return nil, err
	}
	started <- member.Server
	if s.histories, err = s.startHistoryMonitor(member.Server); err != nil {
		abortEtcd(member)
		s.stopPeerServer()
		return nil, err
	}
	handler := s.histories.addProgressHeader(etcdhttp.NewPeerHandler(member.GetLogger(), member.Server))
	if !settings.IsNewCluster() { // Only a join sets that state.
		handler = s.reportDiscardedDisk(member.Server, handler)
	}
	gate.open(guardPeerHandler(member.Server, donor{member.Server, s.DataDirectory, s.supervisor.getSite(), s.histories}.wrapHandler(handler)))
	return member, nil
}

// peerGate holds Raft requests until etcd has started, and refuses all others at once. A joining etcd of
// release 0.5.0 requests the version of every member, and would wait for a held request for 5 s.
type peerGate struct {
	opened  chan struct{}
	handler http.Handler
}

func (g *peerGate) open(handler http.Handler) {
	g.handler = handler
	close(g.opened)
}

func (g *peerGate) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	if strings.HasPrefix(request.URL.Path, rafthttp.RaftPrefix) {
		select {
		case <-g.opened:
		case <-request.Context().Done():
		}
	}
	select {
	case <-g.opened:
		g.handler.ServeHTTP(writer, request)
	default:
		http.Error(writer, "the etcd member is starting", http.StatusInternalServerError)
	}
}
