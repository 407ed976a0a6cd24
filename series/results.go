package series

import (
	"math"
	"slices"
	"time"
)

// Point is one timestamp, in Unix nanoseconds, and its value.
type Point struct {
	Time  int64
	Value float64
}

// CoverPoints returns the smallest interval that contains those of points that are not nil.
func CoverPoints(points []*Point) Interval {
	interval := Interval{Start: EndOfTime, End: MinTime}
	for _, point := range points {
		if point != nil {
			interval = Interval{Start: min(interval.Start, point.Time), End: max(interval.End, point.Time+1)}
		}
	}
	interval.Start = min(interval.Start, interval.End)
	return interval
}

// Slice returns the points with the indexes [start, end). It shares memory with p.
func (p Points) Slice(start, end int) Points {
	return Points{Times: p.Times[start:end], Values: p.Values[start:end]}
}

// CountThrough returns the number of points at or before time. The times must
// be strictly increasing.
func (p Points) CountThrough(time int64) int {
	count, found := slices.BinarySearch(p.Times, time)
	if found {
		count++
	}
	return count
}

// Window holds the statistics of the points in one window.
type Window struct {
	Start     int64
	Count     uint64 // The finite points.
	NonFinite uint64 // The NaN and infinite points.
	// These fields describe the finite points, and are NaN if Count is 0.
	// StdDev is the population standard deviation.
	Min, Mean, Max, StdDev float64
}

// Direction selects the side of a time on which a nearest-point query searches.
type Direction int

// The directions.
const (
	Forward  Direction = iota // The first point at or after the time.
	Backward                  // The last point strictly before the time.
	Closest                   // The nearer of those two; the earlier one if they are equally near.
)

// Threshold matches the finite values strictly above Value, or strictly below
// it if Below is set.
type Threshold struct {
	Value float64
	Below bool
	// MaxGap is the largest distance between consecutive points of one Excursion.
	// With 0, it follows the sample rate: a gap of more than 10 sample periods, or
	// of more than a week, ends an excursion.
	MaxGap time.Duration
	// UsesStoredValues compares the values of a raw read. By default, a search applies
	// the calibration tags, and omits each sample whose status word is bad.
	UsesStoredValues bool
}

// Validate returns an error with CodeInvalid if Value is NaN, or if MaxGap is negative.
func (t Threshold) Validate() error {
	if math.IsNaN(t.Value) {
		return Errorf(CodeInvalid, "find excursions: threshold is NaN")
	}
	if t.MaxGap < 0 {
		return Errorf(CodeInvalid, "find excursions: MaxGap=%v is negative", t.MaxGap)
	}
	return nil
}

// Excursion is a maximal run of consecutive points that match a Threshold,
// without a gap between them.
type Excursion struct {
	First, Last int64 // The times of its first and its last point.
	Count       uint64
	Extreme     float64 // Its maximum for an upper threshold, its minimum for a lower one.
}

// Completeness compares the points in an interval with a nominal sample rate.
type Completeness struct {
	Expected  uint64 // The length of the interval times the rate, rounded.
	Received  uint64 // All stored points.
	NonFinite uint64 // The received points that are NaN or infinite.
	GapCount  uint64
}

// Gap is an interval without points that is long enough to miss at least one.
// It starts 1 ns after a point or at the start of the query, and ends at a
// point or at the end of the query.
type Gap struct {
	Interval
	Missing uint64 // The number of points that the nominal rate puts in the gap.
}
