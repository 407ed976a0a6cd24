package etcdmember

import (
	"context"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/etcd/server/v3/lease/leasehttp"
	"google.golang.org/grpc"
)

// requestGate ends the requests of an etcd before that closes its database. An etcd that stops
// by itself, as after its removal, keeps its listeners open, and a read would then panic.
type requestGate struct {
	isOpen       context.Context
	close        context.CancelFunc
	runningCount atomic.Int64
}

func newRequestGate() *requestGate {
	gate := &requestGate{}
	gate.isOpen, gate.close = context.WithCancel(context.Background())
	return gate
}

func (g *requestGate) closeWith(server *etcdserver.EtcdServer) {
	server.GoAttach(func() { // etcd closes its database only after this has returned.
		<-server.StoppingNotify()
		g.close()
		for deadline := time.Now().Add(stopTimeout); g.runningCount.Load() > 0 && time.Now().Before(deadline); {
			time.Sleep(time.Millisecond)
		}
	})
}

// runRequest reports whether it has called handle.
func (g *requestGate) runRequest(ctx context.Context, handle func(context.Context)) bool {
	g.runningCount.Add(1)
	defer g.runningCount.Add(-1)
	if g.isOpen.Err() != nil {
		return false
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(g.isOpen, cancel)()
	handle(ctx)
	return true
}

func (g *requestGate) intercept(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (response any, err error) {
	isHandled := g.runRequest(ctx, func(ctx context.Context) { response, err = handle(ctx, request) })
	if !isHandled || (err != nil && g.isOpen.Err() != nil) {
		return nil, rpctypes.ErrGRPCStopped
	}
	return response, err
}

// wrapPeerHandler omits the messages of Raft and the renewals of leases. They read no database, and end only after it is closed.
func (g *requestGate) wrapPeerHandler(next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if strings.HasPrefix(request.URL.Path, rafthttp.RaftPrefix) || strings.HasPrefix(request.URL.Path, leasehttp.LeasePrefix) {
			next.ServeHTTP(writer, request)
		} else if !g.runRequest(request.Context(), func(ctx context.Context) { next.ServeHTTP(writer, request.WithContext(ctx)) }) {
			http.Error(writer, "the etcd member has stopped", http.StatusConflict)
		}
	})
}
