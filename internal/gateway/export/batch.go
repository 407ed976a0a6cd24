package export

import (
	"bytes"
	"context"
	"io"
	"iter"
	"slices"

	"github.com/phasordb/phasordb/internal/platform/admission"
	"github.com/phasordb/phasordb/internal/platform/budget"
	"github.com/phasordb/phasordb/series"
)

// Short tables are held until they have maxGroupRows rows in total, and are
// then encoded in parallel. A table that has as many by itself is streamed.
const maxGroupRows = 64 << 10

// writeTextBatch writes the table of each stream: as a JSON list, or as one CSV table.
func (r *Request) writeTextBatch(ctx context.Context, parse planParser, open tableOpener) error {
	if _, err := r.usesArrays(); err != nil {
		return err
	}
	result, err := openTables(ctx, parse, open)
	if err != nil {
		return err
	}
	groupRowCount := budget.ScaleBatch(result.Context, maxGroupRows)
	next, stop := iter.Pull2(result.Parts)
	defer stop()
	part, partError, hasPart := next()
	isCurrent := func(index int) bool { return hasPart && (partError != nil || part.StreamIndex == index) }

	r.writeJSON(r.Output, `{"streams":[`)
	for start := 0; start < len(result.Streams); {
		var group [][]series.Rows // By stream, from start.
		for rowCount := 0; rowCount < groupRowCount && start+len(group) < len(result.Streams); rowCount++ {
			var held []series.Rows
			for ; isCurrent(start+len(group)) && partError == nil && rowCount < groupRowCount; part, partError, hasPart = next() {
				held, rowCount = append(held, cloneRows(part.Data)), rowCount+len(part.Data.Times)
			}
			if group = append(group, held); partError != nil {
				return partError
			}
		}
		// Only the last table of the group can be incomplete.
		last := len(group) - 1
		buffers := make([]bytes.Buffer, last)
		err := admission.RunBulk(ctx, last, func(ctx context.Context, offset int) error {
			return r.writeElement(ctx, &buffers[offset], result, start+offset, group[offset], func(func(series.Rows, error) bool) {})
		})
		for offset := 0; offset < last && err == nil; offset++ {
			_, err = buffers[offset].WriteTo(r.Output)
		}
		if err != nil {
			return err
		}
		if err := r.writeElement(ctx, r.Output, result, start+last, group[last], func(yield func(series.Rows, error) bool) {
			for isCurrent(start+last) && yield(part.Data, partError) {
				part, partError, hasPart = next()
			}
		}); err != nil {
			return err
		}
		start += len(group)
	}
	if r.Format.Name != "json" {
		return nil
	}
	_, err = io.WriteString(r.Output, "]}\n")
	return err
}

// writeElement writes the table of one stream, which consists of held and then rest.
func (r *Request) writeElement(ctx context.Context, output io.Writer, result streamTables, index int, held []series.Rows, rest iter.Seq2[series.Rows, error]) error {
	if result.schema.Label, result.schema.IsContinuation = result.Streams[index].Name, index > 0; index > 0 {
		r.writeJSON(output, ",")
	}
	return r.writeTable(ctx, output, result.schema, func(yield func(series.Rows, error) bool) {
		for _, rows := range held {
			if !yield(rows, nil) {
				return
			}
		}
		rest(yield)
	})
}

// writeJSON writes text if the format is JSON. The next write reports a failure.
func (r *Request) writeJSON(output io.Writer, text string) {
	if r.Format.Name == "json" {
		_, _ = io.WriteString(output, text)
	}
}

// cloneRows copies rows without absent cells.
func cloneRows(rows series.Rows) series.Rows {
	clone := series.Rows{Times: slices.Clone(rows.Times)}
	for _, cells := range rows.Columns {
		clone.Columns = append(clone.Columns, series.Cells{Values: slices.Clone(cells.Values)})
	}
	return clone
}
