package quantity

import (
	"context"
	"iter"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/series"
)

// WindowScanner yields the windows that the owners compute from all stored points.
type WindowScanner func(ctx context.Context, ids []series.StreamID, interval series.Interval, width time.Duration) iter.Seq2[series.Part[[]series.Window], error]

// StartScan begins the scan of a single stream, so that it overlaps the lookup of its status stream. The result is scan, except that
// one call with the same arguments continues that scan. The caller must cancel ctx.
func StartScan(ctx context.Context, scheduler task.Scheduler, scan WindowScanner, ids []series.StreamID, grid WindowGrid) WindowScanner {
	if len(ids) != 1 {
		return scan
	}
	started := task.Prefetch(ctx, scheduler, scan(ctx, ids, grid.Interval, grid.Width))
	return func(ctx context.Context, scannedIDs []series.StreamID, interval series.Interval, width time.Duration) iter.Seq2[series.Part[[]series.Window], error] {
		if !slices.Equal(scannedIDs, ids) || grid != (WindowGrid{interval, width}) {
			return scan(ctx, scannedIDs, interval, width)
		}
		return started
	}
}

// ScanSummaries yields the windows of stored streams without their excluded samples. scan must compute mean, and excluded is the result of CountExcluded.
// Consecutive streams without excluded samples share their requests.
func (r Reader) ScanSummaries(ctx context.Context, scan WindowScanner, stored []*Quantity, excluded ExcludedCounts, grid WindowGrid, mean Mean,
) iter.Seq2[series.Part[[]FilteredWindow], error] {
	isFiltered := func(index int) bool { return excluded.GetUpperBound(stored[index]) > 0 }
	var ids []series.StreamID
	var starts []int
	for index, q := range stored {
		if index == 0 || isFiltered(index) || isFiltered(index-1) || q.LimitInterval(grid.Interval) != stored[index-1].LimitInterval(grid.Interval) {
			starts = append(starts, index)
		}
		ids = append(ids, q.Stream.ID)
	}
	starts = append(starts, len(ids))
	scanGroup := func(ctx context.Context, group int) iter.Seq2[series.Part[[]FilteredWindow], error] {
		return func(yield func(series.Part[[]FilteredWindow], error) bool) {
			start, grid := starts[group], grid
			grid.Interval = stored[start].LimitInterval(grid.Interval)
			for part, err := range scan(ctx, ids[start:starts[group+1]], grid.Interval, grid.Width) {
				result := series.Part[[]FilteredWindow]{StreamIndex: start + part.StreamIndex}
				if err == nil && isFiltered(start) {
					result.Data, err = r.FilterWindows(ctx, stored[start], grid, mean, part.Data)
				} else {
					result.Data = KeepWindows(part.Data)
				}
				if !yield(result, err) || err != nil {
					return
				}
			}
		}
	}
	if len(starts) == 2 {
		return scanGroup(ctx, 0)
	}
	return func(yield func(series.Part[[]FilteredWindow], error) bool) {
		for part, err := range prefetchScans(ctx, r.Source.GetScheduler(), len(starts)-1, selectScanCount(ctx), scanGroup) {
			if !yield(part.Data, err) {
				return
			}
		}
	}
}

// SubtractFlagged moves the excluded samples of stored from the other counts of its reports to Flagged. scan must compute arithmetic means.
func (r Reader) SubtractFlagged(ctx context.Context, scan WindowScanner, stored []*Quantity, excluded ExcludedCounts, interval series.Interval,
	reports []series.CompletenessReport,
) error {
	if len(excluded.ListWarnings(stored...)) == 0 {
		return nil
	}
	for part, err := range r.ScanSummaries(ctx, scan, stored, excluded, CoverInterval(interval), MeanArithmetic) {
		if err != nil {
			return err
		}
		report := &reports[part.StreamIndex]
		for _, window := range part.Data { // Points can arrive between the requests.
			count := min(window.ExcludedCount, report.Received)
			report.Received, report.Flagged = report.Received-count, report.Flagged+count
			report.NonFinite -= min(window.Stored.NonFinite-min(window.NonFinite, window.Stored.NonFinite), report.NonFinite)
		}
	}
	return nil
}
