package node

import (
	"context"

	"github.com/phasordb/phasordb/internal/pb"
)

// BackUpData implements peer.Node.
func (n *Node) BackUpData(ctx context.Context, request *pb.BackUpDataRequest) (*pb.BackUpDataResponse, error) {
	return n.backups.BackUpData(ctx, request)
}

// CopyRanges implements peer.Node.
func (n *Node) CopyRanges(ctx context.Context, request *pb.CopyRangesRequest) (*pb.CopyRangesResponse, error) {
	return n.backups.CopyRanges(ctx, request)
}
