package history

import (
	"math"

	"github.com/phasordb/phasordb/series"
)

// meanTolerance is relative to the largest magnitude in the window. It allows
// for any order of summation.
const meanTolerance = 1e-9

// convertUnitWindows returns the points that windows of 1 ns contain.
func (c *streamChecker) convertUnitWindows(read *Read) (points series.Points) {
	for _, window := range read.Windows {
		if window.Count != 1 || window.Min != window.Max || window.Mean != window.Min {
			c.addViolation(KindWrongWindow, "%v returned %+v, expected one point", read, window)
		}
		points.Times, points.Values = append(points.Times, window.Start), append(points.Values, window.Min)
	}
	return points
}

// checkWindows compares each window of read with the keys in it.
func (c *streamChecker) checkWindows(read *Read) {
	width, remaining := int64(read.Width), read.Interval
	for _, window := range read.Windows {
		if window.Start < remaining.Start || window.Start >= remaining.End || (window.Start-read.Interval.Start)%width != 0 {
			c.addViolation(KindWrongWindow, "%v returned a window at %d, which is repeated, unaligned or outside the interval", read, window.Start)
			return
		}
		c.checkWindow(read, series.Interval{Start: remaining.Start, End: window.Start}, series.Window{})
		remaining.Start = window.Start + min(width, remaining.End-window.Start)
		c.checkWindow(read, series.Interval{Start: window.Start, End: remaining.Start}, window)
	}
	c.checkWindow(read, remaining, series.Window{})
}

// checkWindow bounds the count by the mandatory and the possible points. If it
// equals one of the bounds, the points are known, and the statistics must be exact.
func (c *streamChecker) checkWindow(read *Read, interval series.Interval, actual series.Window) {
	var mandatory, possible statistics
	var overwrittenCount uint64
	for _, k := range c.selectKeys(interval) {
		first := k.mutations[0]
		switch {
		case k.isOverwritten():
			overwrittenCount++
		case k.visibleAt < read.Call:
			mandatory.add(first.cell)
			possible.add(first.cell)
		case first.write.Call <= read.Return && !first.write.isNotStored():
			possible.add(first.cell)
		}
	}
	switch {
	case actual.Count < mandatory.count:
		c.addViolation(KindLost, "%v counts %d points in %v, expected at least %d", read, actual.Count, interval, mandatory.count)
	case actual.Count > possible.count+overwrittenCount:
		c.addViolation(KindDuplicate, "%v counts %d points in %v, expected at most %d", read, actual.Count, interval, possible.count+overwrittenCount)
	case actual.Count > 0 && overwrittenCount == 0:
		if mandatory.contradicts(actual) || possible.contradicts(actual) {
			c.addViolation(KindWrongWindow, "%v returned %+v; the mandatory points have %+v and the possible points %+v", read, actual, mandatory, possible)
		}
	}
}

type statistics struct {
	count                 uint64
	minimum, maximum, sum float64
}

func (s *statistics) add(content cell) {
	value := math.Float64frombits(content.bits)
	if s.count++; s.count == 1 {
		s.minimum, s.maximum = value, value
	}
	s.minimum, s.maximum, s.sum = min(s.minimum, value), max(s.maximum, value), s.sum+value
}

// contradicts reports whether window has the same count and other statistics.
func (s *statistics) contradicts(window series.Window) bool {
	isMeanEqual := math.Abs(window.Mean-s.sum/float64(s.count)) <= meanTolerance*max(-s.minimum, s.maximum)
	return window.Count == s.count && (window.Min != s.minimum || window.Max != s.maximum || !isMeanEqual)
}
