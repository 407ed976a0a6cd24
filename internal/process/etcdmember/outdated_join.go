package etcdmember

import (
	"context"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
)

// outdatedJoinKey is the key that every release before 0.4.0 writes as the first step of a join. No later one writes it.
const outdatedJoinKey = "/phasordb/rejoin"

// refuseOutdatedJoin ends such a join before it changes anything. It would remove the member
// that has its name, even a successor at another address, and no format version fences etcd's membership.
func refuseOutdatedJoin(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handle grpc.UnaryHandler) (any, error) {
	if put, isPut := request.(*etcdserverpb.PutRequest); isPut && string(put.Key) == outdatedJoinKey {
		return nil, status.Error(codes.FailedPrecondition, "a coordinator older than release 0.4.0 cannot join this config store; upgrade it")
	}
	return handle(ctx, request)
}
