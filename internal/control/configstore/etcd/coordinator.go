package etcd

import (
	"context"

	"github.com/phasordb/phasordb/internal/pb"
)

// The gRPC service that an embedded member serves beside etcd's own. proto/phasordb/v1/promotion.proto has its messages.
const (
	PromotionServiceName = "phasordb.v1.PromotionService"
	DescribeMethod       = "Describe"
	FenceMethod          = "Fence"
	PromoteMethod        = "Promote"
)

// Coordinator is the part of a Member that needs no quorum.
type Coordinator interface {
	Endpoint() string
	Close()
	// ConnectTo returns a connection with the same credentials. It does not wait for it.
	ConnectTo(endpoint string) (Coordinator, error)
	// Describe also succeeds for an external etcd and for release 0.4.0, whose reports have no address.
	Describe(context.Context) (*pb.CoordinatorReport, error)
	// Fence asks the member to stop voting with its disk. Describe shows when it has.
	Fence(context.Context, *pb.PromotionRequest) error
	// Promote asks a member with that fence to become the only voter.
	Promote(context.Context, *pb.PromotionRequest) error
}
