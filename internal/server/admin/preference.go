package admin

import (
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync/atomic"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/cluster/peer"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/server/node/flush"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/series"
)

// preferenceRequest is a valid pb.PreferRunRequest.
type preferenceRequest struct {
	idsByRange  map[uint32][]series.StreamID
	intervals   []series.Interval
	run, copyID series.RunID
}

func (s *Service) parsePreference(request *pb.PreferRunRequest) (parsed preferenceRequest, _ error) {
	state := s.configStore.Snapshot()
	if !state.Permits(cluster.FormatVersion5) {
		return parsed, series.Errorf(series.CodeUnavailable, "a preference needs format version %d", cluster.FormatVersion5)
	}
	if len(request.Run) != len(parsed.run) || len(request.Preference) != len(parsed.copyID) || !series.RunID(request.Preference).IsPreference() {
		return parsed, series.Errorf(series.CodeInvalid,
			"run=%.32x and preference=%.32x, expected two run IDs, the second with a negative creation time", request.Run, request.Preference)
	}
	parsed = preferenceRequest{idsByRange: map[uint32][]series.StreamID{}, run: series.RunID(request.Run), copyID: series.RunID(request.Preference)}
	for _, id := range request.Streams {
		if len(id) != len(series.StreamID{}) {
			return parsed, series.Errorf(series.CodeInvalid, "a stream ID has %d bytes, expected %d", len(id), len(series.StreamID{}))
		}
		index := series.RangeOf(series.StreamID(id), len(state.Ranges))
		parsed.idsByRange[index] = append(parsed.idsByRange[index], series.StreamID(id))
	}
	for _, interval := range request.Intervals {
		if err := interval.ToSeries().Validate(); err != nil {
			return parsed, err
		}
		parsed.intervals = append(parsed.intervals, interval.ToSeries())
	}
	return parsed, nil
}

// PreferRun implements peer.Node.
func (s *Service) PreferRun(ctx context.Context, request *pb.PreferRunRequest) (*pb.PreferRunResponse, error) {
	parsed, err := s.parsePreference(request)
	if err != nil {
		return nil, err
	}
	var pointCount atomic.Uint64
	err = s.snapshots.CallOwners(ctx, slices.Sorted(maps.Keys(parsed.idsByRange)), func(ctx context.Context, owner peer.Node, indexes []uint32) error {
		owned := &pb.PreferRunRequest{Intervals: request.Intervals, Run: request.Run, Preference: request.Preference}
		for _, index := range indexes {
			for _, id := range parsed.idsByRange[index] {
				owned.Streams = append(owned.Streams, id[:])
			}
		}
		response, err := owner.PreferOwnRun(ctx, owned)
		pointCount.Add(response.GetPointCount())
		return err
	})
	if err != nil {
		return nil, err
	}
	slog.Info("preferred a run", "run", parsed.run, "points", pointCount.Load())
	return &pb.PreferRunResponse{PointCount: pointCount.Load()}, s.saveCommittedSteps(ctx)
}

// PreferOwnRun implements peer.Node. It first flushes, so that the roots have all acknowledged points of the run.
func (s *Service) PreferOwnRun(ctx context.Context, request *pb.PreferRunRequest) (*pb.PreferRunResponse, error) {
	parsed, err := s.parsePreference(request)
	if err != nil {
		return nil, err
	}
	owner, err := s.getOwner()
	if err != nil {
		return nil, err
	}
	hold := s.pins.NewHold(owner.GetJournal().ID)
	defer hold.Release()
	records, err := s.flushRanges(ctx, owner, slices.Sorted(maps.Keys(parsed.idsByRange)), hold.PinRange)
	if err != nil {
		return nil, err
	}
	preferences, steps := make([]*tree.Preference, len(records)), make([]flush.RangeUndo, len(records))
	for position, record := range records {
		preferences[position] = s.trees.PlanPreference(parsed.idsByRange[record.Index], parsed.intervals, parsed.run, parsed.copyID)
		steps[position] = flush.RangeUndo{RangeEpoch: cluster.RangeEpoch{Range: record.Index, Epoch: record.Epoch}, Steps: preferences[position]}
	}
	if err := s.commitAllSteps(ctx, owner, steps); err != nil {
		return nil, err
	}
	response := new(pb.PreferRunResponse)
	for _, preference := range preferences {
		response.PointCount += preference.PointCount
	}
	return response, nil
}
