package table

import (
	"context"
	"io"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/ipc"
	"github.com/parquet-go/parquet-go"
)

// recordSink encodes Arrow record batches with one schema.
type recordSink interface {
	writeBatch(context.Context, arrow.RecordBatch) error
	Close() error
}

// newRecordSink takes the format arrow or parquet. Parquet accepts no list.
func newRecordSink(output io.Writer, format Format, schema *arrow.Schema) recordSink {
	if format.Name == "arrow" {
		return arrowSink{ipc.NewWriter(output, ipc.WithSchema(schema))}
	}
	root := orderedGroup{Group: parquet.Group{}}
	for _, field := range schema.Fields() {
		node := parquetNodes[field.Type.ID()]
		if field.Nullable {
			node = parquet.Optional(node)
		}
		root.addField(field.Name, node)
	}
	return &parquetSink{GenericWriter: newParquetFile(output, root, schema)}
}

type arrowSink struct{ *ipc.Writer }

func (s arrowSink) writeBatch(_ context.Context, batch arrow.RecordBatch) error {
	return s.Write(batch)
}

var parquetNodes = map[arrow.Type]parquet.Node{
	arrow.TIMESTAMP:  parquet.Timestamp(parquet.Nanosecond), // Delta encoding would be smaller, but crashes fastparquet.
	arrow.INT64:      parquet.Int(64),
	arrow.FLOAT64:    parquet.Leaf(parquet.DoubleType),
	arrow.BOOL:       parquet.Leaf(parquet.BooleanType),
	arrow.STRING:     parquet.Encoded(parquet.String(), &parquet.Plain),
	arrow.DICTIONARY: parquet.Encoded(parquet.String(), &parquet.RLEDictionary),
}

// parquetSink buffers a row group in memory.
type parquetSink struct {
	*parquet.GenericWriter[any]
	groupRowCount int
}

func (s *parquetSink) writeBatch(ctx context.Context, batch arrow.RecordBatch) error {
	rowCount, columnCount := int(batch.NumRows()), int(batch.NumCols())
	s.groupRowCount += rowCount
	isFull := s.groupRowCount*columnCount >= rowGroupCellCount
	cellCount := rowCount * columnCount
	if isFull {
		cellCount = rowGroupCellCount
	}
	err := runTasks(ctx, cellCount, columnCount, func(index int) error {
		column := s.ColumnWriters()[index]
		if err := writeParquetColumn(column, index, batch.Column(index), batch.Schema().Field(index).Nullable); err != nil || !isFull {
			return err
		}
		return column.Close() // It compresses the last page, which Flush would do sequentially.
	})
	if err != nil || !isFull {
		return err
	}
	s.groupRowCount = 0
	return s.Flush()
}

// parquetChunkRows keeps the converted values in the processor's cache.
const parquetChunkRows = 512

func writeParquetColumn(output *parquet.ColumnWriter, columnIndex int, column arrow.Array, isNullable bool) error {
	convert, buffer := newParquetConverter(column), make([]parquet.Value, min(column.Len(), parquetChunkRows))
	for start := 0; start < column.Len(); start += parquetChunkRows {
		values := buffer[:min(column.Len()-start, parquetChunkRows)]
		convert(values, start)
		for index := 0; isNullable && index < len(values); index++ {
			if column.IsNull(start + index) {
				values[index] = parquet.NullValue()
			} else {
				values[index] = values[index].Level(0, 1, columnIndex)
			}
		}
		if _, err := output.WriteRowValues(values); err != nil {
			return err
		}
	}
	return nil
}

// parquetConverter fills values from the rows of a column, of which the first is start.
type parquetConverter func(values []parquet.Value, start int)

// newParquetConverter takes an array of one of the types in parquetNodes. A dictionary has strings.
func newParquetConverter(column arrow.Array) parquetConverter {
	switch column := column.(type) {
	case *array.Timestamp, *array.Int64:
		integers := arrow.GetValues[int64](column.Data(), 1)
		return func(values []parquet.Value, start int) {
			for index := range values {
				values[index] = parquet.Int64Value(integers[start+index])
			}
		}
	case *array.Float64:
		return func(values []parquet.Value, start int) {
			for index, number := range column.Float64Values()[start:][:len(values)] {
				values[index] = parquet.DoubleValue(number)
			}
		}
	case *array.Dictionary:
		entries := make([]parquet.Value, column.Dictionary().Len())
		newParquetConverter(column.Dictionary())(entries, 0)
		return func(values []parquet.Value, start int) {
			for index, entry := range column.Indices().(*array.Int32).Int32Values()[start:][:len(values)] {
				values[index] = entries[entry]
			}
		}
	default:
		return func(values []parquet.Value, start int) {
			for index := range values {
				values[index] = parquet.ValueOf(column.GetOneForMarshal(start + index))
			}
		}
	}
}
