package gc

import (
	"context"
	"fmt"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/configstore"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/pb/pbconnect"
	"github.com/phasordb/phasordb/internal/transport"
)

const callTimeout = 5 * time.Second

// RemoteCluster implements Cluster with the config store and StorageService.
type RemoteCluster struct {
	*configstore.Store
	Dialer *transport.Dialer
}

// GetPins implements Cluster.
func (r RemoteCluster) GetPins(ctx context.Context, journal *cluster.Journal, revision int64) (Pins, error) {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	response, err := r.getService(journal).GetPins(ctx, &pb.GetPinsRequest{Journal: uint64(journal.ID), Revision: revision})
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
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	_, err := r.getService(journal).Relocate(ctx, &pb.RelocateRequest{Objects: names})
	return transport.FromRPCError(err)
}

func (r RemoteCluster) getService(journal *cluster.Journal) pbconnect.StorageServiceClient {
	return transport.NewClient(r.Dialer, journal.Address, pbconnect.NewStorageServiceClient)
}
