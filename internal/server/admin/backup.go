package admin

import (
	"context"

	"github.com/phasordb/phasordb/internal/pb"
)

// BackUpData implements peer.Node.
func (s *Service) BackUpData(ctx context.Context, request *pb.BackUpDataRequest) (*pb.BackUpDataResponse, error) {
	return s.backups.BackUpData(ctx, request)
}

// CopyRanges implements peer.Node.
func (s *Service) CopyRanges(ctx context.Context, request *pb.CopyRangesRequest) (*pb.CopyRangesResponse, error) {
	return s.backups.CopyRanges(ctx, request)
}
