package table

import (
	"context"
	"io"
	"maps"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/bitutil"
	"github.com/apache/arrow-go/v18/arrow/ipc"
	"github.com/apache/arrow-go/v18/arrow/memory"

	"github.com/phasordb/phasordb/series"
)

// arrowWriter writes the Arrow IPC streaming format. Absent cells are null.
type arrowWriter struct {
	schema *arrow.Schema
	stream *ipc.Writer
}

func newArrowWriter(output io.Writer, schema Schema) Writer {
	arrowSchema := buildArrowSchema(schema, schema.listFieldNames())
	return &arrowWriter{arrowSchema, ipc.NewWriter(output, ipc.WithSchema(arrowSchema))}
}

// buildArrowSchema converts schema. names is a result of its listFieldNames.
func buildArrowSchema(schema Schema, names []string) *arrow.Schema {
	fields := []arrow.Field{{Name: names[0], Type: arrow.FixedWidthTypes.Timestamp_ns}}
	for index, column := range schema.Columns {
		field := arrow.Field{Name: names[1+index], Type: arrow.PrimitiveTypes.Float64, Nullable: true}
		if column.IsCount {
			field.Type = arrow.PrimitiveTypes.Int64
		}
		tags := map[string]string{}
		if maps.Copy(tags, column.Tags); column.Unit != "" {
			tags["unit"] = column.Unit
		}
		field.Metadata = arrow.MetadataFrom(tags)
		fields = append(fields, field)
	}
	if schema.IsJoin {
		return arrow.NewSchema(fields, new(arrow.MetadataFrom(map[string]string{ExportMetadataKey: "1"})))
	}
	return arrow.NewSchema(fields, nil)
}

func (w *arrowWriter) Write(_ context.Context, rows series.Rows) error {
	rowCount := len(rows.Times)
	arrays := []arrow.Array{newArrowArray(w.schema.Field(0).Type, rowCount, arrow.GetBytes(rows.Times), nil)}
	for index, cells := range rows.Columns {
		dataType, data := w.schema.Field(index+1).Type, arrow.GetBytes(cells.Values)
		if dataType.ID() == arrow.INT64 {
			data = arrow.GetBytes(toIntegers(cells.Values))
		}
		arrays = append(arrays, newArrowArray(dataType, rowCount, data, cells.Present))
	}
	return w.stream.Write(array.NewRecordBatch(w.schema, arrays, int64(rowCount)))
}

// newArrowArray wraps data without copying it.
func newArrowArray(dataType arrow.DataType, length int, data []byte, present []bool) arrow.Array {
	var validity *memory.Buffer
	nullCount := 0
	if present != nil {
		bitmap := make([]byte, bitutil.BytesForBits(int64(length)))
		for row, isPresent := range present {
			if isPresent {
				bitutil.SetBit(bitmap, row)
			} else {
				nullCount++
			}
		}
		validity = memory.NewBufferBytes(bitmap)
	}
	return array.MakeFromData(array.NewData(dataType, length, []*memory.Buffer{validity, memory.NewBufferBytes(data)}, nil, nullCount, 0))
}

func toIntegers(values []float64) []int64 {
	integers := make([]int64, len(values))
	for index, value := range values {
		integers[index] = int64(value)
	}
	return integers
}

func (w *arrowWriter) Finish() error { return w.stream.Close() }

func (w *arrowWriter) Release() {}
