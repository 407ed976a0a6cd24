package treeread

import (
	"context"
	"math"

	"github.com/phasordb/phasordb/internal/storage/gaprule"
	"github.com/phasordb/phasordb/internal/storage/summary"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/series"
)

// Excursions emits, in time order, each maximal run of consecutive points in
// interval that match threshold. A NaN, an infinity or a gap ends a run. It
// skips the subtrees whose summaries show that no run starts or ends in them.
func (r *Reader) Excursions(ctx context.Context, interval series.Interval, threshold series.Threshold, emit func(series.Excursion) error) error {
	if err := interval.Validate(); err != nil {
		return err
	}
	if err := threshold.Validate(); err != nil {
		return err
	}
	search := newExcursionSearch(r, threshold, emit)
	if err := search.addInterval(ctx, interval, maxCount); err != nil {
		return err
	}
	return search.endRun()
}

const maxCount = math.MaxUint64

func newExcursionSearch(reader *Reader, threshold series.Threshold, emit func(series.Excursion) error) *excursionSearch {
	search := &excursionSearch{reader: reader, threshold: threshold.Value, sign: 1, maxGap: uint64(threshold.MaxGap), emit: emit}
	if threshold.Below {
		search.sign = -1
	}
	return search
}

type excursionSearch struct {
	reader    *Reader
	threshold float64
	sign      float64 // It is -1 for a search below the threshold, and otherwise 1.
	maxGap    uint64  // With 0, Reader.isGap finds the gaps.
	emit      func(series.Excursion) error

	open series.Excursion
	// maxDistance is the largest distance between consecutive points of open.
	maxDistance uint64
}

func (s *excursionSearch) matches(value float64) bool {
	return s.sign*value > s.sign*s.threshold && summary.IsFinite(value)
}

func (s *excursionSearch) matchesAll(target *treeformat.Entry) bool {
	return target.NonFinite == 0 && s.matches(target.Min) && s.matches(target.Max)
}

func (s *excursionSearch) getExtreme(a, b float64) float64 { return s.sign * max(s.sign*a, s.sign*b) }

// allowsDistance reports whether distance is no gap in the open run, whatever its neighbors are.
func (s *excursionSearch) allowsDistance(distance uint64) bool {
	if s.maxGap > 0 {
		return distance <= s.maxGap
	}
	return gaprule.ContinuesRun(distance, s.maxDistance)
}

func (s *excursionSearch) matchesNone(target *treeformat.Entry) bool {
	return target.FiniteCount() == 0 || !s.matches(s.getExtreme(target.Min, target.Max))
}

// getDescent returns a rule that descends into every matching subtree with more than maxIntactCount points.
func (s *excursionSearch) getDescent(interval series.Interval, maxIntactCount uint64) descent {
	acceptsIntact := func(target *treeformat.Entry) bool {
		if !s.matchesAll(target) {
			return s.matchesNone(target)
		}
		if s.maxGap > 0 {
			return target.MaxGap <= s.maxGap
		}
		// addSubtree makes the exact decision. The estimate lets the cursor read in batches.
		return target.Count <= maxIntactCount && !suggestsGap(&target.Summary)
	}
	// No run is open at the start of interval, and none continues into such a subtree at its end.
	acceptsPartial := func(target *treeformat.Entry) bool { return target.Conflicts == 0 && s.matchesNone(target) }
	return descent{interval: interval, acceptsIntact: acceptsIntact, acceptsPartial: acceptsPartial, usesSections: true}
}

func (s *excursionSearch) addInterval(ctx context.Context, interval series.Interval, maxIntactCount uint64) error {
	c := s.reader.newCursor(ctx, interval, nil)
	c.descent = s.getDescent(interval, maxIntactCount)
	return c.VisitPieces(interval.End, func(next *Piece) error {
		if next.Entry != nil {
			return s.addSubtree(ctx, next.Entry)
		}
		return s.addPoints(ctx, next.Points)
	})
}

// addSubtree processes a subtree in which all points match, or none.
func (s *excursionSearch) addSubtree(ctx context.Context, target *treeformat.Entry) error {
	if !s.matchesAll(target) {
		return s.endRun()
	}
	if s.mayFollowGap(target.First) {
		if err := s.endRunAtGap(ctx, nil, []int64{target.First}); err != nil {
			return err
		}
	}
	if !s.allowsDistance(target.MaxGap) && !isEvenlySampled(&target.Summary) {
		return s.addInterval(ctx, series.Interval{Start: target.First, End: target.Last + 1}, target.Count-1)
	}
	s.extendRun(target.First, target.Last, target.Count, s.getExtreme(target.Min, target.Max))
	s.maxDistance = max(s.maxDistance, target.MaxGap)
	return nil
}

func (s *excursionSearch) addPoints(ctx context.Context, points series.Points) error {
	for index, time := range points.Times {
		value := points.Values[index]
		if !s.matches(value) {
			if err := s.endRun(); err != nil {
				return err
			}
			continue
		}
		if s.mayFollowGap(time) {
			if err := s.endRunAtGap(ctx, points.Times[:index], points.Times[index:]); err != nil {
				return err
			}
		}
		s.extendRun(time, time, 1, value)
	}
	return nil
}

func (s *excursionSearch) mayFollowGap(time int64) bool {
	return s.open.Count > 0 && !s.allowsDistance(uint64(time-s.open.Last))
}

// endRunAtGap ends the open run if a gap precedes after[0], for which
// mayFollowGap is true. before and after are the known times on each side.
func (s *excursionSearch) endRunAtGap(ctx context.Context, before, after []int64) error {
	if s.maxGap > 0 {
		return s.endRun()
	}
	if len(before) == 0 {
		before = []int64{s.open.Last}
	}
	isGap, err := s.reader.isGap(ctx, newNeighborhood(before, after))
	if err != nil || !isGap {
		return err
	}
	return s.endRun()
}

func (s *excursionSearch) extendRun(first, last int64, count uint64, extreme float64) {
	if s.open.Count == 0 {
		s.open = series.Excursion{First: first, Last: first, Extreme: extreme}
	}
	s.maxDistance = max(s.maxDistance, uint64(first-s.open.Last))
	s.open.Last = last
	s.open.Count += count
	s.open.Extreme = s.getExtreme(s.open.Extreme, extreme)
}

func (s *excursionSearch) endRun() error {
	if s.open.Count == 0 {
		return nil
	}
	return s.emitRun()
}

// emitRun is separate so that endRun, which runs for most points, is inlined.
func (s *excursionSearch) emitRun() error {
	ended := s.open
	s.open, s.maxDistance = series.Excursion{}, 0
	return s.emit(ended)
}
