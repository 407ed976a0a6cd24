package tree

import (
	"fmt"
	"maps"
	"math"
	"math/big"
	"slices"
	"testing"

	"github.com/phasordb/phasordb/internal/storage/tree/treeread"
	"github.com/phasordb/phasordb/series"
)

// streamModel is the expected content of a stream, with queries by brute force.
type streamModel struct {
	name string
	// points has the preferred ones of versions.
	points   map[int64]float64
	versions map[int64]map[series.RunID]float64
}

func (m *streamModel) write(run series.RunID, points series.Points) {
	for index, time := range points.Times {
		if _, exists := m.points[time]; !exists || run.IsZero() {
			m.versions[time] = map[series.RunID]float64{}
		}
		m.versions[time][run] = points.Values[index]
		isPreferred := true
		for other := range m.versions[time] {
			if isPreferred = run.Compare(other) <= 0; !isPreferred {
				break
			}
		}
		if isPreferred {
			m.points[time] = points.Values[index]
		}
	}
}

func (m *streamModel) deleteInterval(interval series.Interval) {
	maps.DeleteFunc(m.points, func(time int64, _ float64) bool { return interval.Start <= time && time < interval.End })
}

func (m *streamModel) getPoints() series.Points {
	points := series.Points{Times: slices.Sorted(maps.Keys(m.points))}
	for _, time := range points.Times {
		points.Values = append(points.Values, m.points[time])
	}
	return points
}

func selectPoints(points series.Points, interval series.Interval) series.Points {
	start, _ := slices.BinarySearch(points.Times, interval.Start)
	end, _ := slices.BinarySearch(points.Times, interval.End)
	return points.Slice(start, end)
}

func isFinite(value float64) bool { return !math.IsNaN(value) && !math.IsInf(value, 0) }

// computeWindow uses two passes over values that are scaled to avoid overflow.
func computeWindow(start int64, values []float64) series.Window {
	finite := slices.DeleteFunc(slices.Clone(values), func(value float64) bool { return !isFinite(value) })
	nan := math.NaN()
	window := series.Window{Start: start, Count: uint64(len(finite)), NonFinite: uint64(len(values) - len(finite)), Min: nan, Mean: nan, Max: nan, StdDev: nan}
	if len(finite) == 0 {
		return window
	}
	window.Min, window.Max = slices.Min(finite), slices.Max(finite)
	scale := max(-window.Min, window.Max, 1)
	var mean, variance float64
	for _, value := range finite {
		mean += value / scale / float64(len(finite))
	}
	for _, value := range finite {
		variance += (value/scale - mean) * (value/scale - mean) / float64(len(finite))
	}
	window.Mean, window.StdDev = mean*scale, math.Sqrt(variance)*scale
	return window
}

func computeWindows(points series.Points, anchor, width int64) (windows []series.Window) {
	getStart := func(time int64) int64 {
		offset := new(big.Int).Sub(big.NewInt(time), big.NewInt(anchor))
		return time - offset.Mod(offset, big.NewInt(width)).Int64()
	}
	for first := 0; first < len(points.Times); {
		start, end := getStart(points.Times[first]), first+1
		for end < len(points.Times) && uint64(points.Times[end]-start) < uint64(width) {
			end++
		}
		windows, first = append(windows, computeWindow(start, points.Values[first:end])), end
	}
	return windows
}

func isSameWindow(actual, expected series.Window) bool {
	isClose := func(a, b, tolerance float64) bool {
		return math.Abs(a-b) <= tolerance || math.IsNaN(a) && math.IsNaN(b)
	}
	tolerance := 1e-11 * max(-expected.Min, expected.Max, 1)
	return actual.Start == expected.Start && actual.Count == expected.Count && actual.NonFinite == expected.NonFinite &&
		isClose(actual.Min, expected.Min, 0) && isClose(actual.Max, expected.Max, 0) &&
		isClose(actual.Mean, expected.Mean, tolerance) && isClose(actual.StdDev, expected.StdDev, tolerance)
}

// followsGap reports whether a gap precedes times[index], in a run whose largest distance is maxDistance.
func followsGap(times []int64, index int, maxGap, maxDistance uint64) bool {
	distance := uint64(times[index] - times[index-1])
	if maxGap > 0 {
		return distance > maxGap
	}
	var shortCount, totalCount int
	for other := max(index-treeread.NeighborCount, 1); other < min(index+treeread.NeighborCount+1, len(times)); other++ {
		if other != index {
			totalCount++
		}
		if float64(distance) > treeread.GapFactor*float64(uint64(times[other]-times[other-1])) {
			shortCount++
		}
	}
	return distance > treeread.MaxSamplePeriod || distance > 2*maxDistance && 2*shortCount > totalCount
}

func computeExcursions(points series.Points, interval series.Interval, threshold series.Threshold) (excursions []series.Excursion) {
	isOpen, maxDistance := false, uint64(0)
	for index, value := range points.Values {
		if points.Times[index] < interval.Start || points.Times[index] >= interval.End {
			continue
		}
		if !isFinite(value) || value == threshold.Value || (value < threshold.Value) != threshold.Below {
			isOpen = false
			continue
		}
		if isOpen && !followsGap(points.Times, index, uint64(threshold.MaxGap), maxDistance) {
			maxDistance = max(maxDistance, uint64(points.Times[index]-points.Times[index-1]))
		} else {
			maxDistance = 0
			excursions, isOpen = append(excursions, series.Excursion{First: points.Times[index], Extreme: value}), true
		}
		last := &excursions[len(excursions)-1]
		last.Last, last.Count = points.Times[index], last.Count+1
		if (value < last.Extreme) == threshold.Below {
			last.Extreme = value
		}
	}
	return excursions
}

// collect returns what query emits.
func collect[Item any](t testing.TB, query func(emit func(Item) error) error) (items []Item) {
	t.Helper()
	if err := query(func(item Item) error { items = append(items, item); return nil }); err != nil {
		t.Fatal(err)
	}
	return items
}

func readPoints(t testing.TB, reader *treeread.Reader, interval series.Interval) (points series.Points, err error) {
	err = reader.Raw(t.Context(), interval, func(batch series.Points) error {
		treeread.AppendPoints(&points, batch)
		return nil
	})
	return points, err
}

func checkRaw(t testing.TB, reader *treeread.Reader, interval series.Interval, expected series.Points) {
	t.Helper()
	actual, err := readPoints(t, reader, interval)
	if err != nil {
		t.Fatal(err)
	}
	checkSlices(t, fmt.Sprintf("Raw(%v) times", interval), actual.Times, expected.Times, isEqual)
	checkSlices(t, fmt.Sprintf("Raw(%v) values", interval), actual.Values, expected.Values, hasSameBits)
}

func isEqual[Item comparable](a, b Item) bool { return a == b }

func hasSameBits(a, b float64) bool { return math.Float64bits(a) == math.Float64bits(b) }

func checkSlices[Item any](t testing.TB, label string, actual, expected []Item, isSame func(a, b Item) bool) {
	t.Helper()
	for index := range min(len(actual), len(expected)) {
		if !isSame(actual[index], expected[index]) {
			t.Fatalf("%s: element %d is %+v, expected %+v", label, index, actual[index], expected[index])
		}
	}
	if len(actual) != len(expected) {
		t.Fatalf("%s: %d elements, expected %d", label, len(actual), len(expected))
	}
}

func checkNearest(t testing.TB, reader *treeread.Reader, points series.Points, time int64) {
	t.Helper()
	after, _ := slices.BinarySearch(points.Times, time)
	closest := after
	if after == len(points.Times) || after > 0 && uint64(time-points.Times[after-1]) <= uint64(points.Times[after]-time) {
		closest = after - 1
	}
	for direction, index := range map[series.Direction]int{series.Forward: after, series.Backward: after - 1, series.Closest: closest} {
		actual, err := reader.Nearest(t.Context(), time, direction)
		if index < 0 || index == len(points.Times) {
			if !series.HasCode(err, series.CodeNotFound) {
				t.Fatalf("Nearest(%d, %d) returned %v, %v, expected not_found", time, direction, actual, err)
			}
		} else if err != nil || actual.Time != points.Times[index] || !hasSameBits(actual.Value, points.Values[index]) {
			t.Fatalf("Nearest(%d, %d) returned %v, %v, expected time %d", time, direction, actual, err, points.Times[index])
		}
	}
}

// checkGaps compares the gaps between points. query_test.go covers the ends.
func checkGaps(t testing.TB, reader *treeread.Reader, interval series.Interval, points series.Points, period uint64) {
	t.Helper()
	var actual, expected []series.Interval
	for index := 1; index < len(points.Times); index++ {
		if uint64(points.Times[index]-points.Times[index-1]) > period*3/2 {
			expected = append(expected, series.Interval{Start: points.Times[index-1] + 1, End: points.Times[index]})
		}
	}
	report, err := reader.Completeness(t.Context(), interval, 1e9/float64(period), func(gap series.Gap) error {
		if gap.Start != interval.Start && gap.End != interval.End {
			actual = append(actual, gap.Interval)
		}
		return nil
	})
	if total := computeWindow(0, points.Values); err != nil || report.Received != total.Count+total.NonFinite || report.NonFinite != total.NonFinite {
		t.Fatalf("Completeness(%v) returned %+v, %v, expected the counts of %+v", interval, report, err, total)
	}
	checkSlices(t, "gaps", actual, expected, isEqual)
}
