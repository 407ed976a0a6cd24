package query

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/platform/admission"
	"github.com/phasordb/phasordb/internal/query/quantity"
	"github.com/phasordb/phasordb/internal/storage/summary"
	"github.com/phasordb/phasordb/series"
)

const (
	// maxSliceCells bounds the values that a slice holds. Each of its times costs as much as timeCellCount of them.
	maxSliceCells = 8 << 20
	timeCellCount = 12
	// sliceCellBytes includes the spare capacity of a row.
	sliceCellBytes = 12
	firstSliceSpan = uint64(time.Second)
	// maxResampledJoinCount is the number of streams whose rows a join can hold while it waits for the end of a gap in one.
	maxResampledJoinCount = 64
)

var errSliceFull = errors.New("the slice has too many values")

// needsSlices reports whether data may not fit in a join, and none of its rows depends on the interval of the scan.
func needsSlices(data dataset) bool {
	streamCount := max(len(data.streams), quantity.CountInputStreams(data.quantities))
	if data.plan.Resampling != nil {
		return streamCount > maxResampledJoinCount && !slices.ContainsFunc(data.quantities, (*quantity.Quantity).HasState)
	}
	return streamCount > MaxJoinedStreams && data.plan.Tolerance == 0 && len(data.plan.Quantities) == 0
}

// aggregateSlices is aggregateRows for more streams than fit in a join, which holds a leaf of each.
// It reads all streams for one slice of time after another, and adapts the length of those to its memory.
func (e *Executor) aggregateSlices(ctx context.Context, data dataset, fullTurn float64) (result Result[[]series.Aggregate], err error) {
	if err := e.ReserveMemory(ctx, maxSliceCells*sliceCellBytes); err != nil {
		return result, err
	}
	if ctx, err = e.beginScan(ctx, &data); err != nil {
		return result, err
	}
	extent, _, err := e.Reader.Extent(ctx, data.listInputIDs())
	extent = data.reader.Resampling.AddRadius(extent)
	start, end := max(data.interval.Start, extent.Start), min(data.interval.End, extent.End)
	sorted := data
	sorted.quantities = reorder(data.quantities, e.sortByRange(data.streams))
	return Result[[]series.Aggregate]{data.streams, func(yield func([]series.Aggregate, error) bool) {
		span, omitted := firstSliceSpan, make([]quantity.Omissions, len(sorted.quantities))
		if resampling := data.reader.Resampling; resampling != nil { // Each slice also reads margins, so the first is as long as its rows permit.
			span = max(uint64(min(0.75*maxSliceCells/float64(len(data.streams)+timeCellCount)/resampling.Rate.Hertz()*1e9, 0x1p62)), 1)
		}
		for start < end {
			span = min(span, uint64(end-start))
			sorted.interval = series.Interval{Start: start, End: start + int64(span)}
			aggregates, cellCount, err := e.aggregateSlice(ctx, sorted, fullTurn)
			if errors.Is(err, errSliceFull) {
				span = max(span/8, 1)
				continue
			}
			if !yield(aggregates, err) || err != nil {
				return
			}
			for index, scanned := range sorted.quantities {
				omitted[index].Add(scanned)
			}
			start, span = sorted.interval.End, max(uint64(min(float64(span)*min(0.75*maxSliceCells/float64(cellCount+1), 8), 0x1p62)), 1)
		}
		for index, scanned := range sorted.quantities {
			e.addWarnings(omitted[index].ListWarnings(scanned.Stream.Name)...)
		}
	}, ctx}, err
}

// aggregateSlice returns the rows of data.interval, or errSliceFull. One time of MaxSelectedStreams always fits.
func (e *Executor) aggregateSlice(ctx context.Context, data dataset, fullTurn float64) (_ []series.Aggregate, cellCount int, _ error) {
	type row struct {
		time   int64
		values []float64
	}
	rowByTime := map[int64]*row{}
	var previousRows []*row // Those of the previous part, which usually has the same times.
	for part, err := range e.scanQuantityPoints(ctx, data) {
		if err != nil {
			return nil, 0, err
		}
		for index, pointTime := range part.Data.Times {
			if index == len(previousRows) {
				previousRows = append(previousRows, nil)
			}
			if previousRows[index] == nil || previousRows[index].time != pointTime {
				if rowByTime[pointTime] == nil {
					rowByTime[pointTime], cellCount = &row{time: pointTime}, cellCount+timeCellCount
				}
				previousRows[index] = rowByTime[pointTime]
			}
			if value := part.Data.Values[index]; summary.IsFinite(value) {
				previousRows[index].values = append(previousRows[index].values, value)
			}
		}
		if cellCount += len(part.Data.Times); cellCount > maxSliceCells {
			return nil, 0, errSliceFull
		}
	}
	times := slices.Sorted(maps.Keys(rowByTime))
	aggregates := make([]series.Aggregate, len(times))
	err := admission.RunBulk(ctx, len(times), func(_ context.Context, index int) error {
		aggregates[index] = aggregateValues(times[index], rowByTime[times[index]].values, fullTurn)
		return nil
	})
	return slices.DeleteFunc(aggregates, func(row series.Aggregate) bool { return row.Count == 0 }), cellCount, err
}
