package table

import (
	"context"
	"io"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/memory"
)

// typedBatchCells is the size of the record batches of a TypedRecordWriter.
const typedBatchCells = 256 << 10

// FieldType is the type of the values of a field in a Record. Each can also be nil.
type FieldType = arrow.DataType

// The types.
var (
	StringField FieldType = arrow.BinaryTypes.String
	TimeField   FieldType = arrow.FixedWidthTypes.Timestamp_ns
	FloatField  FieldType = arrow.PrimitiveTypes.Float64
	BoolField   FieldType = arrow.FixedWidthTypes.Boolean
)

// TypedRecordWriter encodes records as Arrow or Parquet.
type TypedRecordWriter struct {
	builder  *array.RecordBuilder
	sink     recordSink
	rowCount int
}

// NewTypedRecordWriter starts a table. A name that repeats an earlier one gets a suffix.
func NewTypedRecordWriter(output io.Writer, format Format, names []string, types []FieldType) *TypedRecordWriter {
	var fields []arrow.Field
	for index, name := range makeDistinct(names, func(name string) string { return name }) {
		fields = append(fields, arrow.Field{Name: name, Type: types[index], Nullable: true})
	}
	schema := arrow.NewSchema(fields, nil)
	return &TypedRecordWriter{builder: array.NewRecordBuilder(memory.DefaultAllocator, schema), sink: newRecordSink(output, format, schema)}
}

// Write appends a record.
func (w *TypedRecordWriter) Write(ctx context.Context, record Record) error {
	for index, value := range record {
		switch field := w.builder.Field(index); value := value.(type) {
		case string:
			field.(*array.StringBuilder).Append(value)
		case Time:
			field.(*array.TimestampBuilder).Append(arrow.Timestamp(value))
		case float64:
			field.(*array.Float64Builder).Append(value)
		case bool:
			field.(*array.BooleanBuilder).Append(value)
		default:
			field.AppendNull()
		}
	}
	if w.rowCount++; w.rowCount*len(record) < typedBatchCells {
		return nil
	}
	return w.writeBatch(ctx)
}

func (w *TypedRecordWriter) writeBatch(ctx context.Context) error {
	w.rowCount = 0
	return w.sink.writeBatch(ctx, w.builder.NewRecordBatch())
}

// Finish completes the output.
func (w *TypedRecordWriter) Finish(ctx context.Context) error {
	if w.rowCount > 0 {
		if err := w.writeBatch(ctx); err != nil {
			return err
		}
	}
	return w.sink.Close()
}
