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

func writeParquetColumn(output *parquet.ColumnWriter, columnIndex int, column arrow.Array, isNullable bool) error {
	convert, presentLevel := newParquetConverter(column), 0
	if isNullable {
		presentLevel = 1
	}
	values, rowCount, hasNulls := make([]parquet.Value, 0, 512), column.Len(), column.NullN() > 0
	for row := range rowCount {
		if hasNulls && column.IsNull(row) {
			values = append(values, parquet.NullValue().Level(0, 0, columnIndex))
		} else {
			values = append(values, convert(row).Level(0, presentLevel, columnIndex))
		}
		if len(values) == cap(values) || row == rowCount-1 {
			if _, err := output.WriteRowValues(values); err != nil {
				return err
			}
			values = values[:0]
		}
	}
	return nil
}

// newParquetConverter takes an array of one of the types in parquetNodes. A dictionary has strings.
func newParquetConverter(column arrow.Array) func(row int) parquet.Value {
	switch column := column.(type) {
	case *array.Timestamp:
		return func(row int) parquet.Value { return parquet.Int64Value(int64(column.Value(row))) }
	case *array.Int64:
		return func(row int) parquet.Value { return parquet.Int64Value(column.Value(row)) }
	case *array.Float64:
		return func(row int) parquet.Value { return parquet.DoubleValue(column.Value(row)) }
	case *array.Boolean:
		return func(row int) parquet.Value { return parquet.BooleanValue(column.Value(row)) }
	case *array.Dictionary:
		convert, entries := newParquetConverter(column.Dictionary()), make([]parquet.Value, column.Dictionary().Len())
		for index := range entries {
			entries[index] = convert(index)
		}
		indexes := column.Indices().(*array.Int32).Int32Values()
		return func(row int) parquet.Value { return entries[indexes[row]] }
	default:
		return func(row int) parquet.Value { return parquet.ByteArrayValue([]byte(column.(*array.String).Value(row))) }
	}
}
