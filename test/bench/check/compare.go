package check

import (
	"fmt"
	"math"
	"time"

	"github.com/phasordb/phasordb/series"
)

const (
	maxExampleCount = 20
	// meanTolerance bounds the error of a mean relative to the largest magnitude in its window.
	meanTolerance = 1e-11
)

// Findings counts the differences between answers and writes.
type Findings struct {
	// CheckedPoints counts the points that raw queries returned correctly.
	CheckedPoints   int64
	CheckedWindows  int64
	LostPoints      int64
	DuplicatePoints int64
	// WrongAnswers counts wrong values and aggregates, points that nobody wrote, and points out of order.
	WrongAnswers int64
	// Examples describes the first differences.
	Examples []string
}

// Add adds other to f.
func (f *Findings) Add(other Findings) {
	f.CheckedPoints += other.CheckedPoints
	f.CheckedWindows += other.CheckedWindows
	f.LostPoints += other.LostPoints
	f.DuplicatePoints += other.DuplicatePoints
	f.WrongAnswers += other.WrongAnswers
	f.Examples = append(f.Examples, other.Examples[:min(len(other.Examples), maxExampleCount-len(f.Examples))]...)
}

// record adds count to counter, and describes the first difference of an answer.
func (f *Findings) record(counter *int64, count int64, name string, timestamp int64, format string, arguments ...any) {
	*counter += count
	if len(f.Examples) == 0 {
		f.Examples = append(f.Examples, fmt.Sprintf("stream=%s time=%d: ", name, timestamp)+fmt.Sprintf(format, arguments...))
	}
}

// CompareRaw checks the answer to a raw query.
func (e *Expected) CompareRaw(actual series.Points) (f Findings) {
	if len(actual.Times) != len(actual.Values) {
		f.record(&f.WrongAnswers, 1, e.name, 0, "the answer has %d times and %d values", len(actual.Times), len(actual.Values))
		return f
	}
	next := 0
	skipExpected := func(end int64) {
		for ; next < len(e.times) && e.times[next] < end; next++ {
			if e.rules[next]&isRequired != 0 {
				f.record(&f.LostPoints, 1, e.name, e.times[next], "an acknowledged point is missing")
			}
		}
	}
	for index, timestamp := range actual.Times {
		skipExpected(timestamp)
		switch value := actual.Values[index]; {
		case index > 0 && timestamp == actual.Times[index-1]:
			f.record(&f.DuplicatePoints, 1, e.name, timestamp, "the point appears twice")
		case next == len(e.times) || e.times[next] != timestamp || e.rules[next] == 0:
			f.record(&f.WrongAnswers, 1, e.name, timestamp, "the point was never written, or is out of order")
		case e.allowsValue(next, value):
			f.CheckedPoints++
			next++
		default:
			f.record(&f.WrongAnswers, 1, e.name, timestamp, "value=%v, expected %v", value, e.getLatestValue(next))
			next++
		}
	}
	skipExpected(series.EndOfTime)
	return f
}

func (e *Expected) allowsValue(index int, value float64) bool {
	bits := math.Float64bits(value)
	return (e.rules[index]&allowsFinal != 0 && bits == math.Float64bits(e.values[index])) ||
		(e.rules[index]&allowsProvisional != 0 && bits == math.Float64bits(MakeProvisional(e.values[index])))
}

func (e *Expected) getLatestValue(index int) float64 {
	if e.rules[index]&allowsFinal == 0 {
		return MakeProvisional(e.values[index])
	}
	return e.values[index]
}

// windowBounds describes the correct answers for one window.
type windowBounds struct {
	// The counts include values that are not finite.
	minCount, maxCount int64
	// The other fields apply only if no write to the window was in flight.
	isUncertain   bool
	finiteCount   int64
	min, max, sum float64
}

func (e *Expected) summarize(start, end int) windowBounds {
	bounds := windowBounds{min: math.Inf(1), max: math.Inf(-1)}
	for index := start; index < end; index++ {
		rule := e.rules[index]
		if rule == 0 {
			continue
		}
		bounds.maxCount++
		if rule&isRequired != 0 {
			bounds.minCount++
		}
		bounds.isUncertain = bounds.isUncertain || (rule != isRequired|allowsFinal && rule != isRequired|allowsProvisional)
		if value := e.getLatestValue(index); !math.IsNaN(value) && !math.IsInf(value, 0) {
			bounds.finiteCount++
			bounds.min, bounds.max, bounds.sum = min(bounds.min, value), max(bounds.max, value), bounds.sum+value
		}
	}
	return bounds
}

// CompareWindows checks the answer to a window query whose interval starts at start.
func (e *Expected) CompareWindows(actual []series.Window, start int64, width time.Duration) (f Findings) {
	reportUnexpected := func(end int64) {
		for ; len(actual) > 0 && actual[0].Start < end; actual = actual[1:] {
			f.record(&f.WrongAnswers, 1, e.name, actual[0].Start, "the window is empty, misaligned or out of order")
		}
	}
	for first, end := 0, 0; first < len(e.times); first = end {
		windowStart := e.times[first] - (e.times[first]-start)%int64(width)
		for end < len(e.times) && e.times[end] < windowStart+int64(width) {
			end++
		}
		reportUnexpected(windowStart)
		window := series.Window{Start: windowStart}
		if len(actual) > 0 && actual[0].Start == windowStart {
			window, actual = actual[0], actual[1:]
		}
		e.compareWindow(&f, window, e.summarize(first, end))
	}
	reportUnexpected(series.EndOfTime)
	return f
}

func (e *Expected) compareWindow(f *Findings, actual series.Window, expected windowBounds) {
	finiteCount, count := int64(actual.Count), int64(actual.Count+actual.NonFinite)
	mean := expected.sum / float64(expected.finiteCount)
	tolerance := meanTolerance * max(math.Abs(expected.min), math.Abs(expected.max))
	switch {
	case count < expected.minCount:
		f.record(&f.LostPoints, expected.minCount-count, e.name, actual.Start, "the window has %d points, expected at least %d", count, expected.minCount)
	case count > expected.maxCount:
		f.record(&f.DuplicatePoints, count-expected.maxCount, e.name, actual.Start, "the window has %d points, expected at most %d", count, expected.maxCount)
	case expected.isUncertain || count == 0:
	case finiteCount != expected.finiteCount,
		finiteCount > 0 && !(actual.Min == expected.min && actual.Max == expected.max && math.Abs(actual.Mean-mean) <= tolerance):
		f.record(&f.WrongAnswers, 1, e.name, actual.Start, "window count=%d min=%v mean=%v max=%v, expected %d, %v, %v and %v",
			finiteCount, actual.Min, actual.Mean, actual.Max, expected.finiteCount, expected.min, mean, expected.max)
	default:
		f.CheckedWindows++
	}
}
