package quantity

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"github.com/phasordb/phasordb/series"
)

// edgeLevelCount is the number of levels whose median is the level at one end of the interval. It outvotes one outlier.
const edgeLevelCount = 3

// minSteadyMargin is a distance between a relative threshold and 1 that rounding errors cannot cover.
const minSteadyMargin = 1e-6

// divideInterval returns up to NominalWindowCount equal windows that cover exactly interval.
func divideInterval(interval series.Interval) WindowGrid {
	length := max(uint64(interval.End-interval.Start), 1)
	return WindowGrid{Interval: interval, Width: time.Duration((length-1)/NominalWindowCount + 1)}
}

// loadLevels sets s.levels and s.steadyLevels, and needs s.totals. The levels of a stream cost a leaf at each of their bounds.
func (s *Search) loadLevels(ctx context.Context) error {
	s.levels, s.steadyLevels = make([][]series.Window, len(s.Quantities)), make([]float64, len(s.Quantities))
	var indexes []int
	for index := range s.Quantities {
		if s.steadyLevels[index] = s.findSteadyLevel(index); s.steadyLevels[index] == 0 {
			indexes = append(indexes, index)
		}
	}
	grid := divideInterval(s.Interval)
	levels, err := s.Reader.Source.WindowsMany(ctx, s.listStoredIDs(indexes), grid.Interval, grid.Width)
	for position, windows := range levels {
		s.levels[indexes[position]] = windows
	}
	return err
}

// findSteadyLevel returns the mean of a quantity whose extremes are so close that no result of estimateNominal
// could give it an excursion or an error. The median then appears in no result. For any other quantity, it returns 0.
func (s *Search) findSteadyLevel(index int) float64 {
	searched, threshold := s.Quantities[index], s.Threshold
	stored, calibration := searched.splitCalibration()
	margin := threshold.Value - 1
	if threshold.Below {
		margin = -margin
	}
	if stored == nil || s.Reader.Resampling != nil || len(s.totals[index]) != 1 || s.Excluded.GetUpperBound(stored) > 0 || !(margin >= minSteadyMargin) {
		return 0
	}
	totals := calibration.ConvertWindows(slices.Clone(s.totals[index]))
	if total := totals[0]; total.Count == 0 || !isValidBase(total.Min) || !isValidBase(total.Mean) || total.Max/total.Min-1 > min(margin, 1)/2 {
		return 0
	}
	tagged, err := ParseNominal(searched.Stream)
	if threshold.Value *= tagged; err == nil && hasMatch(totals, threshold) {
		return 0
	}
	return totals[0].Mean
}

// estimateNominal returns the normal level of searched, or NaN if it has no positive value.
// windows are those of its first input in divideInterval(s.Interval).
func (s *Search) estimateNominal(ctx context.Context, searched *Quantity, windows []series.Window) (float64, error) {
	grid := divideInterval(s.Interval)
	if len(windows) < minNominalWindowCount {
		extent, _, err := s.Reader.Source.Extent(ctx, []series.StreamID{searched.Stream.ID})
		if err != nil {
			return 0, err
		}
		if grid, windows, err = s.narrowGrid(ctx, searched, grid, windows, extent); err != nil {
			return 0, err
		}
	}
	windows, err := s.convertLevelWindows(ctx, searched, grid, windows)
	windows = slices.DeleteFunc(windows, func(window series.Window) bool { return !(window.Max > 0) })
	if err != nil || len(windows) == 0 {
		return math.NaN(), err
	}
	levels := listLevels(windows)
	median, edges := findMedian(levels), [2]float64{levels[0], levels[len(levels)-1]}
	for index, level := range edges {
		if math.Abs(median/level-1) > minLevelChange {
			if edges[index], err = s.readEdgeLevel(ctx, searched, grid, windows, index == 1); err != nil {
				return 0, err
			}
		}
	}
	return selectNominal(searched.Stream, median, edges, s.Threshold)
}

// narrowGrid divides the part of grid in which the stream has points, until they are in enough of its windows.
func (s *Search) narrowGrid(ctx context.Context, searched *Quantity, grid WindowGrid, windows []series.Window, extent series.Interval,
) (_ WindowGrid, _ []series.Window, err error) {
	for err == nil && len(windows) > 0 && len(windows) < minNominalWindowCount {
		covered := grid.coverWindows(windows)
		covered = series.Interval{Start: max(covered.Start, extent.Start), End: min(covered.End, extent.End)}
		if covered == grid.Interval || covered.End <= covered.Start {
			break
		}
		grid = divideInterval(covered)
		windows, err = s.Reader.Source.Windows(ctx, searched.Stream.ID, grid.Interval, grid.Width)
	}
	return grid, windows, err
}

// coverWindows returns the interval from the first of windows to the end of the last.
func (g WindowGrid) coverWindows(windows []series.Window) series.Interval {
	return series.Interval{Start: windows[0].Start, End: g.findWindow(windows[len(windows)-1].Start).End}
}

// readEdgeLevel returns the level at the start or the end of windows, from narrower windows. It is NaN if there are too few.
func (s *Search) readEdgeLevel(ctx context.Context, searched *Quantity, grid WindowGrid, windows []series.Window, isEnd bool) (float64, error) {
	grid = divideInterval(grid.coverWindows(selectEdge(windows, isEnd)))
	grid.Width = (grid.Width-1)/edgeLevelCount + 1
	windows, err := s.Reader.Source.Windows(ctx, searched.Stream.ID, grid.Interval, grid.Width)
	if err == nil {
		windows, err = s.convertLevelWindows(ctx, searched, grid, windows)
	}
	levels := listLevels(windows)
	if len(levels) < edgeLevelCount {
		return math.NaN(), err
	}
	return findMedian(selectEdge(levels, isEnd)), err
}

func selectEdge[T any](elements []T, isEnd bool) []T {
	count := min(len(elements), edgeLevelCount)
	if isEnd {
		return elements[len(elements)-count:]
	}
	return elements[:count]
}

// convertLevelWindows turns the windows of the first input of searched in grid into those of searched.
// It reads points only if searched is computed, or where a window has excluded samples.
func (s *Search) convertLevelWindows(ctx context.Context, searched *Quantity, grid WindowGrid, windows []series.Window) ([]series.Window, error) {
	intervals := []series.Interval{grid.Interval}
	if stored, calibration := searched.splitCalibration(); stored != nil {
		windows = calibration.ConvertWindows(windows)
		var err error
		if intervals, err = s.listFlaggedWindows(ctx, stored, grid); err != nil {
			return nil, err
		}
	}
	reader := s.Reader
	reader.Resampling = nil
	for _, interval := range intervals {
		windows = slices.DeleteFunc(windows, func(window series.Window) bool { return window.Start >= interval.Start && window.Start < interval.End })
		for part, err := range reader.ScanWindows(ctx, searched, WindowGrid{interval, grid.Width}, MeanArithmetic) {
			if err != nil {
				return nil, err
			}
			windows = append(windows, part...)
		}
	}
	slices.SortFunc(windows, func(left, right series.Window) int { return cmp.Compare(left.Start, right.Start) })
	return windows, nil
}

// listFlaggedWindows returns the windows of grid in which the status stream of stored excludes samples.
func (s *Search) listFlaggedWindows(ctx context.Context, stored *Quantity, grid WindowGrid) (intervals []series.Interval, _ error) {
	if s.Excluded.GetUpperBound(stored) == 0 {
		return nil, nil
	}
	statusID := stored.inputs[0].status.ID
	windows, err := s.Reader.Source.Windows(ctx, statusID, grid.Interval, grid.Width)
	for index := 0; index < len(windows) && err == nil; index++ {
		var count uint64
		if count, err = s.Reader.countExcludedInWindows(ctx, statusID, grid, windows[index:index+1]); count > 0 {
			intervals = append(intervals, grid.findWindow(windows[index].Start))
		}
	}
	return intervals, err
}
