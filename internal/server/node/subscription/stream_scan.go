package subscription

import (
	"context"
	"errors"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/series"
)

var errPageFull = errors.New("the page is full")

// streamScan reads the deletions of one stream, and its present points in the changed intervals, in time order.
type streamScan struct {
	id      series.StreamID
	stream  *pb.Stream
	listing *rangeListing
	// changes are read and not yet offered. They precede remaining, which is empty at the end.
	changes   []streamChange
	remaining series.Interval
	// offeredEnd is the time before which all changes are offered.
	offeredEnd int64
	// changeStart is the start of the first changed interval.
	changeStart int64
	// pointCount is the number of points so far, and heldPoints that in changes.
	pointCount, heldPoints int
	// needsSavedRoot is set if changes are right only as long as no restore returns to an earlier root.
	needsSavedRoot bool
}

func (s *streamScan) isRead() bool { return s.remaining.Start == s.remaining.End }

// hasReadPart reports whether s can be offered, or completed, without a further read.
func (s *streamScan) hasReadPart() bool { return s.isRead() || len(s.changes) > 0 }

// advanceScan reads the next changes of scan, with at most maxPoints. reader is nil, or that of the stream in state.
func (s *session) advanceScan(ctx context.Context, scan *streamScan, state tree.RangeState, reader *tree.Reader, maxPoints int) error {
	changes, err := s.openUndeliveredChanges(ctx, scan, state)
	if err != nil {
		return err
	}
	// An earlier catch-up can have repeated these deletions, and have ended before the points that follow them.
	changes.CoverDeletionsAfter(scan.listing.versions.Committed)
	reader, err = s.openVisibleStream(ctx, scan.stream.ToSeries(), state, reader)
	if err != nil {
		return err
	}
	points, end, err := s.readChangedPoints(ctx, scan, changes, reader.WithReadAhead(maxPoints), maxPoints)
	if err != nil {
		return err
	}
	scan.changes = scan.listDeletions(changes, end)
	for start := 0; start < len(points.Times); start += s.Limits.PagePoints {
		scan.changes = append(scan.changes, newWrite(scan.stream, points.Slice(start, min(start+s.Limits.PagePoints, len(points.Times)))))
	}
	scan.remaining.Start, scan.pointCount, scan.heldPoints = end, scan.pointCount+len(points.Times), len(points.Times)
	scan.needsSavedRoot = changes.DependsOnFlushes()
	return nil
}

// openVisibleStream returns an empty reader if listed has been deleted, or replaced by a stream outside the subscriber's prefixes.
func (s *session) openVisibleStream(ctx context.Context, listed series.Stream, state tree.RangeState, reader *tree.Reader) (_ *tree.Reader, err error) {
	if reader == nil {
		reader, err = s.Trees.OpenStream(ctx, state, listed.ID)
	}
	stored := listed
	if err == nil && s.selection.mayShareHiddenID(listed) {
		stored, err = reader.Stream(ctx)
	}
	if series.HasCode(err, series.CodeNotFound) || err == nil && !s.selection.prefixes.Contains(stored.Name) {
		return s.Trees.OpenEmptyStream(), nil
	}
	return reader, err
}

// openUndeliveredChanges omits most writes that the subscriber has, also from the former owner of the range.
func (s *session) openUndeliveredChanges(ctx context.Context, scan *streamScan, state tree.RangeState) (*tree.Changes, error) {
	listing := scan.listing
	state.Pending = s.Source.SkipPending(state.Pending, listing.position)
	changes, err := s.Trees.OpenChanges(ctx, state, scan.id, listing.versions.Since, scan.remaining)
	if err != nil {
		return nil, err
	}
	if listing.ownWrites.isOnlyChange {
		changes.LimitWrites(listing.ownWrites.written, listing.ownWrites.written)
	} else {
		changes.LimitWrites(s.Log.getTail(listing.Range).coverFlushedWrites(state.Root, listing), timeCover{series.AllTime})
	}
	return changes, nil
}

// listDeletions returns the deletions in the remaining times before end.
func (s *streamScan) listDeletions(changes *tree.Changes, end int64) (deletions []streamChange) {
	if changes.DeletesStream && s.remaining == series.AllTime {
		return []streamChange{newStreamDeletion(s.stream)}
	}
	if changes.DeletesStream { // That deletion can be newer than the first page.
		return []streamChange{newIntervalDeletion(s.stream, series.Interval{Start: s.remaining.Start, End: end})}
	}
	for _, deleted := range changes.DeletedIntervals {
		deleted = series.Interval{Start: max(deleted.Start, s.remaining.Start), End: min(deleted.End, end)}
		if deleted.Start < deleted.End {
			deletions = append(deletions, newIntervalDeletion(s.stream, deleted))
		}
	}
	return deletions
}

// readChangedPoints returns the points of the changed intervals before end.
func (s *session) readChangedPoints(
	ctx context.Context, scan *streamScan, changes *tree.Changes, reader *tree.Reader, maxPoints int,
) (points series.Points, end int64, _ error) {
	end = changes.Interval.End
	addPoints := func(next series.Points) error {
		count := min(len(next.Times), maxPoints-len(points.Times))
		points.Times = append(points.Times, next.Times[:count]...)
		points.Values = append(points.Values, next.Values[:count]...)
		if count < len(next.Times) {
			end = next.Times[count]
			return errPageFull
		}
		return nil
	}
	intervalCount := 0
	err := changes.VisitIntervals(ctx, func(changed series.Interval) error {
		if scan.pointCount+len(points.Times) == 0 {
			scan.changeStart = changed.Start
		}
		intervalCount++
		if intervalCount > s.Limits.PageIntervals {
			end = changed.Start
			return errPageFull
		}
		return reader.Raw(ctx, changed, addPoints)
	})
	if errors.Is(err, errPageFull) {
		err = nil
	}
	return points, end, err
}
