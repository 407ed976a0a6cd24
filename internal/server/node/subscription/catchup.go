package subscription

import (
	"context"
	"errors"
	"slices"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/storage/batch"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/series"
)

// A page of changed intervals has at most maxPagePoints in all, and maxPageIntervals of each stream.
const (
	maxPagePoints    = batch.MaxPoints
	maxPageIntervals = 64
)

var errPageFull = errors.New("the page is full")

// streamScan reads the changed intervals of one stream in time order.
type streamScan struct {
	id        series.StreamID
	stream    *pb.Stream
	listing   *rangeListing
	isStarted bool
	// remaining is empty at the end.
	remaining series.Interval
}

func (s *streamScan) isFinished() bool { return s.remaining.Start == s.remaining.End }

// offerChangedIntervals offers the deletions of each selected stream, and then its present points in the changed
// intervals. Each page has its own snapshot, so that a slow subscriber holds neither buffers nor objects.
func (s *session) offerChangedIntervals(ctx context.Context, listings []*rangeListing) error {
	var waiting, active []*streamScan
	for _, listing := range listings {
		for _, stream := range listing.selected {
			scan := &streamScan{id: stream.ID, stream: newStreamMessage(stream), listing: listing, remaining: series.AllTime}
			waiting = append(waiting, scan)
		}
	}
	for len(waiting)+len(active) > 0 {
		addedCount := min(len(waiting), maxConcurrentReads-len(active))
		active, waiting = append(active, waiting[:addedCount]...), waiting[addedCount:]
		changes, err := s.readPage(ctx, active)
		if err != nil {
			return err
		}
		if err := s.makeOffer(ctx, offer{changes: changes}); err != nil {
			return err
		}
		active = slices.DeleteFunc(active, (*streamScan).isFinished)
	}
	return nil
}

func (s *session) readPage(ctx context.Context, scans []*streamScan) ([]streamChange, error) {
	ids := make([]series.StreamID, len(scans))
	for index, scan := range scans {
		ids[index] = scan.id
	}
	states, release, err := s.Source.SnapshotStreams(ctx, ids)
	if err != nil {
		return nil, err
	}
	defer release()
	byStream := make([][]streamChange, len(scans))
	err = s.Scheduler.ForEach(ctx, len(scans), len(scans), func(ctx context.Context, index int) (err error) {
		byStream[index], err = s.advanceScan(ctx, scans[index], states[index], maxPagePoints/len(scans))
		return err
	})
	return slices.Concat(byStream...), err
}

// advanceScan returns the next changes of scan, with at most maxPoints.
func (s *session) advanceScan(ctx context.Context, scan *streamScan, state tree.RangeState, maxPoints int) ([]streamChange, error) {
	// Only the end of an inherited slice is new to a subscriber that followed its former owner.
	undelivered := state
	undelivered.Pending = s.Source.SkipPending(state.Pending, scan.listing.position)
	changes, err := s.Trees.OpenChanges(ctx, undelivered, scan.id, scan.listing.since, scan.remaining)
	if err != nil {
		return nil, err
	}
	reader, err := s.Trees.OpenStream(ctx, state, scan.id)
	if series.HasCode(err, series.CodeNotFound) {
		reader = s.Trees.OpenEmptyStream()
	} else if err != nil {
		return nil, err
	}
	points, end, err := readChangedPoints(ctx, changes, reader.WithReadAhead(maxPoints), maxPoints)
	if err != nil {
		return nil, err
	}
	result := scan.listDeletions(changes, end)
	if len(points.Times) > 0 {
		result = append(result, newWrite(scan.stream, points))
	}
	scan.isStarted, scan.remaining.Start = true, end
	return result, nil
}

// listDeletions returns the deletions in the remaining times before end.
func (s *streamScan) listDeletions(changes *tree.Changes, end int64) (deletions []streamChange) {
	if changes.DeletesStream && !s.isStarted {
		return []streamChange{newStreamDeletion(s.stream)}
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
func readChangedPoints(
	ctx context.Context, changes *tree.Changes, reader *tree.Reader, maxPoints int,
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
		intervalCount++
		if intervalCount > maxPageIntervals {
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
