package table

import (
	"context"
	"io"
	"maps"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/bitutil"
	"github.com/apache/arrow-go/v18/arrow/memory"

	"github.com/phasordb/phasordb/series"
)

// columnarWriter writes the Arrow IPC streaming format, or one Parquet file. Absent cells are null.
type columnarWriter struct {
	schema  *arrow.Schema
	columns []Column
	sink    recordSink
}

func newArrowWriter(output io.Writer, schema Schema) Writer {
	return newColumnarWriter(output, Format{Name: "arrow"}, schema, schema.listFieldNames())
}

// newColumnarWriter takes a result of schema.listFieldNames.
func newColumnarWriter(output io.Writer, format Format, schema Schema, names []string) Writer {
	fields := []arrow.Field{{Name: names[0], Type: arrow.FixedWidthTypes.Timestamp_ns}}
	for index, column := range schema.Columns {
		tags := map[string]string{}
		if maps.Copy(tags, column.Tags); column.Unit != "" {
			tags["unit"] = column.Unit
		}
		fields = append(fields, arrow.Field{Name: names[1+index], Type: column.getArrowType(), Nullable: true, Metadata: arrow.MetadataFrom(tags)})
	}
	var metadata *arrow.Metadata
	if schema.IsJoin {
		metadata = new(arrow.MetadataFrom(map[string]string{ExportMetadataKey: "1"}))
	}
	arrowSchema := arrow.NewSchema(fields, metadata)
	return &columnarWriter{arrowSchema, schema.Columns, newRecordSink(output, format, arrowSchema)}
}

func (w *columnarWriter) Write(ctx context.Context, rows series.Rows) error {
	arrays := []arrow.Array{newTimeArray(rows.Times)}
	for index, cells := range rows.Columns {
		arrays = append(arrays, w.columns[index].newArrowArray(cells))
	}
	return w.sink.writeBatch(ctx, array.NewRecordBatch(w.schema, arrays, int64(len(rows.Times))))
}

func (w *columnarWriter) Finish() error { return w.sink.Close() }

func (w *columnarWriter) Release() {}

func (c *Column) getArrowType() arrow.DataType {
	if c.IsCount {
		return arrow.PrimitiveTypes.Int64
	}
	return arrow.PrimitiveTypes.Float64
}

func (c *Column) newArrowArray(cells series.Cells) arrow.Array {
	data := arrow.GetBytes(cells.Values)
	if c.IsCount {
		integers := make([]int64, len(cells.Values))
		for index, value := range cells.Values {
			integers[index] = int64(value)
		}
		data = arrow.GetBytes(integers)
	}
	return newArrowArray(c.getArrowType(), len(cells.Values), data, cells.Present)
}

func newTimeArray(times []int64) arrow.Array {
	return newArrowArray(arrow.FixedWidthTypes.Timestamp_ns, len(times), arrow.GetBytes(times), nil)
}

// newArrowArray wraps data without copying it.
func newArrowArray(dataType arrow.DataType, length int, data []byte, present []bool) arrow.Array {
	validity, nullCount := encodeValidity(present)
	return array.MakeFromData(array.NewData(dataType, length, []*memory.Buffer{validity, memory.NewBufferBytes(data)}, nil, nullCount, 0))
}

func encodeValidity(present []bool) (validity *memory.Buffer, nullCount int) {
	if present == nil {
		return nil, 0
	}
	bitmap := make([]byte, bitutil.BytesForBits(int64(len(present))))
	for row, isPresent := range present {
		if isPresent {
			bitutil.SetBit(bitmap, row)
		} else {
			nullCount++
		}
	}
	return memory.NewBufferBytes(bitmap), nullCount
}
