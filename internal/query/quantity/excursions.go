package quantity

import (
	"context"
	"errors"
	"iter"
	"math"
	"slices"

	"github.com/phasordb/phasordb/internal/storage/gaprule"
	"github.com/phasordb/phasordb/internal/storage/summary"
	"github.com/phasordb/phasordb/series"
)

// errNoValues ends a search that had nothing to compare with its threshold.
var errNoValues = errors.New("it has no finite value with a good status in the interval")

// ScanExcursions yields the runs of points of q that match threshold. An excluded sample ends a run. It reads every point.
func (r Reader) ScanExcursions(ctx context.Context, q *Quantity, interval series.Interval, threshold series.Threshold,
) iter.Seq2[[]series.Excursion, error] {
	r.excludesAsNaN = true
	return aggregatePoints(ctx, r.scanRequiredPoints(ctx, q, interval), newExcursionAggregator(threshold))
}

// requireValue returns errNoValues unless q has a finite value in interval.
func (r Reader) requireValue(ctx context.Context, q *Quantity, interval series.Interval) error {
	for points, err := range r.ScanPoints(ctx, q, interval) {
		if err != nil || slices.ContainsFunc(points.Values, summary.IsFinite) {
			return err
		}
	}
	return errNoValues
}

// scanRequiredPoints is ScanPoints, but ends with errNoValues if no value was finite.
func (r Reader) scanRequiredPoints(ctx context.Context, q *Quantity, interval series.Interval) iter.Seq2[series.Points, error] {
	return func(yield func(series.Points, error) bool) {
		hasValue := false
		for points, err := range r.ScanPoints(ctx, q, interval) {
			hasValue = hasValue || slices.ContainsFunc(points.Values, summary.IsFinite)
			if !yield(points, err) || err != nil {
				return
			}
		}
		if !hasValue {
			yield(series.Points{}, errNoValues)
		}
	}
}

// filterExcursions applies the StatusMask to the excursions that a node has found in a stored stream.
// An excluded sample ends a run, so each result is a part of one of candidates, and only those are read.
func (r Reader) filterExcursions(ctx context.Context, stored *Quantity, candidates []series.Excursion, threshold series.Threshold,
) ([]series.Excursion, error) {
	source := stored.inputs[0]
	if r.StatusMask == 0 || !source.hasStatus() || len(candidates) == 0 {
		return candidates, nil
	}
	span := series.Interval{Start: candidates[0].First, End: candidates[len(candidates)-1].Last + 1}
	if count, err := r.countExcludedInInterval(ctx, source.status.ID, span); count == 0 || err != nil {
		return candidates, err
	}
	intervals := make([]series.Interval, len(candidates))
	for index, candidate := range candidates {
		intervals[index] = series.Interval{Start: candidate.First, End: candidate.Last + 1}
	}
	r.excludesAsNaN = true
	threshold.MaxGap = math.MaxInt64 // A candidate contains no gap.
	state, currentIndex := newExcursionAggregator(threshold), 0
	err := r.visitIntervals(ctx, stored, intervals, func(index int, points series.Points) {
		if index != currentIndex {
			state.endRun()
			currentIndex = index
		}
		state.addPoints(points)
	})
	return state.takeResults(true), err
}

type excursionAggregator struct {
	threshold float64
	sign      float64 // It is -1 for a search below the threshold, and otherwise 1.
	maxGap    uint64  // With 0, the neighbors of a distance decide.
	buffer    lookaheadBuffer
	open      series.Excursion
	// maxDistance is the largest distance between consecutive points of open.
	maxDistance uint64
	results     []series.Excursion
}

func newExcursionAggregator(threshold series.Threshold) *excursionAggregator {
	a := &excursionAggregator{threshold: threshold.Value, sign: 1, maxGap: uint64(threshold.MaxGap)}
	if a.maxGap == 0 {
		a.buffer.maxDistance = math.MaxUint64
	}
	if threshold.Below {
		a.sign = -1
	}
	return a
}

// addPoints delays no point if there is a maxGap.
func (a *excursionAggregator) addPoints(points series.Points) {
	a.buffer.addPoints(points)
	if len(points.Times) > 0 {
		a.buffer.visitPoints(points.Times[len(points.Times)-1], a.addPoint)
	}
}

func (a *excursionAggregator) addPoint(next *neighborhood) {
	point := next.getPoint()
	isMatch := a.sign*point.Value > a.sign*a.threshold && summary.IsFinite(point.Value)
	if !isMatch || a.open.Count > 0 && a.followsGap(next) {
		a.endRun()
	}
	if !isMatch {
		return
	}
	if a.open.Count == 0 {
		a.open, a.maxDistance = series.Excursion{First: point.Time, Last: point.Time, Extreme: point.Value}, 0
	}
	a.maxDistance = max(a.maxDistance, uint64(point.Time-a.open.Last))
	a.open.Last = point.Time
	a.open.Count++
	a.open.Extreme = a.sign * max(a.sign*a.open.Extreme, a.sign*point.Value)
}

func (a *excursionAggregator) followsGap(next *neighborhood) bool {
	distance := uint64(next.getPoint().Time - a.open.Last)
	if a.maxGap > 0 {
		return distance > a.maxGap
	}
	return !gaprule.ContinuesRun(distance, a.maxDistance) && (distance > gaprule.MaxSamplePeriod || next.exceedsNeighbors())
}

func (a *excursionAggregator) endRun() {
	if a.open.Count > 0 {
		a.results = append(a.results, a.open)
		a.open = series.Excursion{}
	}
}

func (a *excursionAggregator) takeResults(isEnd bool) (results []series.Excursion) {
	if isEnd {
		a.buffer.visitPoints(series.EndOfTime, a.addPoint)
		a.endRun()
	}
	results, a.results = a.results, nil
	return results
}
