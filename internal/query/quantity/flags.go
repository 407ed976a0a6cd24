package quantity

import (
	"context"
	"slices"

	"github.com/phasordb/phasordb/internal/storage/rollup"
	"github.com/phasordb/phasordb/series"
)

// ReadFlags returns the times in interval that the status stream of each of stored excludes, or nil if it has none.
func (r Reader) ReadFlags(ctx context.Context, stored []*Quantity, interval series.Interval) ([]*rollup.Flags, error) {
	ids, grid := series.ListIDs(listStatusStreams(stored...)), CoverInterval(interval)
	// A word that arrives after these two requests is outside the span.
	firstWords, err := r.Source.FindNearestTimes(ctx, ids, interval.Start, series.Forward)
	if err != nil {
		return nil, err
	}
	lastWords, err := r.Source.FindNearestTimes(ctx, ids, interval.End, series.Backward)
	if err != nil {
		return nil, err
	}
	windows, err := r.Source.EstimateWindows(ctx, ids, grid.Interval, grid.Width, 0, 0)
	if err != nil {
		return nil, err
	}
	flags := make([]rollup.Flags, len(ids))
	err = r.Source.GetScheduler().ForEach(ctx, len(ids), selectScanCount(ctx), func(ctx context.Context, index int) error {
		if first, last := firstWords[index], lastWords[index]; first != nil && last != nil && first.Time <= last.Time {
			flags[index].Span = series.Interval{Start: first.Time, End: last.Time + 1}
		}
		if !slices.ContainsFunc(windows[index], r.mayExclude) {
			return nil
		}
		for points, err := range (Reader{Source: r.Source}).ScanPoints(ctx, FromStream(series.Stream{ID: ids[index]}), interval) {
			if err != nil {
				return err
			}
			for row, word := range points.Values {
				if series.IsFlagged(word, r.StatusMask) {
					flags[index].AddTime(points.Times[row])
				}
			}
		}
		return nil
	})
	results := make([]*rollup.Flags, len(stored))
	for index, q := range stored {
		if source := q.inputs[0]; source.getColumnKey().isFiltered {
			results[index] = &flags[slices.Index(ids, source.status.ID)]
		}
	}
	return results, err
}
