package group

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/cluster/peer"
	"github.com/phasordb/phasordb/internal/journal/protocol"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/series"
)

// restartedGroup has a replica for each address, which is ready unless that address is "starting".
type restartedGroup struct{ peer.Network }

func (restartedGroup) Replica(address string) peer.Replica {
	return restartedReplica{isStarting: address == "starting"}
}

type restartedReplica struct {
	peer.Replica
	isStarting bool
}

func (restartedReplica) Seal(context.Context, *pb.SealRequest) (*pb.SealResponse, error) {
	return &pb.SealResponse{Abstains: true, Commit: 4}, nil
}

func (r restartedReplica) StoreTail(context.Context, *pb.StoreTailRequest) (*pb.StoreTailResponse, error) {
	if r.isStarting {
		return nil, series.Errorf(series.CodeUnavailable, "the replica is starting")
	}
	return &pb.StoreTailResponse{}, nil
}

func TestSealWithoutVotesNeedsAReadyMajority(t *testing.T) {
	for secondAddress, expected := range map[string]error{"ready": nil, "starting": protocol.ErrNoSealQuorum} {
		state := cluster.NewState(1, 1)
		for member, address := range []string{"ready", secondAddress, "starting"} {
			id := cluster.ReplicaID{Group: "a", Member: member}
			state.Replicas[id] = &cluster.Replica{ID: id, GroupSize: 3, Address: address}
		}
		_, err := Client{Scheduler: task.System, Network: restartedGroup{}}.Seal(t.Context(), state, &cluster.Journal{ID: 1, Group: "a"})
		require.ErrorIs(t, err, expected)
	}
}
