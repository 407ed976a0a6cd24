package query

import (
	"context"
	"iter"
	"slices"

	"github.com/phasordb/phasordb/internal/platform/budget"
	"github.com/phasordb/phasordb/internal/query/quantity"
	"github.com/phasordb/phasordb/internal/query/source"
	"github.com/phasordb/phasordb/series"
)

// MaxJoinedStreams leaves room for the status stream of each.
const MaxJoinedStreams = source.MaxJoinStreams / 2

// batchCellCount is the size at which CollectBatches yields.
const batchCellCount = 256 << 10

// Result is a query that has passed its checks. Most of the work happens while its parts are consumed.
type Result[T any] struct {
	// Streams has the stored streams, and then the quantities.
	Streams []series.Stream
	// Parts can be iterated once. A part is valid until the next. If the result is incomplete, the last element is an error.
	Parts iter.Seq2[T, error]
	// Context is that in which to encode the parts, because it tells of a shortage of memory.
	Context context.Context
}

// ConvertParts applies convert to the data of each part.
func ConvertParts[T, Converted any](result Result[series.Part[T]], convert func(T) Converted) Result[series.Part[Converted]] {
	return Result[series.Part[Converted]]{result.Streams, func(yield func(series.Part[Converted], error) bool) {
		for part, err := range result.Parts {
			if !yield(series.Part[Converted]{StreamIndex: part.StreamIndex, Data: convert(part.Data)}, err) {
				return
			}
		}
	}, result.Context}
}

// selectPoints is selectDataset for a result with points.
func (e *Executor) selectPoints(ctx context.Context, plan *Plan) (dataset, error) {
	data, err := e.selectDataset(ctx, plan)
	if err != nil || !plan.Status.OmitsPoints || plan.isAnalysis() { // An analysis omits flagged samples by default.
		return data, err
	}
	data, err = e.findDefaultStatuses(ctx, plan, e.prefetchStatuses(ctx, plan, data.streams), data.streams, data.interval)
	data.reader.Tolerance = plan.Tolerance
	return data, err
}

// getPointReader returns the Reader of stored points.
func (e *Executor) getPointReader(plan *Plan) source.Reader {
	reader := e.Reader
	if plan.Run != nil {
		reader.Run = plan.Run
	}
	return reader
}

func (e *Executor) beginPoints(ctx context.Context, plan *Plan) (context.Context, dataset, error) {
	data, err := e.selectPoints(ctx, plan)
	if err == nil {
		ctx, err = e.beginScan(ctx, &data)
	}
	return ctx, data, err
}

// ScanPoints returns the points of the first stream or quantity in time order, then those of the second, and so on.
func (e *Executor) ScanPoints(ctx context.Context, plan *Plan) (result Result[series.Part[series.Points]], _ error) {
	ctx, data, err := e.beginPoints(ctx, plan)
	if err != nil {
		return result, err
	}
	return e.scanPoints(ctx, data), e.reportIncludedFlags(ctx, data)
}

func (e *Executor) scanPoints(ctx context.Context, data dataset) Result[series.Part[series.Points]] {
	result := Result[series.Part[series.Points]]{Streams: data.streams, Context: ctx}
	if data.quantities == nil {
		result.Parts = e.getPointReader(data.plan).ScanRaw(ctx, data.listInputIDs(), data.interval)
		return result
	}
	result.Parts = appendWarnings(e, data, e.scanQuantityPoints(ctx, data))
	return result
}

func (e *Executor) scanQuantityPoints(ctx context.Context, data dataset) iter.Seq2[series.Part[series.Points], error] {
	preload := func(ctx context.Context, ids []series.StreamID, interval series.Interval) (quantity.Preloaded, error) {
		return e.Reader.WithArithmeticMeans().Preload(ctx, ids, interval)
	}
	return data.reader.ScanManyPoints(ctx, preload, data.quantities, data.interval)
}

// ScanBatches is ScanPoints in batches that can have many streams. The caller must cancel ctx.
func (e *Executor) ScanBatches(ctx context.Context, plan *Plan) (result Result[series.Batch], _ error) {
	ctx, data, err := e.beginPoints(ctx, plan)
	if err != nil {
		return result, err
	}
	if data.quantities == nil { // The scan starts now, so that it overlaps the count of the flagged samples.
		result = Result[series.Batch]{data.streams, e.getPointReader(plan).ScanBatches(ctx, data.listInputIDs(), data.interval, plan.AllowsRepeatedTimes), ctx}
	} else {
		result = e.scanQuantityBatches(ctx, data)
	}
	return result, e.reportIncludedFlags(ctx, data)
}

// scanQuantityBatches reads the streams that lose no sample as stored ones, without their status words. That needs
// a snapshot, because a late write could otherwise add flagged samples after their count.
func (e *Executor) scanQuantityBatches(ctx context.Context, data dataset) Result[series.Batch] {
	var computedIndexes, storedIndexes []int
	for index, selected := range data.quantities {
		if data.plan.AllowsAnyOrder && e.Reader.Snapshot.ID != 0 && data.reader.KeepsStoredPoints(selected, data.excluded, data.interval) {
			storedIndexes = append(storedIndexes, index)
		} else {
			computedIndexes = append(computedIndexes, index)
		}
	}
	streams, storedIDs := reorder(data.streams, slices.Concat(storedIndexes, computedIndexes)), series.ListIDs(reorder(data.streams, storedIndexes))
	data.quantities = reorder(data.quantities, computedIndexes)
	return Result[series.Batch]{streams, func(yield func(series.Batch, error) bool) {
		for batch, err := range e.Reader.ScanBatches(ctx, storedIDs, data.interval, data.plan.AllowsRepeatedTimes) {
			if !yield(batch, err) || err != nil {
				return
			}
		}
		for batch, err := range CollectBatches(ConvertParts(e.scanPoints(ctx, data), series.Points.ToRows)).Parts {
			for index := range batch.Segments {
				batch.Segments[index].StreamIndex += len(storedIDs)
			}
			if !yield(batch, err) {
				return
			}
		}
	}, ctx}
}

// CollectBatches copies the parts of result, which have no absent cell, into batches.
func CollectBatches(result Result[series.Part[series.Rows]]) Result[series.Batch] {
	return Result[series.Batch]{result.Streams, func(yield func(series.Batch, error) bool) {
		var batch series.Batch
		for part, err := range result.Parts {
			if err != nil {
				yield(series.Batch{}, err)
				return
			}
			if len(part.Data.Times) == 0 {
				continue
			}
			if batch.Columns == nil {
				batch.Columns = make([]series.Cells, len(part.Data.Columns))
			}
			batch.Times = append(batch.Times, part.Data.Times...)
			for index, cells := range part.Data.Columns {
				batch.Columns[index].Values = append(batch.Columns[index].Values, cells.Values...)
			}
			batch.Segments = series.ExtendSegments(batch.Segments, part.StreamIndex, len(batch.Times))
			if len(batch.Times)*len(batch.Columns) < budget.ScaleBatch(result.Context, batchCellCount) {
				continue
			}
			if !yield(batch, nil) {
				return
			}
			batch.Times, batch.Segments = batch.Times[:0], batch.Segments[:0]
			for index := range batch.Columns {
				batch.Columns[index].Values = batch.Columns[index].Values[:0]
			}
		}
		if len(batch.Times) > 0 {
			yield(batch, nil)
		}
	}, result.Context}
}

// Join returns a table with one column for each stream and quantity.
func (e *Executor) Join(ctx context.Context, plan *Plan) (result Result[series.Rows], _ error) {
	data, err := e.selectPoints(ctx, plan)
	if err != nil {
		return result, err
	}
	return e.joinDataset(ctx, data)
}

func (e *Executor) joinDataset(ctx context.Context, data dataset) (result Result[series.Rows], _ error) {
	if streamCount := max(len(data.streams), quantity.CountInputStreams(data.quantities)); streamCount > MaxJoinedStreams {
		return result, series.Errorf(series.CodeTooLarge, "%d streams are selected, the limit of a join is %d", streamCount, MaxJoinedStreams)
	}
	if err := e.ReserveMemory(ctx, max(len(data.streams), len(data.listInputIDs()))*joinedStreamBytes); err != nil {
		return result, err
	}
	ctx, err := e.beginScan(ctx, &data)
	if err != nil {
		return result, err
	}
	result = Result[series.Rows]{Streams: data.streams, Context: ctx}
	if data.quantities == nil {
		result.Parts = e.getPointReader(data.plan).Join(ctx, data.listInputIDs(), data.interval, data.plan.Tolerance)
	} else {
		result.Parts = appendWarnings(e, data, data.reader.ScanRowsInParallel(ctx, data.quantities, data.interval))
	}
	return result, e.reportIncludedFlags(ctx, data)
}
