package table

import (
	"bytes"
	"context"
	"encoding/base64"
	"io"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/ipc"
	"github.com/apache/arrow-go/v18/arrow/memory"
	"github.com/parquet-go/parquet-go"

	"github.com/phasordb/phasordb/series"
)

// A row group is buffered in memory until it has this many cells.
const rowGroupCellCount = 4 << 20

// parquetWriter writes one Parquet file. Absent cells are null.
type parquetWriter struct {
	file           *parquet.GenericWriter[any]
	columns        []Column
	groupCellCount int
}

// orderedGroup keeps the order of its fields, which parquet.Group sorts by name.
type orderedGroup struct {
	parquet.Group
	fields []parquet.Field
}

func (g orderedGroup) Fields() []parquet.Field { return g.fields }

func newParquetWriter(output io.Writer, schema Schema) Writer {
	root := orderedGroup{Group: parquet.Group{}}
	addField := func(name string, node parquet.Node) {
		root.Group[name] = node
		root.fields = append(root.fields, parquet.Group{name: node}.Fields()...)
	}
	// pyarrow adds columns with these names while it reads a file.
	names := schema.listFieldNames("__fragment_index", "__batch_index", "__last_in_fragment", "__filename")
	addField(names[0], parquet.Timestamp(parquet.Nanosecond)) // Delta encoding would be smaller, but crashes fastparquet.
	for index, column := range schema.Columns {
		if column.IsCount {
			addField(names[1+index], parquet.Optional(parquet.Int(64)))
		} else {
			addField(names[1+index], parquet.Optional(parquet.Leaf(parquet.DoubleType)))
		}
	}
	// Each column allocates a page buffer.
	pageBytes := min(parquet.DefaultPageBufferSize, 8*rowGroupCellCount/len(root.fields))
	file := parquet.NewGenericWriter[any](output, parquet.NewSchema("table", root),
		parquet.Compression(&parquet.Snappy), parquet.PageBufferSize(pageBytes),
		parquet.KeyValueMetadata("ARROW:schema", encodeArrowSchema(buildArrowSchema(schema, names))))
	return &parquetWriter{file: file, columns: schema.Columns}
}

// EncodeParquet returns the same file as an export of the points of stream.
func EncodeParquet(ctx context.Context, stream series.Stream, points series.Points) ([]byte, error) {
	var file bytes.Buffer
	writer := newParquetWriter(&file, Schema{IsJoin: true, Columns: []Column{NewColumn(stream)}})
	defer writer.Release()
	err := writer.Write(ctx, series.Rows{Times: points.Times, Columns: []series.Cells{{Values: points.Values}}})
	if err == nil {
		err = writer.Finish()
	}
	return file.Bytes(), err
}

// encodeArrowSchema returns the form in which Arrow's libraries store a schema in a Parquet file, which has no field for units.
func encodeArrowSchema(schema *arrow.Schema) string {
	var message bytes.Buffer
	payload := ipc.GetSchemaPayload(schema, memory.DefaultAllocator)
	_, _ = payload.WritePayload(&message) // Writes to a bytes.Buffer do not fail.
	return base64.StdEncoding.EncodeToString(message.Bytes())
}

func (w *parquetWriter) Write(ctx context.Context, rows series.Rows) error {
	cellCount := len(rows.Times) * (1 + len(rows.Columns))
	if err := runTasks(ctx, cellCount, 1+len(rows.Columns), func(index int) error { return w.writeColumn(rows, index) }); err != nil {
		return err
	}
	if w.groupCellCount += cellCount; w.groupCellCount < rowGroupCellCount {
		return nil
	}
	w.groupCellCount = 0
	// Compress the last pages in parallel, which Flush would do sequentially.
	if err := runTasks(ctx, rowGroupCellCount, 1+len(rows.Columns), func(index int) error { return w.file.ColumnWriters()[index].Close() }); err != nil {
		return err
	}
	return w.file.Flush()
}

// writeColumn writes the times if index is 0.
func (w *parquetWriter) writeColumn(rows series.Rows, index int) error {
	values := make([]parquet.Value, 0, 256)
	for row, timestamp := range rows.Times {
		value, definitionLevel := parquet.NullValue(), 0
		switch {
		case index == 0:
			value = parquet.Int64Value(timestamp)
		case w.columns[index-1].IsCount:
			value, definitionLevel = parquet.Int64Value(int64(rows.Columns[index-1].Values[row])), 1
		case rows.Columns[index-1].IsPresent(row):
			value, definitionLevel = parquet.DoubleValue(rows.Columns[index-1].Values[row]), 1
		}
		if values = append(values, value.Level(0, definitionLevel, index)); len(values) == cap(values) || row == len(rows.Times)-1 {
			if _, err := w.file.ColumnWriters()[index].WriteRowValues(values); err != nil {
				return err
			}
			values = values[:0]
		}
	}
	return nil
}

func (w *parquetWriter) Finish() error { return w.file.Close() }

func (w *parquetWriter) Release() {}
