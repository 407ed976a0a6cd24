// Package rollup computes and encodes the statistics that outlive expired points.
//
// Invariant: the rollups of a stream do not overlap, and each is exact for the points from its first time to its last.
// A window is therefore exact if none of its bounds divides a rollup, whatever widths the rollups have.
package rollup

import (
	"math"
	"time"

	"github.com/phasordb/phasordb/internal/storage/angle"
	"github.com/phasordb/phasordb/internal/storage/summary"
	"github.com/phasordb/phasordb/series"
)

// repetitionTolerance is the relative difference up to which two means or deviations count as those of the same points.
const repetitionTolerance = 1e-12

// Totals describes some points.
type Totals struct {
	summary.Summary
	// Vectors is zero unless the stream was an angle.
	Vectors angle.VectorSum
}

func (t *Totals) addPoints(points series.Points, fullTurn float64) {
	if len(points.Times) == 0 {
		return
	}
	added := summary.Compute(points.Times, points.Values)
	if t.Extend(&added); fullTurn != 0 {
		t.Vectors.AddAngles(points.Values, fullTurn)
	}
}

// Rollup describes consecutive points in one window of a retention rule.
type Rollup struct {
	Totals
	// Unflagged omits the samples that series.BadStatusMask flags. It has the times and the largest gap of Totals.
	Unflagged Totals
	// FullTurn is angle.InferFullTurn of the stream when the points expired.
	FullTurn float64
	// HasStatus reports that the status words of the points were known then.
	HasStatus bool
}

// GetSpan returns the smallest interval that has the points of r.
func (r *Rollup) GetSpan() series.Interval { return series.Interval{Start: r.First, End: r.Last + 1} }

// isRepeatedBy reports whether the points of other have the times and the statistics of those of r. The order of a sum changes its rounding.
func (r *Rollup) isRepeatedBy(other *summary.Summary) bool {
	if r.First != other.First || r.Last != other.Last || r.Count != other.Count || r.NonFinite != other.NonFinite || r.MaxGap != other.MaxGap {
		return false
	}
	tolerance := repetitionTolerance * max(math.Abs(r.Min), math.Abs(r.Max))
	return r.FiniteCount() == 0 || r.Min == other.Min && r.Max == other.Max &&
		math.Abs(r.Mean()-other.Mean()) <= tolerance && math.Abs(r.StandardDeviation()-other.StandardDeviation()) <= tolerance
}

// AgreesWithWords reports whether wordCount status words in the span of r, of which flaggedCount are flagged, can have given Unflagged.
// It assumes that the words have all times of the samples, or the samples all times of the words.
func (r *Rollup) AgreesWithWords(wordCount, flaggedCount uint64) bool {
	if !r.HasStatus {
		return flaggedCount == 0
	}
	excludedCount := r.Count - r.Unflagged.Count
	if wordCount < r.Count { // The flagged words can have expired under another rule.
		return flaggedCount <= excludedCount
	}
	return excludedCount <= flaggedCount && flaggedCount <= excludedCount+wordCount-r.Count
}

// AddVectors adds the angles of totals, a field of r, to sum. That becomes NaN if r was computed for another fullTurn.
func (r *Rollup) AddVectors(sum *angle.VectorSum, totals *Totals, fullTurn float64) {
	if r.FullTurn != fullTurn && totals.FiniteCount() > 0 {
		sum.Sine = math.NaN()
	}
	sum.Sine += totals.Vectors.Sine
	sum.Cosine += totals.Vectors.Cosine
	sum.Count += totals.Vectors.Count
}

// Extent describes all rollups of a stream. It is zero if there are none.
type Extent struct {
	Span series.Interval
	// No multiple of Width divides one.
	Width time.Duration
}

// Summarize returns the summary of rollups, which are in time order.
func Summarize(rollups []Rollup) (total summary.Summary) {
	for index := range rollups {
		total.Extend(&rollups[index].Summary)
	}
	return total
}

// AlignDown returns the latest multiple of width that is not after time, or series.MinTime if there is none.
func AlignDown(time, width int64) int64 {
	offset := (time%width + width) % width
	return time - int64(min(uint64(offset), uint64(time-series.MinTime)))
}

// AlignAfter returns the earliest multiple of width after time, or series.EndOfTime if there is none.
func AlignAfter(time, width int64) int64 {
	distance := width - (time%width+width)%width
	return time + int64(min(uint64(distance), uint64(series.EndOfTime-time)))
}

// JoinWidths returns the least common multiple of two widths that divide a day. A width of 0 is none.
func JoinWidths(first, second int64) int64 {
	if first == 0 || second == 0 {
		return first + second
	}
	divisor := first
	for remainder := second; remainder != 0; {
		divisor, remainder = remainder, divisor%remainder
	}
	return first / divisor * second
}
