package treeread

import (
	"context"
	"math"

	"github.com/phasordb/phasordb/internal/storage/summary"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/series"
)

const (
	nanosecondsPerSecond = 1e9
	// gapPeriods is the distance between points, in sample periods, above which one is missing.
	gapPeriods = 1.5
	// edgeTolerance, in periods, absorbs the rounding of timestamps.
	edgeTolerance = 0.1
)

// newGapTest returns a function that reports whether a subtree has no gap.
func newGapTest(rate float64) func(*treeformat.Entry) bool {
	return func(target *treeformat.Entry) bool {
		return float64(target.MaxGap)*rate/nanosecondsPerSecond <= gapPeriods
	}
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
	preceding, hasPreceding, err := r.findTimeBefore(ctx, interval.Start)
	if err != nil {
		return report, err
	}
	var previous, earliest int64
	var missingAtStart float64
	addPoints := func(first, last int64, count uint64) (err error) {
		if report.Received == 0 {
			earliest = first
			missingAtStart = math.Floor(countPeriods(uint64(first-interval.Start)) + edgeTolerance)
			if hasPreceding { // Its frame is not missing, however close to the start it is.
				missingAtStart = min(missingAtStart, max(math.Round(countPeriods(uint64(first-preceding)))-1, 0))
			}
			if missingAtStart >= 1 {
				err = emitGap(interval.Start, first, missingAtStart)
			}
		} else if periods := countPeriods(uint64(first - previous)); periods > gapPeriods {
			err = emitGap(previous+1, first, periods-1)
		}
		previous, report.Received = last, report.Received+count
		return err
	}
	c := r.newCursor(ctx, interval, newGapTest(rate))
	defer c.Close()
	c.usesSections = true
	err = c.VisitPieces(interval.End, func(next *Piece) error {
		if next.Entry != nil {
			report.NonFinite += next.NonFinite
			return addPoints(next.First, next.Last, next.Count)
		}
		for index, time := range next.Points.Times {
			if !summary.IsFinite(next.Points.Values[index]) {
				report.NonFinite++
			}
			if err := addPoints(time, time, 1); err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return report, err
	}
	// The expected times have the phase of the stream's points, which need not be that of the bounds.
	gapStart, missing := interval.Start, math.Round(countPeriods(uint64(interval.End-interval.Start)))
	countFramesBetween := func(pointTime, end int64) float64 {
		return max(math.Floor(countPeriods(uint64(end-pointTime))-edgeTolerance), 0)
	}
	var expectedBefore float64
	if report.Received > 0 {
		gapStart, missing = previous+1, countFramesBetween(previous, interval.End)
		expectedBefore = missingAtStart + math.Round(countPeriods(uint64(previous-earliest))) + 1
	} else if hasPreceding {
		missing = countFramesBetween(preceding, interval.End) - countFramesBetween(preceding, interval.Start)
	}
	if report.Expected = roundCount(expectedBefore + missing); missing >= 1 {
		err = emitGap(gapStart, interval.End, missing)
	}
	return report, err
}
