package group

import (
	"context"
	"fmt"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/cluster/peer"
	"github.com/phasordb/phasordb/internal/journal/protocol"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/task"
)

const probeTimeout = 2 * time.Second

func makeStatusRequest(state *cluster.State, id cluster.ReplicaID) *pb.GetReplicaStatusRequest {
	return &pb.GetReplicaStatusRequest{Replica: id.String(), Target: protocol.MakeTarget(state, id)}
}

// GetStatus returns the status of the disk that is the member id in state.
func (c Client) GetStatus(ctx context.Context, state *cluster.State, id cluster.ReplicaID) (*pb.ReplicaStatus, error) {
	return c.Network.Replica(state.Replicas[id].Address).GetReplicaStatus(ctx, makeStatusRequest(state, id))
}

// PollReplicas returns the status of each replica of state that answers before ctx ends.
func (c Client) PollReplicas(ctx context.Context, state *cluster.State) map[cluster.ReplicaID]*pb.ReplicaStatus {
	replicas, reports := state.ListReplicas(), map[cluster.ReplicaID]*pb.ReplicaStatus{}
	calls := task.StartCalls(c.Scheduler, len(replicas), func(index int) *pb.ReplicaStatus {
		report, err := c.GetStatus(ctx, state, replicas[index].ID)
		if err != nil {
			return nil
		}
		return report
	})
	for range replicas {
		if index, report := calls.Next(); report != nil {
			reports[replicas[index].ID] = report
		}
	}
	return reports
}

// IsRunning reports whether the disk that is the member id in state answers within probeTimeout.
func (c Client) IsRunning(ctx context.Context, state *cluster.State, id cluster.ReplicaID) bool {
	ctx, cancel := c.Scheduler.WithTimeout(ctx, probeTimeout)
	defer cancel()
	_, err := c.GetStatus(ctx, state, id)
	return err == nil
}

// ReadClocks returns the wall clocks of a majority of a group, in Unix nanoseconds.
func (c Client) ReadClocks(ctx context.Context, state *cluster.State, group string) (clocks []int64, err error) {
	members := state.ListIncludedMembers(group)
	makeRequest := func(id cluster.ReplicaID) *pb.GetReplicaStatusRequest { return makeStatusRequest(state, id) }
	err = callMembers(ctx, c, members, false, peer.Replica.GetReplicaStatus, makeRequest, func(replies []*pb.ReplicaStatus, _ bool) error {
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
