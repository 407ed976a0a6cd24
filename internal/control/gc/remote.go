package gc

import (
	"context"
	"fmt"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/cluster/peer"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/platform/transport"
)

const callTimeout = 5 * time.Second

// RemoteCluster implements Cluster with the config store and the nodes' RPCs.
type RemoteCluster struct {
	StateReader
	Scheduler task.Scheduler
	Network   peer.Network
}

// GetPins implements Cluster.
func (r RemoteCluster) GetPins(ctx context.Context, journal *cluster.Journal, revision int64) (Pins, error) {
	ctx, cancel := r.Scheduler.WithTimeout(ctx, callTimeout)
	defer cancel()
	request := &pb.GetPinsRequest{Journal: uint64(journal.ID), Revision: revision}
	response, err := r.Network.Node(journal.Address).GetPins(ctx, request)
	if err != nil {
		return Pins{}, transport.FromRPCError(err)
	}
	if len(response.Ranges) != len(response.Roots) {
		return Pins{}, fmt.Errorf("response has %d ranges and %d roots", len(response.Ranges), len(response.Roots))
	}
	pins := Pins{SettledFlushes: response.SettledFlushes, Roots: map[uint32][][]byte{}}
	for position, index := range response.Ranges {
		pins.Roots[index] = append(pins.Roots[index], response.Roots[position])
	}
	return pins, nil
}

// Relocate implements Cluster.
func (r RemoteCluster) Relocate(ctx context.Context, journal *cluster.Journal, names []string) error {
	ctx, cancel := r.Scheduler.WithTimeout(ctx, callTimeout)
	defer cancel()
	_, err := r.Network.Node(journal.Address).Relocate(ctx, &pb.RelocateRequest{Objects: names})
	return transport.FromRPCError(err)
}
