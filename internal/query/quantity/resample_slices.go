package quantity

import (
	"context"
	"iter"
	"math"
	"time"

	"github.com/phasordb/phasordb/series"
)

const (
	// slicePointCount samples fit in one page of a concurrent scan.
	slicePointCount = 256 << 10
	// A slice reads ahead until it has sliceRowCount rows.
	sliceRowCount = 64 << 10
	// A shorter interval than minSlicedSpan is not worth a count of its samples.
	minSlicedSpan = uint64(time.Minute)
	// A slice is at least minSliceMargins times as long as the samples that it shares with its neighbor.
	minSliceMargins = 8
)

// ScanRowsInParallel is ScanRows for the only scan of a query. No row of a resampled stream depends on the
// interval of its scan, so slices of time run in parallel.
func (r Reader) ScanRowsInParallel(ctx context.Context, quantities []*Quantity, interval series.Interval) iter.Seq2[series.Rows, error] {
	if r.Resampling == nil || len(quantities) != 1 || !quantities[0].isStored() {
		return r.ScanRows(ctx, quantities, interval)
	}
	stored := quantities[0]
	return func(yield func(series.Rows, error) bool) {
		bounds, err := r.planSlices(ctx, stored.Stream.ID, interval)
		if err != nil {
			yield(series.Rows{}, err)
			return
		}
		if len(bounds) == 2 {
			r.ScanRows(ctx, quantities, interval)(yield)
			return
		}
		unfilteredCounts := make([]uint64, len(bounds)-1)
		scanSlice := func(ctx context.Context, index int) iter.Seq2[series.Rows, error] {
			return func(yield func(series.Rows, error) bool) {
				sliced := *stored
				collectRows(r.ScanRows(ctx, []*Quantity{&sliced}, series.Interval{Start: bounds[index], End: bounds[index+1]}))(yield)
				unfilteredCounts[index] = sliced.unfilteredCount
			}
		}
		for part, err := range prefetchScans(ctx, r.Source.GetScheduler(), len(unfilteredCounts), selectScanCount(ctx), scanSlice) {
			if !yield(part.Data, err) || err != nil {
				return
			}
		}
		stored.unfilteredCount = 0
		for _, count := range unfilteredCounts {
			stored.unfilteredCount += count
		}
	}
}

// planSlices returns the start of each slice of interval, and its end.
func (r Reader) planSlices(ctx context.Context, id series.StreamID, interval series.Interval) ([]int64, error) {
	whole := []int64{interval.Start, interval.End}
	if interval.End <= interval.Start || uint64(interval.End-interval.Start) < minSlicedSpan {
		return whole, nil
	}
	ids, grid := []series.StreamID{id}, CoverInterval(interval)
	totals, err := r.Source.EstimateWindows(ctx, ids, grid.Interval, grid.Width, -math.MaxFloat64, math.MaxFloat64)
	if err != nil {
		return nil, err
	}
	var pointCount uint64
	for _, total := range totals[0] {
		pointCount += countPoints(total)
	}
	if pointCount < 2*slicePointCount {
		return whole, nil
	}
	extent, _, err := r.Source.Extent(ctx, ids)
	start, end := max(extent.Start, interval.Start), min(extent.End, interval.End)
	if err != nil || end <= start {
		return whole, err
	}
	span, margin := uint64(end-start), uint64(r.Resampling.addMargins(series.Interval{}).End)
	sliceCount, bounds := min(pointCount/slicePointCount, span/margin/minSliceMargins), whole[:1:1]
	for index := uint64(1); index < sliceCount; index++ {
		bounds = append(bounds, start+int64(span/sliceCount*index))
	}
	return append(bounds, interval.End), nil
}

// collectRows copies batches of one column into parts of about sliceRowCount rows, which it does not reuse.
func collectRows(batches iter.Seq2[series.Rows, error]) iter.Seq2[series.Rows, error] {
	return func(yield func(series.Rows, error) bool) {
		part := series.Rows{Columns: make([]series.Cells, 1)}
		for rows, err := range batches {
			if err != nil {
				yield(series.Rows{}, err)
				return
			}
			cells := &part.Columns[0]
			cells.Values, cells.Present = append(cells.Values, rows.Columns[0].Values...), append(cells.Present, rows.Columns[0].Present...)
			if part.Times = append(part.Times, rows.Times...); len(part.Times) < sliceRowCount {
				continue
			}
			if !yield(part, nil) {
				return
			}
			part = series.Rows{Columns: make([]series.Cells, 1)}
		}
		yield(part, nil)
	}
}
