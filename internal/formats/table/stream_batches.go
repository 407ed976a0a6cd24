package table

import (
	"bytes"
	"context"
	"io"
	"slices"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/memory"

	"github.com/phasordb/phasordb/series"
)

var (
	nameDictionaryType = &arrow.DictionaryType{IndexType: arrow.PrimitiveTypes.Int32, ValueType: arrow.BinaryTypes.String}
	timeListType       = arrow.ListOfNonNullable(arrow.FixedWidthTypes.Timestamp_ns)
)

// BatchWriter encodes the rows of any number of streams as one Arrow or Parquet table, with the columns name, time and those of the values.
type BatchWriter struct {
	schema     *arrow.Schema
	columns    []Column
	usesArrays bool
	sink       recordSink
	// nameIndexes is reused by each batch.
	nameIndexes []int32
}

// NewBatchWriter starts a table. With usesArrays, which needs the format arrow, a row has a list of consecutive times of one stream,
// and a list for each other column. The list of times is null if it equals that of the previous row, but never at the start of a record batch.
func NewBatchWriter(output io.Writer, format Format, columns []Column, usesArrays bool) *BatchWriter {
	fields := []arrow.Field{{Name: "name", Type: nameDictionaryType}, {Name: timeColumnName, Type: arrow.FixedWidthTypes.Timestamp_ns}}
	if usesArrays {
		fields[0].Type, fields[1].Type, fields[1].Nullable = arrow.BinaryTypes.String, timeListType, true
	}
	for _, column := range columns {
		field := arrow.Field{Name: column.Name, Type: column.getArrowType()}
		if usesArrays {
			field.Type = arrow.ListOfNonNullable(field.Type)
		}
		fields = append(fields, field)
	}
	schema := arrow.NewSchema(fields, nil)
	return &BatchWriter{schema: schema, columns: columns, usesArrays: usesArrays, sink: newRecordSink(output, format, schema)}
}

// Write appends batch, whose segments refer to streams. Only arrays permit Segment.RepeatsTimes.
func (w *BatchWriter) Write(ctx context.Context, streams []series.Stream, batch series.Batch) error {
	nameBuilder := array.NewStringBuilder(memory.DefaultAllocator)
	nameBytes := 0
	for _, segment := range batch.Segments {
		nameBytes += len(streams[segment.StreamIndex].Name)
	}
	nameBuilder.Reserve(len(batch.Segments))
	nameBuilder.ReserveData(nameBytes)
	for _, segment := range batch.Segments {
		nameBuilder.Append(streams[segment.StreamIndex].Name)
	}
	arrays, rowCount := []arrow.Array{nameBuilder.NewArray(), nil}, len(batch.Times)
	for index, cells := range batch.Columns {
		arrays = append(arrays, w.columns[index].newArrowArray(cells))
	}
	if w.usesArrays {
		offsets := []int32{0}
		for _, segment := range batch.Segments {
			offsets = append(offsets, int32(segment.End))
		}
		for index := 2; index < len(arrays); index++ {
			arrays[index] = newListArray(w.schema.Field(index).Type, offsets, arrays[index], nil)
		}
		arrays[1], rowCount = newTimeLists(batch), len(batch.Segments)
	} else {
		arrays[0], arrays[1] = w.repeatNames(arrays[0], batch), newTimeArray(batch.Times)
	}
	return w.sink.writeBatch(ctx, array.NewRecordBatch(w.schema, arrays, int64(rowCount)))
}

// repeatNames returns the name of each row, from that of each segment.
func (w *BatchWriter) repeatNames(names arrow.Array, batch series.Batch) arrow.Array {
	indexes, start := slices.Grow(w.nameIndexes[:0], len(batch.Times))[:len(batch.Times)], 0
	for position, segment := range batch.Segments {
		for ; start < segment.End; start++ {
			indexes[start] = int32(position)
		}
	}
	w.nameIndexes = indexes
	return array.NewDictionaryArray(nameDictionaryType, newArrowArray(arrow.PrimitiveTypes.Int32, len(indexes), arrow.GetBytes(indexes), nil), names)
}

func newTimeLists(batch series.Batch) arrow.Array {
	var distinct, previous []int64
	offsets, isPresent, start := []int32{0}, make([]bool, len(batch.Segments)), 0
	for position, segment := range batch.Segments {
		times := batch.Times[start:segment.End]
		if isPresent[position] = position == 0 || !segment.RepeatsTimes && !bytes.Equal(arrow.GetBytes(times), arrow.GetBytes(previous)); isPresent[position] {
			distinct, previous = append(distinct, times...), times
		}
		offsets, start = append(offsets, int32(len(distinct))), segment.End
	}
	return newListArray(timeListType, offsets, newTimeArray(distinct), isPresent)
}

func newListArray(listType arrow.DataType, offsets []int32, elements arrow.Array, present []bool) arrow.Array {
	validity, nullCount := encodeValidity(present)
	buffers := []*memory.Buffer{validity, memory.NewBufferBytes(arrow.GetBytes(offsets))}
	return array.MakeFromData(array.NewData(listType, len(offsets)-1, buffers, []arrow.ArrayData{elements.Data()}, nullCount, 0))
}

// Finish completes the output.
func (w *BatchWriter) Finish() error { return w.sink.Close() }
