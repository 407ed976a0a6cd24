package query

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/series"
)

// changeBytes is the memory of one changed interval of a page.
const changeBytes = 64

// maxCommitDelay bounds the retries of a query whose snapshot is newer than the owner's root. Afterwards, all time counts as changed.
const maxCommitDelay = 30 * time.Second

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
	sinceRoot, err := treeformat.ParseRoot(roots[series.RangeOf(id, len(roots))])
	if err != nil {
		return err
	}
	// OpenChanges reports a damaged root.
	if readVersion, err := tree.GetVersion(state.Root); err == nil && readVersion < sinceRoot.Version {
		if request.Snapshot != 0 {
			return series.Errorf(series.CodeInvalid, "the snapshot that the query reads is older than the snapshot since; exchange them")
		}
		if s.cluster.GetScheduler().Since(time.Unix(0, sinceRoot.VersionStamp.Time)).Abs() < maxCommitDelay {
			return series.Errorf(series.CodeUnavailable, "the snapshot since has a flush whose commit this node has not yet seen")
		}
	}
	changes, err := s.store.OpenChanges(ctx, state, id, sinceRoot.Version, builder.interval)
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
	deleted, err := s.store.ListDeletedStreams(ctx, state, version)
	deleted = slices.DeleteFunc(deleted, func(stream series.Stream) bool {
		stream.Tags = request.Tags
		return stream.Name == "" || !isMatch(stream)
	})
	if err != nil || len(deleted) == 0 || len(request.Tags) == 0 {
		return deleted, err
	}
	return s.store.OmitUnmatchedDeletions(ctx, state, version, version, series.StreamFilter{Tags: request.Tags}, deleted)
}
