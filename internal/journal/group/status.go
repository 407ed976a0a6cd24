package group

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/cluster/peer"
	"github.com/phasordb/phasordb/internal/journal/protocol"
	"github.com/phasordb/phasordb/internal/pb"
)

const probeTimeout = 2 * time.Second

func makeStatusRequest(state *cluster.State, id cluster.ReplicaID) *pb.GetReplicaStatusRequest {
	return &pb.GetReplicaStatusRequest{Replica: id.String(), Target: protocol.MakeTarget(state, id)}
}

// GetStatus returns the status of the disk that is the member id in state.
func (c Client) GetStatus(ctx context.Context, state *cluster.State, id cluster.ReplicaID) (*pb.ReplicaStatus, error) {
	return c.Network.Replica(state.Replicas[id].Address).GetReplicaStatus(ctx, makeStatusRequest(state, id))
}

// IsRunning reports whether the disk that is the member id in state answers within probeTimeout.
func (c Client) IsRunning(ctx context.Context, state *cluster.State, id cluster.ReplicaID) bool {
	ctx, cancel := c.Scheduler.WithTimeout(ctx, probeTimeout)
	defer cancel()
	_, err := c.GetStatus(ctx, state, id)
	return err == nil
}

// IsComplete reports whether the member id in state answers within probeTimeout, and has every record that it has acknowledged or knows to be committed.
func (c Client) IsComplete(ctx context.Context, state *cluster.State, id cluster.ReplicaID) bool {
	ctx, cancel := c.Scheduler.WithTimeout(ctx, probeTimeout)
	defer cancel()
	status, err := c.GetStatus(ctx, state, id)
	isIncomplete := func(journal *pb.ReplicaJournalStatus) bool { return journal.Abstains || journal.MissingRecordCount > 0 }
	return err == nil && !state.Replicas[id].Rebuilding && !slices.ContainsFunc(status.Journals, isIncomplete)
}

// ReadClocks returns the wall clocks of a majority of a group, in Unix nanoseconds.
func (c Client) ReadClocks(ctx context.Context, state *cluster.State, group string) (clocks []int64, err error) {
	members := state.ListMembers(group)
	makeRequest := func(id cluster.ReplicaID) *pb.GetReplicaStatusRequest { return makeStatusRequest(state, id) }
	err = callMembers(ctx, c, members, peer.Replica.GetReplicaStatus, makeRequest, func(replies []*pb.ReplicaStatus, _ bool) error {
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
