package protocol

import (
	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
)

// MakeTarget names the disk that is the member id in state. Every request to a
// replica carries a target, so an answer always comes from the disk that its sender counts.
func MakeTarget(state *cluster.State, id cluster.ReplicaID) *pb.ReplicaTarget {
	member := state.Replicas[id]
	return &pb.ReplicaTarget{Generation: state.Generation, DiskId: member.DiskID, StartToken: member.StartToken}
}
