package maintenance

import (
	"context"
	"time"

	"github.com/phasordb/phasordb/internal/storage/rollup"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/series"
)

// deletionMargin covers the time from the check of a deletion to its commit. No rollup is younger than series.MinRetention.
const deletionMargin = series.MinRetention / 4

// ListCheckedBounds returns the bounds of a deletion that can be within a rollup. latestTime must be the latest of the clocks of the node and its
// journal group. The expiry clock covers the case that all of those are slow, because no rollup was made at a later time than it has shown.
func (s *Service) ListCheckedBounds(interval series.Interval, latestTime int64) (bounds []int64) {
	oldestUnchecked := max(latestTime, s.expiryClock.estimateTime()) + int64(deletionMargin-series.MinRetention)
	for _, bound := range []int64{interval.Start, interval.End} {
		if bound > series.MinTime && bound < oldestUnchecked && interval.Start < interval.End {
			bounds = append(bounds, bound)
		}
	}
	return bounds
}

// CheckDeletion fails with series.CodeInvalid if one of the bounds of a deletion is within a kept window of a stream of the node, which the deletion
// would remove whole. That includes a window whose points are due at latestTime, because it can be stored before the deletion is flushed.
// It calls open, which returns the present stream, only if that has rollups or a rule keeps statistics. Damage is left to the flush.
func (s *Service) CheckDeletion(ctx context.Context, id series.StreamID, bounds []int64, latestTime int64, open func() (*tree.Reader, error)) error {
	rules := Rules(s.ConfigStore.Snapshot().Settings.ListRetentionRules())
	pending := &pendingDeletion{id: id, bounds: rules.selectDividingBounds(bounds, latestTime+int64(deletionMargin))}
	if len(pending.bounds) > 0 {
		s.pendingDeletions.addDeletion(pending)
	}
	err := s.checkBounds(ctx, rules, id, bounds, latestTime, open)
	if err != nil && !series.HasCode(err, series.CodeDataLoss) && !series.HasCode(err, series.CodeNotFound) {
		s.pendingDeletions.removeDeletions([]series.StreamID{id}, func(other *pendingDeletion) bool { return other == pending })
		return err
	}
	s.pendingDeletions.markAccepted(pending, s.Scheduler.Now())
	return nil
}

func (s *Service) checkBounds(ctx context.Context, rules Rules, id series.StreamID, bounds []int64, latestTime int64, open func() (*tree.Reader, error)) error {
	if !rules.keepsStatistics() {
		if hasRollups, err := s.hasFlushedRollups(ctx, id); !hasRollups {
			return err
		}
	}
	reader, err := open()
	if err != nil {
		return err
	}
	expiry, err := reader.ReadExpiry(ctx)
	if err != nil {
		return err
	}
	for _, bound := range bounds {
		kept, err := reader.WithRollups(expiry).FindRollup(ctx, series.Interval{Start: bound, End: bound + 1})
		if err != nil {
			return err
		} else if kept != nil && kept.First < bound {
			return newDividedWindowError(id, bound, expiry.Width)
		}
		if err := s.checkDuePoints(ctx, rules, reader, bound, latestTime); err != nil {
			return err
		}
	}
	return nil
}

func (s *Service) hasFlushedRollups(ctx context.Context, id series.StreamID) (bool, error) {
	owner, err := s.GetOwner()
	if err != nil {
		return false, err
	}
	hold, index := s.Pins.NewHold(owner.GetJournal().ID), series.RangeOf(id, len(s.ConfigStore.Snapshot().Ranges))
	defer hold.Release()
	return s.Trees.HasRollups(ctx, hold.PinRange(index).Ranges[index].Root, id)
}

// checkDuePoints fails if the next step of the retention can put points on both sides of bound into one rollup.
func (s *Service) checkDuePoints(ctx context.Context, rules Rules, reader *tree.Reader, bound, latestTime int64) error {
	stream, err := reader.Stream(ctx)
	now := latestTime + int64(deletionMargin)
	cutoffs := rules.ComputeCutoffs(stream, nil, now)
	if err != nil || cutoffs.Width == 0 || bound >= cutoffs.PointsBefore || bound < cutoffs.StatisticsBefore {
		return err
	}
	for _, side := range []series.Interval{{Start: rollup.AlignDown(bound, cutoffs.Width), End: bound}, {Start: bound, End: rollup.AlignAfter(bound, cutoffs.Width)}} {
		if side.Start == side.End {
			return nil
		} else if _, hasPoint, err := reader.FindFirstTime(ctx, side); !hasPoint {
			return err
		}
	}
	tagged, err := s.ListTaggedStatusNames(ctx, rules)
	if err != nil || rules.ComputeCutoffs(stream, tagged, now).Width == 0 {
		return err
	}
	return newDividedWindowError(stream.ID, bound, cutoffs.Width)
}

func newDividedWindowError(id series.StreamID, bound, width int64) error {
	return series.Errorf(series.CodeInvalid, "stream %s keeps only statistics at %s, and the deletion would remove a whole window of them; start and end must be multiples of %v",
		id, time.Unix(0, bound).UTC().Format(time.RFC3339Nano), time.Duration(width))
}
