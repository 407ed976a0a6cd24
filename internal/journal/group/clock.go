package group

import (
	"context"
	"fmt"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/pb/pbconnect"
	"github.com/phasordb/phasordb/internal/transport"
)

// ReadClocks returns the wall clocks of a majority of members, in Unix nanoseconds.
func ReadClocks(ctx context.Context, dialer *transport.Dialer, members []*cluster.Replica) (clocks []int64, err error) {
	makeRequest := func(replica string) *pb.GetReplicaStatusRequest { return &pb.GetReplicaStatusRequest{Replica: replica} }
	err = callMembers(ctx, dialer, members, pbconnect.JournalServiceClient.GetReplicaStatus, makeRequest, func(replies []*pb.ReplicaStatus, _ bool) error {
		clocks = nil
		for _, reply := range replies {
			if reply != nil {
				clocks = append(clocks, reply.Time)
			}
		}
		if len(clocks) < cluster.Majority(len(members)) {
			return fmt.Errorf("read the clocks of a journal group: %d of %d replicas answered", len(clocks), len(members))
		}
		return nil
	})
	return clocks, err
}
