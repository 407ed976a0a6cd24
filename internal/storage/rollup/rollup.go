// Package rollup computes and encodes the statistics that outlive expired points.
//
// Invariant: the rollups of a stream do not overlap, and each is exact for the points from its first time to its last.
// A window is therefore exact if none of its bounds divides a rollup, whatever widths the rollups have.
package rollup

import (
	"encoding/binary"
	"math"
	"time"

	"github.com/cespare/xxhash/v2"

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
	// With HasStatus, FlagDigest covers the times of the flagged words in the span. It is 0 before format version 6.
	FlagDigest FlagDigest
}

// FlagDigest is a hash of a set of times. It is exact as a float64.
type FlagDigest uint64

// EmptyFlagDigest is the digest of no time, and the lowest of all.
const EmptyFlagDigest FlagDigest = 2

// WithTime returns the digest of a set that also has time. docs/internals/formats/tree.md specifies it.
func (d FlagDigest) WithTime(time int64) FlagDigest {
	var encoded [8]byte
	binary.LittleEndian.PutUint64(encoded[:], uint64(time))
	return EmptyFlagDigest + (d-EmptyFlagDigest+FlagDigest(xxhash.Sum64(encoded[:])))%(1<<48)
}

// GetSpan returns the smallest interval that has the points of r.
func (r *Rollup) GetSpan() series.Interval { return series.Interval{Start: r.First, End: r.Last + 1} }

// Describes reports whether points have the times and the statistics of those of r.
func (r *Rollup) Describes(points series.Points) bool {
	return len(points.Times) > 0 && r.isRepeatedBy(new(summary.Compute(points.Times, points.Values)))
}

// isRepeatedBy reports whether the points of other have the times and the statistics of those of r. The order of a sum changes its rounding.
func (r *Rollup) isRepeatedBy(other *summary.Summary) bool {
	if r.First != other.First || r.Last != other.Last || r.Count != other.Count || r.NonFinite != other.NonFinite || r.MaxGap != other.MaxGap {
		return false
	}
	tolerance := repetitionTolerance * max(math.Abs(r.Min), math.Abs(r.Max))
	return r.FiniteCount() == 0 || r.Min == other.Min && r.Max == other.Max &&
		math.Abs(r.Mean()-other.Mean()) <= tolerance && math.Abs(r.StandardDeviation()-other.StandardDeviation()) <= tolerance
}

// WordAgreement says whether the present status words can have given the field Unflagged of a rollup.
type WordAgreement int

// The results of CompareWords.
const (
	WordsAgree WordAgreement = iota
	// WordsMayDiffer means that some flags are either newer than a rollup without FlagDigest, or at times without a sample.
	WordsMayDiffer
	WordsDiffer
	// WordsAreMissing means that flagged words have since expired under another rule, or were deleted.
	WordsAreMissing
)

// CompareWords takes the wordCount status words in the span of r, of which flaggedCount with digest are flagged.
func (r *Rollup) CompareWords(wordCount, flaggedCount uint64, digest FlagDigest) WordAgreement {
	excludedCount := r.Count - r.Unflagged.Count
	switch {
	case digest == r.FlagDigest, !r.HasStatus && flaggedCount == 0:
		return WordsAgree
	case flaggedCount < excludedCount && wordCount < r.Count:
		return WordsAreMissing
	case r.FlagDigest != 0, !r.HasStatus, flaggedCount < excludedCount:
		return WordsDiffer
	case flaggedCount > excludedCount+wordCount-min(r.Count, wordCount):
		return WordsMayDiffer
	default:
		return WordsAgree
	}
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

// FindNextBound returns the first time from start on that is known to divide no rollup.
func (e Extent) FindNextBound(start int64) int64 {
	if start <= e.Span.Start || start >= e.Span.End {
		return start
	}
	return min(AlignAfter(start-1, int64(e.Width)), e.Span.End)
}

// CoverWindows returns the whole windows that overlap a part of e.Span, which is not empty.
func (e Extent) CoverWindows(part series.Interval) series.Interval {
	return series.Interval{Start: AlignDown(part.Start, int64(e.Width)), End: AlignAfter(part.End-1, int64(e.Width))}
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
	return first / FindCommonDivisor(first, second) * second
}

// FindCommonDivisor returns the greatest width that divides both. A width of 0 is none.
func FindCommonDivisor(first, second int64) int64 {
	for second != 0 {
		first, second = second, first%second
	}
	return first
}
