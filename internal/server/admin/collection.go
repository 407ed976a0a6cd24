package admin

import (
	"context"
	"maps"
	"slices"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/series"
)

const maxRelocatedObjects = 4096

// GetPins implements peer.Node.
func (s *Service) GetPins(ctx context.Context, request *pb.GetPinsRequest) (*pb.GetPinsResponse, error) {
	_, err := s.configStore.WaitUntil(ctx, func(state *cluster.State) bool {
		return state.Revision >= request.Revision
	})
	if err == nil {
		err = s.pins.WaitForRecords(ctx, s.scheduler)
	}
	if err != nil {
		return nil, err
	}
	pins := s.pins.GetPins(cluster.JournalID(request.Journal))
	// This check comes last: the end of an incarnation settles flushes whose outcome is unknown.
	if owner, err := s.getOwner(); err != nil || uint64(owner.GetJournal().ID) != request.Journal {
		return nil, series.Errorf(series.CodeNotOwner, "the node at %s does not write journal %v", s.address, cluster.JournalID(request.Journal))
	}
	response := &pb.GetPinsResponse{SettledFlushes: pins.SettledFlushes}
	for _, index := range slices.Sorted(maps.Keys(pins.Roots)) {
		for _, root := range pins.Roots[index] {
			response.Ranges = append(response.Ranges, index)
			response.Roots = append(response.Roots, root)
		}
	}
	return response, nil
}

// Relocate implements peer.Node.
func (s *Service) Relocate(_ context.Context, request *pb.RelocateRequest) (*pb.RelocateResponse, error) {
	if len(request.Objects) > maxRelocatedObjects {
		return nil, series.Errorf(series.CodeTooLarge, "relocate %d objects: limit is %d", len(request.Objects), maxRelocatedObjects)
	}
	s.maintenance.RequestRelocation(request.Objects)
	return &pb.RelocateResponse{}, nil
}
