package series

import "math"

// Timestamps of points are in [MinTime, EndOfTime), so that a half-open
// interval can contain every point.
const (
	MinTime   int64 = math.MinInt64
	EndOfTime int64 = math.MaxInt64
)

// Points holds the points of one stream as two columns of equal length. Times
// are Unix nanoseconds.
type Points struct {
	Times  []int64
	Values []float64
}

// Interval is the half-open interval [Start, End) in Unix nanoseconds.
type Interval struct {
	Start int64
	End   int64
}

// AllTime contains every point.
var AllTime = Interval{Start: MinTime, End: EndOfTime}

// Validate returns an error with CodeInvalid if the interval is inverted.
func (i Interval) Validate() error {
	if i.End < i.Start {
		return Errorf(CodeInvalid, "interval is inverted: start=%d is after end=%d", i.Start, i.End)
	}
	return nil
}
