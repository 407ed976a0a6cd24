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
	since     tree.Version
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
			scan := &streamScan{id: stream.ID, stream: newStreamMessage(stream), since: listing.since, remaining: series.AllTime}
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
	states, release, err := s.Source.SnapshotReplayedStreams(ctx, ids)
	if err != nil {
		return nil, err
	}
	defer release()
	byStream := make([][]streamChange, len(scans))
	err = s.Scheduler.ForEach(ctx, len(scans), len(scans), func(ctx context.Context, index int) (err error) {
		byStream[index], err = scans[index].readNext(ctx, s.Trees, states[index], maxPagePoints/len(scans))
		return err
	})
	return slices.Concat(byStream...), err
}

// readNext returns the next changes of the scan, with at most maxPoints.
func (s *streamScan) readNext(ctx context.Context, trees *tree.Store, state tree.RangeState, maxPoints int) ([]streamChange, error) {
	changes, err := trees.OpenChanges(ctx, state, s.id, s.since)
	if err != nil {
		return nil, err
	}
	var result []streamChange
	if !s.isStarted {
		s.isStarted, result = true, s.listDeletions(changes)
	}
	reader, err := trees.OpenStream(ctx, state, s.id)
	if series.HasCode(err, series.CodeNotFound) {
		reader = trees.OpenEmptyStream()
	} else if err != nil {
		return nil, err
	}
	points, err := s.readPoints(ctx, changes, reader.WithReadAhead(maxPoints), maxPoints)
	if len(points.Times) > 0 {
		result = append(result, newWrite(s.stream, points))
	}
	return result, err
}

func (s *streamScan) listDeletions(changes *tree.Changes) (deletions []streamChange) {
	if changes.DeletesStream {
		return []streamChange{newStreamDeletion(s.stream)}
	}
	for _, interval := range changes.DeletedIntervals {
		deletions = append(deletions, newIntervalDeletion(s.stream, interval))
	}
	return deletions
}

// readPoints advances s.remaining.
func (s *streamScan) readPoints(ctx context.Context, changes *tree.Changes, reader *tree.Reader, maxPoints int) (series.Points, error) {
	var points series.Points
	addPoints := func(next series.Points) error {
		count := min(len(next.Times), maxPoints-len(points.Times))
		points.Times = append(points.Times, next.Times[:count]...)
		points.Values = append(points.Values, next.Values[:count]...)
		if count < len(next.Times) {
			s.remaining.Start = next.Times[count]
			return errPageFull
		}
		return nil
	}
	intervalCount := 0
	err := changes.VisitIntervals(ctx, s.remaining, func(changed series.Interval) error {
		intervalCount++
		if intervalCount > maxPageIntervals {
			s.remaining.Start = changed.Start
			return errPageFull
		}
		return reader.Raw(ctx, changed, addPoints)
	})
	if errors.Is(err, errPageFull) {
		return points, nil
	}
	s.remaining.Start = s.remaining.End
	return points, err
}
