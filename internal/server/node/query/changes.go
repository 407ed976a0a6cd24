package query

import (
	"context"
	"errors"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/series"
)

// changeBytes is the memory of one changed interval of a page.
const changeBytes = 64

// addChanges fills the page of builder with the intervals of a stream that changed after the snapshot that request names.
func (s *service) addChanges(
	ctx context.Context, builder *pageBuilder, state tree.RangeState, id series.StreamID, request *pb.QueryRequest,
) error {
	since := series.SnapshotID(request.GetChanges().Since)
	roots, err := s.snapshots.LoadRoots(ctx, since)
	if err != nil {
		return err
	}
	if isHidden(ctx, state) {
		return nil
	}
	version, err := tree.GetVersion(roots[series.RangeOf(id, len(roots))])
	if err != nil {
		return err
	}
	// OpenChanges reports a damaged root.
	if readVersion, err := tree.GetVersion(state.Root); err == nil && request.Snapshot != 0 && readVersion < version {
		return series.Errorf(series.CodeInvalid, "the snapshot that the query reads is older than the snapshot since; exchange them")
	}
	changes, err := s.store.OpenChanges(ctx, state, id, version, builder.interval)
	if err != nil {
		return err
	}
	if changes.Interval.End < builder.interval.End {
		builder.page.Remainder = &pb.Interval{Start: changes.Interval.End, End: builder.interval.End}
	}
	err = changes.VisitIntervals(ctx, func(changed series.Interval) error {
		if err := builder.reserve(changed.Start, changeBytes); err != nil {
			return err
		}
		builder.page.Changes = append(builder.page.Changes, pb.NewInterval(changed))
		return nil
	})
	if errors.Is(err, errPageFull) {
		return nil
	}
	return err
}

// listDeletedStreams returns the streams of a range that were deleted after request.DeletedSince, and that may have matched.
func (s *service) listDeletedStreams(
	ctx context.Context, request *pb.ListStreamsRequest, rangeIndex uint32, state tree.RangeState, isMatch func(series.Stream) bool,
) ([]series.Stream, error) {
	roots, err := s.snapshots.LoadRoots(ctx, series.SnapshotID(request.DeletedSince))
	if err != nil {
		return nil, err
	}
	version, err := tree.GetVersion(roots[rangeIndex])
	if err != nil {
		return nil, err
	}
	if state, err = state.LoadIdentities(ctx); err != nil {
		return nil, err
	}
	deleted, err := s.store.SelectDeletedStreams(ctx, state, version, nil, func(stream series.Stream) bool {
		stream.Tags = request.Tags
		return stream.Name != "" && isMatch(stream)
	})
	if err != nil || len(deleted) == 0 || len(request.Tags) == 0 {
		return deleted, err
	}
	return s.store.OmitUnmatchedDeletions(ctx, state, version, version, series.StreamFilter{Tags: request.Tags}, deleted)
}
