package export

import (
	"cmp"
	"context"
	"io"
	"iter"
	"maps"
	"slices"

	"github.com/phasordb/phasordb/internal/formats/table"
	"github.com/phasordb/phasordb/internal/query"
	"github.com/phasordb/phasordb/series"
)

// maxTagColumns bounds the distinct keys in a table of streams.
const maxTagColumns = 1024

// isColumnar reports whether the result is Arrow or Parquet.
func (r *Request) isColumnar() bool { return r.Format.Name == "arrow" || r.Format.Name == "parquet" }

func (r *Request) writeRawBatch(ctx context.Context) error {
	if !r.isColumnar() {
		return r.writeTextBatch(ctx, r.parseRawPlan, r.openRaw)
	}
	plan, err := r.parseRawPlan()
	if err != nil {
		return err
	}
	return r.writeColumnarBatch(ctx, plan, []table.Column{{Name: "value"}}, r.executor.ScanBatches)
}

func (r *Request) writeWindowsBatch(ctx context.Context) error {
	if !r.isColumnar() {
		return r.writeTextBatch(ctx, r.parseWindowPlan, r.openWindows)
	}
	plan, err := r.parseWindowPlan()
	if err != nil {
		return err
	}
	return r.writeColumnarBatch(ctx, plan, listWindowColumns(plan), func(ctx context.Context, part *query.Plan) (query.Result[series.Batch], error) {
		if part.Selection.Ranges != plan.Selection.Ranges && plan.Windows.MaxCount > 0 && (plan.Bounds.OmitsStart || plan.Bounds.OmitsEnd) {
			return query.Result[series.Batch]{}, invalidf("max_windows needs start and end for more than %d streams", query.MaxSelectedStreams)
		}
		windows, err := r.openWindows(ctx, part)
		return query.CollectBatches(windows.Result), err
	})
}

// usesArrays parses the parameter layout.
func (r *Request) usesArrays() (bool, error) {
	switch layout := cmp.Or(r.Parameters.Get("layout"), "rows"); {
	case layout != "rows" && layout != "arrays":
		return false, invalidf("layout=%.32q, expected rows or arrays", layout)
	case layout == "arrays" && r.Format.Name != "arrow":
		return false, invalidf("layout=arrays with format=%s, expected format=arrow", r.Format.Name)
	default:
		return layout == "arrays", nil
	}
}

// writeColumnarBatch writes one table with the rows of all streams, in the order in which they are stored.
func (r *Request) writeColumnarBatch(ctx context.Context, plan *query.Plan, columns []table.Column,
	open func(context.Context, *query.Plan) (query.Result[series.Batch], error),
) error {
	usesArrays, err := r.usesArrays()
	if err != nil {
		return err
	}
	writer := table.NewBatchWriter(r.Output, r.Format, columns, usesArrays)
	err = r.visitParts(ctx, plan, func(part *query.Plan) error {
		part.AllowsAnyOrder, part.AllowsRepeatedTimes = true, usesArrays
		result, err := open(ctx, part)
		if err != nil {
			return err
		}
		if usesArrays {
			result.Parts = addEmptySegments(result.Parts, len(result.Streams), len(columns))
		}
		for batch, err := range result.Parts {
			if err == nil {
				err = writer.Write(result.Context, result.Streams, batch)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
	if err != nil {
		return err
	}
	return writer.Finish()
}

// addEmptySegments gives each of streamCount streams at least one segment.
func addEmptySegments(batches iter.Seq2[series.Batch, error], streamCount, columnCount int) iter.Seq2[series.Batch, error] {
	return func(yield func(series.Batch, error) bool) {
		hasRows := make([]bool, streamCount)
		for batch, err := range batches {
			for _, segment := range batch.Segments {
				hasRows[segment.StreamIndex] = true
			}
			if !yield(batch, err) || err != nil {
				return
			}
		}
		empty := series.Batch{Rows: series.Rows{Columns: make([]series.Cells, columnCount)}}
		for index := range streamCount {
			if !hasRows[index] {
				empty.Segments = append(empty.Segments, series.Segment{StreamIndex: index})
			}
		}
		if len(empty.Segments) > 0 {
			yield(empty, nil)
		}
	}
}

// visitParts calls visit with copies of plan that together select its streams, however many those are.
func (r *Request) visitParts(ctx context.Context, plan *query.Plan, visit func(*query.Plan) error) error {
	if len(plan.Quantities) > 0 { // Each part would repeat them.
		return visit(new(*plan))
	}
	return r.executor.VisitSelection(plan.Selection, func(selection query.Selection) error {
		part := *plan
		part.Selection = selection
		if err := visit(&part); err != nil {
			return err
		}
		return r.executor.CheckObservedConflicts(ctx)
	})
}

// writeColumnarPoints always has the column flagged, unless the plan ignores status words.
func (r *Request) writeColumnarPoints(ctx context.Context, plan *query.Plan, timestamp int64, direction series.Direction) error {
	fields := pointFields
	if plan.KeepsFlaggedSamples() {
		fields = fields[:len(fields)-1]
	}
	writer := table.NewTypedRecordWriter(r.Output, r.Format, fields, []table.FieldType{table.StringField, table.TimeField, table.FloatField, table.BoolField})
	err := r.visitParts(ctx, plan, func(part *query.Plan) error {
		result, err := r.executor.FindPoints(ctx, part, timestamp, direction)
		for index := 0; index < len(result.Points) && err == nil; index++ {
			err = writer.Write(ctx, newPointRecord(result, index)[:len(fields)])
		}
		return err
	})
	if err != nil {
		return err
	}
	return writer.Finish(ctx)
}

// writeStreamTable writes the columns name and id, and one for each key of a tag.
func writeStreamTable(ctx context.Context, output io.Writer, format table.Format, streams []series.Stream) error {
	isKey := map[string]bool{}
	for _, stream := range streams {
		for key := range stream.Tags {
			isKey[key] = true
		}
	}
	if len(isKey) > maxTagColumns {
		return series.Errorf(series.CodeTooLarge, "the streams have %d distinct keys of tags, the limit of a table is %d; list them as JSON", len(isKey), maxTagColumns)
	}
	keys := slices.Sorted(maps.Keys(isKey))
	names := append([]string{"name", "id"}, keys...)
	writer := table.NewTypedRecordWriter(output, format, names, slices.Repeat([]table.FieldType{table.StringField}, len(names)))
	for _, stream := range streams {
		record := append(make(table.Record, 0, len(names)), stream.Name, stream.ID.String())[:len(names)]
		for index, key := range keys {
			if value, exists := stream.Tags[key]; exists {
				record[2+index] = value
			}
		}
		if err := writer.Write(ctx, record); err != nil {
			return err
		}
	}
	return writer.Finish(ctx)
}
