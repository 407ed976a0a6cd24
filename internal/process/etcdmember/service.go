package etcdmember

import (
	"context"
	"crypto/tls"
	"errors"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/types/known/emptypb"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

// The members serve this gRPC service beside etcd's own. Each method returns one number.
const (
	serviceName = "phasordb.v1.EtcdMemberService"
	// getSuspectMethod returns the ID of the leader that the member suspects, or zero.
	getSuspectMethod = "GetSuspect"
	// getLatencyMethod returns the nanoseconds that the member's disk and distance would add to a commit, or zero if they are unknown.
	getLatencyMethod = "GetDiskLatency"
	// hungDiskHeader is in each response of a member whose disk hangs.
	hungDiskHeader = "phasordb-hung-disk"
)

func registerService(server *grpc.Server, monitor *leaderMonitor) {
	server.RegisterService(&grpc.ServiceDesc{ServiceName: serviceName, Methods: []grpc.MethodDesc{
		describeMethod(getSuspectMethod, monitor.meter, monitor.getSuspect),
		describeMethod(getLatencyMethod, monitor.meter, monitor.reportLatency),
	}}, nil)
}

func describeMethod(name string, meter *diskMeter, getValue func() uint64) grpc.MethodDesc {
	handleCall := func(_ any, ctx context.Context, _ func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
		if meter.isHung() {
			_ = grpc.SetHeader(ctx, metadata.Pairs(hungDiskHeader, "true")) // It fails only if the call has ended.
		}
		return wrapperspb.UInt64(getValue()), nil
	}
	return grpc.MethodDesc{MethodName: name, Handler: handleCall}
}

// dialMember does not wait for the connection. member may be nil.
func dialMember(member *membership.Member, tlsConfig *tls.Config) (*clientv3.Client, error) {
	if member == nil {
		return nil, errors.New("the etcd member was removed")
	}
	return clientv3.New(clientv3.Config{Endpoints: member.ClientURLs, TLS: tlsConfig, Logger: zap.NewNop()})
}

func fetchValue(ctx context.Context, connection *grpc.ClientConn, method string, options ...grpc.CallOption) (uint64, error) {
	var response wrapperspb.UInt64Value
	err := connection.Invoke(ctx, "/"+serviceName+"/"+method, new(emptypb.Empty), &response, options...)
	return response.Value, err
}
