package tree

import (
	"context"
	"math"

	"github.com/phasordb/phasordb/internal/storage/summary"
	"github.com/phasordb/phasordb/series"
)

const (
	nanosecondsPerSecond = 1e9
	// gapPeriods is the distance between points, in sample periods, above which one is missing.
	gapPeriods = 1.5
)

// Excursions emits, in time order, each maximal run of consecutive points in
// interval that match threshold. A NaN or an infinity ends a run; a gap does
// not. It reads only the leaves in which a run starts or ends.
func (r *Reader) Excursions(ctx context.Context, interval series.Interval, threshold series.Threshold, emit func(series.Excursion) error) error {
	if err := interval.Validate(); err != nil {
		return err
	}
	if math.IsNaN(threshold.Value) {
		return series.Errorf(series.CodeInvalid, "find excursions: threshold is NaN")
	}
	sign := 1.0
	if threshold.Below {
		sign = -1
	}
	matches := func(value float64) bool { return sign*value > sign*threshold.Value && summary.IsFinite(value) }
	getExtreme := func(a, b float64) float64 { return sign * max(sign*a, sign*b) }
	matchesAll := func(target *entry) bool { return target.NonFinite == 0 && matches(target.Min) && matches(target.Max) }
	isUniform := func(target *entry) bool {
		return target.FiniteCount() == 0 || !matches(getExtreme(target.Min, target.Max)) || matchesAll(target)
	}
	var open series.Excursion
	extendRun := func(next series.Excursion) {
		if open.Count > 0 {
			next.First, next.Count, next.Extreme = open.First, open.Count+next.Count, getExtreme(open.Extreme, next.Extreme)
		}
		open = next
	}
	endRun := func() (err error) {
		if open.Count > 0 {
			err, open = emit(open), series.Excursion{}
		}
		return err
	}
	err := r.newCursor(ctx, interval, isUniform).visitPieces(interval.End, func(next *piece) error {
		if next.entry != nil {
			if !matchesAll(next.entry) {
				return endRun()
			}
			extendRun(series.Excursion{First: next.First, Last: next.Last, Count: next.Count, Extreme: getExtreme(next.Min, next.Max)})
		}
		for index, time := range next.points.Times {
			if value := next.points.Values[index]; matches(value) {
				extendRun(series.Excursion{First: time, Last: time, Count: 1, Extreme: value})
			} else if err := endRun(); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	return endRun()
}

// Completeness compares the points in interval with rate, in points per second,
// and emits the gaps in time order. A gap is a distance of more than 1.5 sample
// periods between two points, or the absence of a point for more than one
// period at either end of interval. It reads only the leaves that hold a gap.
func (r *Reader) Completeness(ctx context.Context, interval series.Interval, rate float64, emit func(series.Gap) error) (series.Completeness, error) {
	var report series.Completeness
	if err := interval.Validate(); err != nil {
		return report, err
	}
	if !(rate > 0 && rate <= nanosecondsPerSecond) {
		return report, series.Errorf(series.CodeInvalid, "compute completeness: rate=%g, expected more than 0 and at most 1e9 points per second", rate)
	}
	countPeriods := func(duration uint64) float64 { return float64(duration) * rate / nanosecondsPerSecond }
	roundCount := func(count float64) uint64 { return uint64(min(math.Round(count), math.Nextafter(1<<64, 0))) }
	emitGap := func(start, end int64, missing float64) error {
		report.GapCount++
		return emit(series.Gap{Interval: series.Interval{Start: start, End: end}, Missing: max(roundCount(missing), 1)})
	}
	// edgeTolerance, in periods, absorbs the rounding of timestamps.
	const edgeTolerance = 0.1
	var previous int64
	addPoints := func(first, last int64, count uint64) (err error) {
		if report.Received == 0 {
			if missing := math.Floor(countPeriods(uint64(first-interval.Start)) + edgeTolerance); missing >= 1 {
				err = emitGap(interval.Start, first, missing)
			}
		} else if periods := countPeriods(uint64(first - previous)); periods > gapPeriods {
			err = emitGap(previous+1, first, periods-1)
		}
		previous, report.Received = last, report.Received+count
		return err
	}
	hasNoGap := func(target *entry) bool { return countPeriods(target.MaxGap) <= gapPeriods }
	err := r.newCursor(ctx, interval, hasNoGap).visitPieces(interval.End, func(next *piece) error {
		if next.entry != nil {
			report.NonFinite += next.NonFinite
			return addPoints(next.First, next.Last, next.Count)
		}
		for index, time := range next.points.Times {
			if !summary.IsFinite(next.points.Values[index]) {
				report.NonFinite++
			}
			if err := addPoints(time, time, 1); err != nil {
				return err
			}
		}
		return nil
	})
	report.Expected = roundCount(countPeriods(uint64(interval.End - interval.Start)))
	switch missing := math.Floor(countPeriods(uint64(interval.End-previous)) - edgeTolerance); {
	case err != nil:
	case report.Received == 0 && report.Expected > 0:
		err = emitGap(interval.Start, interval.End, float64(report.Expected))
	case report.Received > 0 && missing >= 1:
		err = emitGap(previous+1, interval.End, missing)
	}
	return report, err
}
