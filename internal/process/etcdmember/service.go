package etcdmember

import (
	"context"
	"crypto/tls"
	"errors"

	clientv3 "go.etcd.io/etcd/client/v3"
	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.uber.org/zap"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

// The members serve this gRPC service beside etcd's own. Each method takes and returns one number.
const (
	serviceName = "phasordb.v1.EtcdMemberService"
	// getSuspectMethod returns the ID of the leader that the member suspects, or zero.
	getSuspectMethod = "GetSuspect"
	// getDiskLatencyMethod returns nanoseconds, or zero if the latency is unknown.
	getDiskLatencyMethod = "GetDiskLatency"
	// recordStopMethod and redeemStopMethod call the stopWitness.
	recordStopMethod = "RecordStop"
	redeemStopMethod = "RedeemStop"
)

func registerService(server *grpc.Server, monitor *leaderMonitor, meter *diskMeter, witness *stopWitness) {
	server.RegisterService(&grpc.ServiceDesc{ServiceName: serviceName, Methods: []grpc.MethodDesc{
		describeMethod(getSuspectMethod, func(uint64) uint64 { return monitor.getSuspect() }),
		describeMethod(getDiskLatencyMethod, func(uint64) uint64 { return meter.reportLatency() }),
		describeMethod(recordStopMethod, witness.recordDigest),
		describeMethod(redeemStopMethod, witness.redeemDigest),
	}}, nil)
}

func describeMethod(name string, computeResult func(argument uint64) uint64) grpc.MethodDesc {
	handleCall := func(_ any, _ context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
		var request wrapperspb.UInt64Value
		if err := decode(&request); err != nil {
			return nil, err
		}
		return wrapperspb.UInt64(computeResult(request.Value)), nil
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

// fetchValue is callMethod for a method that ignores its argument.
func fetchValue(ctx context.Context, member *clientv3.Client, method string) uint64 {
	return callMethod(ctx, member, method, 0)
}

// callMethod returns zero if the call fails.
func callMethod(ctx context.Context, member *clientv3.Client, method string, argument uint64) uint64 {
	var response wrapperspb.UInt64Value
	if err := member.ActiveConnection().Invoke(ctx, "/"+serviceName+"/"+method, wrapperspb.UInt64(argument), &response); err != nil {
		return 0
	}
	return response.Value
}
