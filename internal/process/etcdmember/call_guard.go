package etcdmember

import (
	"context"
	"errors"
	"net/http"
	"strings"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/etcdserver/api/rafthttp"
	"go.etcd.io/etcd/server/v3/lease/leasehttp"
	"go.etcd.io/raft/v3"
	"google.golang.org/grpc"
)

// guardCall runs every call that reads the database or the own membership of server. It returns errMemberStopped
// if server is removed or stops. A removed etcd serves for another second, and panics in each call that looks up its
// membership. It then closes its database but not its listeners, and panics in each read.
func guardCall(ctx context.Context, server *etcdserver.EtcdServer, call func(context.Context) error) error {
	if isStopping(server) {
		return errMemberStopped
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	attached, finished := make(chan struct{}), make(chan struct{})
	defer close(finished)
	// etcd closes its database only after an attached function has returned, and starts none while it stops.
	server.GoAttach(func() {
		close(attached)
		select {
		case <-server.StoppingNotify():
			cancel()
			<-finished
		case <-finished:
		}
	})
	select {
	case <-attached:
	case <-server.StoppingNotify():
		return errMemberStopped
	}
	return guardMembership(server, func() error { return call(ctx) })
}

// guardMembership is the part of guardCall that does not delay the stop of server.
func guardMembership(server *etcdserver.EtcdServer, call func() error) (err error) {
	if server.IsIDRemoved(uint64(server.MemberID())) {
		return errMemberStopped
	}
	defer func() {
		// The removal can follow the check. Any other panic continues, and keeps its stack.
		if !server.IsMemberExist(server.MemberID()) && recover() != nil || err != nil && isStopping(server) {
			err = errMemberStopped
		}
	}()
	return call()
}

func isStopping(server *etcdserver.EtcdServer) bool {
	select {
	case <-server.StoppingNotify():
		return true
	default:
		return false
	}
}

// readRange is server.Range within guardCall.
func readRange(ctx context.Context, server *etcdserver.EtcdServer, request *etcdserverpb.RangeRequest) (response *etcdserverpb.RangeResponse, _ error) {
	err := guardCall(ctx, server, func(ctx context.Context) (err error) {
		response, err = server.Range(ctx, request)
		return err
	})
	return response, err
}

// newGuardOptions returns interceptors that precede etcd's own, which look up the membership too. getServer waits for the start of etcd.
func newGuardOptions(getServer func() *etcdserver.EtcdServer) []grpc.ServerOption {
	convertError := func(err error) error {
		if errors.Is(err, errMemberStopped) {
			return rpctypes.ErrGRPCStopped
		}
		return err
	}
	return []grpc.ServerOption{
		grpc.UnaryInterceptor(func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (response any, _ error) {
			err := guardCall(ctx, getServer(), func(ctx context.Context) (err error) {
				response, err = handle(ctx, request)
				return err
			})
			return response, convertError(err)
		}),
		// A stream must not delay the stop, because it can wait for a paused client.
		grpc.StreamInterceptor(func(service any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handle grpc.StreamHandler) error {
			return convertError(guardMembership(getServer(), func() error { return handle(service, stream) }))
		}),
	}
}

// abortIfRaftStopped must be deferred. etcd panics to close the connection of a message that Raft refuses, which net/http would log with a stack.
func abortIfRaftStopped() {
	cause := recover()
	if err, isError := cause.(error); isError && errors.Is(err, raft.ErrStopped) {
		panic(http.ErrAbortHandler)
	} else if cause != nil {
		panic(cause)
	}
}

// guardPeerHandler omits the messages of Raft and the renewals of leases. They read no database, and end only after it is closed.
func guardPeerHandler(server *etcdserver.EtcdServer, next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if strings.HasPrefix(request.URL.Path, rafthttp.RaftPrefix) || strings.HasPrefix(request.URL.Path, leasehttp.LeasePrefix) {
			defer abortIfRaftStopped()
			next.ServeHTTP(writer, request)
			return
		}
		err := guardCall(request.Context(), server, func(ctx context.Context) error {
			next.ServeHTTP(writer, request.WithContext(ctx))
			return nil
		})
		if err != nil {
			http.Error(writer, err.Error(), http.StatusConflict)
		}
	})
}
