package quantity

import (
	"context"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/platform/budget"
	"github.com/phasordb/phasordb/internal/storage/summary"
	"github.com/phasordb/phasordb/series"
)

// maxBandCount bounds the searches of one count. A band is the words that differ only below the lowest bit of the mask.
const maxBandCount = 16

// CoverInterval returns a grid with as few windows as cover interval, which is one for up to 292 years.
func CoverInterval(interval series.Interval) WindowGrid {
	return WindowGrid{Interval: interval, Width: time.Duration(math.MaxInt64)}
}

// ExcludedCounts has the number of samples that each status stream excludes.
type ExcludedCounts map[series.StreamID]uint64

// GetUpperBound returns an upper bound of the number of points of q that are excluded.
func (c ExcludedCounts) GetUpperBound(q *Quantity) (count uint64) {
	for _, status := range listStatusStreams(q) {
		count += c[status.ID]
	}
	return count
}

// ListWarnings returns a warning for each status stream that excludes samples of quantities.
func (c ExcludedCounts) ListWarnings(quantities ...*Quantity) (warnings []series.Warning) {
	for _, status := range listStatusStreams(quantities...) {
		if count := c[status.ID]; count > 0 {
			message := fmt.Sprintf("omitted the %d samples that %s flags", count, status.Name)
			warnings = append(warnings, series.Warning{Code: series.WarningBadStatus, Name: status.Name, Count: count, Message: message})
		}
	}
	return warnings
}

// CountExcluded counts the words in interval that match the StatusMask, for each status stream of quantities.
// It fails if it is ambiguous whether a sample is excluded.
func (r Reader) CountExcluded(ctx context.Context, quantities []*Quantity, interval series.Interval) (ExcludedCounts, error) {
	if err := r.CheckParentStatuses(ctx, quantities, interval); err != nil {
		return nil, err
	}
	return r.countExcludedWords(ctx, series.ListIDs(listStatusStreams(quantities...)), interval)
}

func (r Reader) countExcludedWords(ctx context.Context, ids []series.StreamID, interval series.Interval) (ExcludedCounts, error) {
	grid := CoverInterval(interval)
	// The word 0 is never excluded, so the estimates show which streams have no excluded word.
	windows, err := r.Source.EstimateWindows(ctx, ids, grid.Interval, grid.Width, 0, 0)
	if err != nil {
		return nil, err
	}
	counts := make([]uint64, len(ids))
	var flaggedIndexes []int
	for index := range ids {
		if slices.ContainsFunc(windows[index], r.mayExclude) {
			flaggedIndexes = append(flaggedIndexes, index)
		}
	}
	// Concurrent scans share the memory of one.
	err = r.Source.GetScheduler().ForEach(budget.WithShortage(ctx), len(flaggedIndexes), selectScanCount(ctx), func(ctx context.Context, position int) (err error) {
		index := flaggedIndexes[position]
		if slices.ContainsFunc(windows[index], func(window series.Window) bool { return window.Min < 0 }) {
			// A count starts from that of the window if its minimum is excluded. With zeros in the window, that is only a lower bound.
			counts[index], err = r.countExcludedInInterval(ctx, ids[index], interval)
		} else {
			counts[index], err = r.countExcludedInWindows(ctx, ids[index], grid, windows[index])
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	excluded := ExcludedCounts{}
	for index, id := range ids {
		excluded[id] = counts[index]
	}
	return excluded, nil
}

// countExcludedInWindows returns the number of words of the stream statusID that match the StatusMask. windows are its summaries in grid.
func (r Reader) countExcludedInWindows(ctx context.Context, statusID series.StreamID, grid WindowGrid, windows []series.Window) (total uint64, _ error) {
	for _, window := range windows {
		countFinite := r.countByScan
		if series.IsStatusWord(window.Min) && series.IsStatusWord(window.Max) && window.Max-window.Min < maxBandCount*r.getBandWidth() {
			countFinite = r.countByBands
		}
		count, err := countFinite(ctx, statusID, grid.findWindow(window.Start), window)
		if err != nil {
			return 0, err
		}
		total += count + window.NonFinite
	}
	return total, nil
}

func (r Reader) countExcludedInInterval(ctx context.Context, statusID series.StreamID, interval series.Interval) (uint64, error) {
	grid := CoverInterval(interval)
	windows, err := r.Source.Windows(ctx, statusID, grid.Interval, grid.Width)
	if err != nil {
		return 0, err
	}
	return r.countExcludedInWindows(ctx, statusID, grid, windows)
}

func (r Reader) getBandWidth() float64 { return float64(r.StatusMask & -r.StatusMask) }

// countByBands lets the owner search its summaries at each boundary between an excluded band and a kept one.
// It assumes that the words between two integers are integers.
func (r Reader) countByBands(ctx context.Context, statusID series.StreamID, interval series.Interval, window series.Window) (count uint64, _ error) {
	width, wasExcluded := r.getBandWidth(), series.IsFlagged(window.Min, r.StatusMask)
	if wasExcluded {
		count = window.Count
	}
	for boundary := (math.Floor(window.Min/width) + 1) * width; boundary <= window.Max; boundary += width {
		if series.IsFlagged(boundary, r.StatusMask) == wasExcluded {
			continue
		}
		higherCount, err := r.countAbove(ctx, statusID, interval, boundary-1)
		if err != nil {
			return 0, err
		}
		if wasExcluded {
			count -= min(higherCount, count) // Points can arrive between the requests.
		} else {
			count += higherCount
		}
		wasExcluded = !wasExcluded
	}
	return count, nil
}

func (r Reader) countAbove(ctx context.Context, id series.StreamID, interval series.Interval, value float64) (count uint64, _ error) {
	threshold := series.Threshold{Value: value, MaxGap: math.MaxInt64, UsesStoredValues: true}
	for part, err := range r.Source.ScanExcursions(ctx, []series.StreamID{id}, interval, threshold) {
		if err != nil {
			return 0, err
		}
		for _, run := range part.Data {
			count += run.Count
		}
	}
	return count, nil
}

func (r Reader) countByScan(ctx context.Context, statusID series.StreamID, interval series.Interval, _ series.Window) (count uint64, _ error) {
	for points, err := range (Reader{Source: r.Source}).ScanPoints(ctx, FromStream(series.Stream{ID: statusID}), interval) {
		if err != nil {
			return 0, err
		}
		for _, status := range points.Values {
			if summary.IsFinite(status) && series.IsFlagged(status, r.StatusMask) {
				count++
			}
		}
	}
	return count, nil
}
