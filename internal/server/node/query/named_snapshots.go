package query

import (
	"context"
	"slices"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/admission"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/series"
)

// maxConcurrentMeasurements bounds the memory of the calls of MeasureSnapshot.
const maxConcurrentMeasurements = 4

// NamedSnapshots is the part of *snapshot.Service that queries use.
type NamedSnapshots interface {
	LoadRoots(context.Context, series.SnapshotID) ([][]byte, error)
	HasUnlistedNames(context.Context, series.SnapshotID) (bool, error)
	ExplainFailure(context.Context, series.SnapshotID, error) error
}

// fixedRoots is the Source of a named snapshot. It has the root of each range.
type fixedRoots [][]byte

func (r fixedRoots) SnapshotStreams(ctx context.Context, ids []series.StreamID) ([]tree.RangeState, func(), error) {
	indexes := make([]uint32, len(ids))
	for position, id := range ids {
		indexes[position] = series.RangeOf(id, len(r))
	}
	return r.SnapshotRanges(ctx, indexes)
}

func (r fixedRoots) SnapshotRanges(_ context.Context, indexes []uint32) ([]tree.RangeState, func(), error) {
	if last := slices.Max(indexes); int(last) >= len(r) {
		return nil, nil, series.Errorf(series.CodeInvalid, "range %d does not exist: the snapshot has %d ranges", last, len(r))
	}
	states := make([]tree.RangeState, len(indexes))
	for position, index := range indexes {
		states[position].Root = r[index]
	}
	return states, func() {}, nil
}

// readSource calls read with the snapshot id, or with live if that is zero.
func readSource[Request, Response any](ctx context.Context, s *service, live Source, id series.SnapshotID, request *Request,
	read func(context.Context, Source, *Request) (*Response, error),
) (*Response, error) {
	if id == 0 {
		return repeatAfterReplay(ctx, request, func(ctx context.Context, request *Request) (*Response, error) {
			return read(ctx, s.restrictSource(ctx, live, request), request)
		})
	}
	roots, err := s.snapshots.LoadRoots(ctx, id)
	if err != nil {
		return nil, err
	}
	response, err := read(ctx, s.restrictSource(ctx, fixedRoots(roots), request), request)
	return response, s.snapshots.ExplainFailure(ctx, id, err)
}

func (s *service) MeasureSnapshot(ctx context.Context, request *pb.MeasureSnapshotRequest) (*pb.SnapshotCost, error) {
	if err := validateRanges(request.Ranges); err != nil {
		return nil, err
	}
	if !s.pendingCalls.TryAcquire(1) {
		return nil, errOverloaded
	}
	defer s.pendingCalls.Release(1)
	if err := s.measurements.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.measurements.Release(1)
	return readSource(ctx, s, s.source, series.SnapshotID(request.Snapshot), request, s.measureRanges)
}

func (s *service) measureRanges(ctx context.Context, source Source, request *pb.MeasureSnapshotRequest) (*pb.SnapshotCost, error) {
	states, release, err := source.SnapshotRanges(ctx, request.Ranges)
	if err != nil {
		return nil, err
	}
	defer release()
	liveStates, releaseLive, err := s.source.SnapshotRanges(ctx, request.Ranges)
	if err != nil {
		return nil, err
	}
	defer releaseLive()
	costs := make([]series.SnapshotCost, len(states))
	err = admission.RunBulk(ctx, len(states), func(ctx context.Context, index int) (err error) {
		costs[index], err = s.store.MeasureDifference(ctx, states[index].Root, liveStates[index].Root)
		return err
	})
	var total series.SnapshotCost
	for _, cost := range costs {
		total.Add(cost)
	}
	return pb.NewSnapshotCost(total), err
}
