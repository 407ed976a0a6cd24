package etcdclient

import (
	"context"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/phasordb/phasordb/internal/control/configstore/etcd"
	"github.com/phasordb/phasordb/internal/pb"
)

func (m member) ConnectTo(endpoint string) (etcd.Coordinator, error) {
	client, err := newClient(endpoint, m.tlsConfig)
	if err != nil {
		return nil, err
	}
	return member{client, m.tlsConfig}, nil
}

func (m member) callPromotionService(ctx context.Context, method string, request *pb.PromotionRequest) (*pb.CoordinatorReport, error) {
	report := new(pb.CoordinatorReport)
	if err := m.client.ActiveConnection().Invoke(ctx, "/"+etcd.PromotionServiceName+"/"+method, request, report); err != nil {
		return nil, err
	}
	return report, nil
}

func (m member) Describe(ctx context.Context) (*pb.CoordinatorReport, error) {
	report, err := m.callPromotionService(ctx, etcd.DescribeMethod, &pb.PromotionRequest{})
	if status.Code(err) != codes.Unimplemented {
		return report, err
	}
	listing, err := etcdserverpb.NewClusterClient(m.client.ActiveConnection()).MemberList(ctx, &etcdserverpb.MemberListRequest{})
	if err != nil {
		return nil, err
	}
	membership := &pb.Membership{}
	for _, listed := range listing.Members {
		if !listed.IsLearner {
			membership.Voters = append(membership.Voters, pb.NewVoter(listed.ID, listed.Name, listed.ClientURLs))
		}
	}
	return &pb.CoordinatorReport{
		EtcdCluster: listing.Header.ClusterId, Member: listing.Header.MemberId, IsRunning: true, Memberships: []*pb.Membership{membership},
	}, nil
}

func (m member) Fence(ctx context.Context, request *pb.PromotionRequest) error {
	_, err := m.callPromotionService(ctx, etcd.FenceMethod, request)
	return err
}

func (m member) Promote(ctx context.Context, request *pb.PromotionRequest) error {
	_, err := m.callPromotionService(ctx, etcd.PromoteMethod, request)
	return err
}
