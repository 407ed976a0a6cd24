package columnar

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/arrow/ipc"

	"github.com/phasordb/phasordb/internal/formats/table"
)

var errSchemaChange = errors.New("the concatenated Arrow streams differ in their columns, types or units; import each as a separate file")

// OpenArrowStream reads the Arrow IPC streaming format. Concatenated streams must have the same schema.
func OpenArrowStream(input io.Reader) (_ *Reader, err error) {
	defer recoverFromDamage(&err)
	buffered := bufio.NewReader(input)
	messages := &messageReader{input: buffered}
	openStream := func() (*ipc.Reader, error) {
		return ipc.NewReaderFromMessageReader(messages, ipc.WithAllocator(&messages.allocator))
	}
	stream, err := openStream()
	if err != nil {
		return nil, describeDamage(err)
	}
	schema := stream.Schema()
	return newArrowReader(schema, func() (arrow.RecordBatch, error) {
		for !stream.Next() {
			if stream.Err() == nil && !messages.hasEndMarker && isExport(schema) { // The marker is optional for other writers.
				return nil, errors.New("the export lacks its end-of-stream marker")
			}
			if _, err := buffered.Peek(1); stream.Err() != nil || errors.Is(err, io.EOF) {
				return nil, stream.Err()
			}
			next, err := openStream()
			if err != nil {
				return nil, fmt.Errorf("read the bytes after the end of an Arrow stream: %w", err)
			}
			if stream = next; !stream.Schema().Equal(schema) {
				return nil, errSchemaChange
			}
		}
		return stream.RecordBatch(), nil
	}), nil
}

// OpenArrowFile reads the Arrow IPC file format, which is also version 2 of Feather.
func OpenArrowFile(input *io.SectionReader) (_ *Reader, err error) {
	defer recoverFromDamage(&err)
	if err := verifyArrowFile(input); err != nil {
		return nil, describeDamage(err)
	}
	file, err := ipc.NewFileReader(input, ipc.WithBodySizeLimit(maxRecordBatchBytes), ipc.WithAllocator(&boundedAllocator{inputBytes: input.Size()}))
	if err != nil {
		return nil, describeDamage(err)
	}
	readCount := 0
	reader := newArrowReader(file.Schema(), func() (arrow.RecordBatch, error) {
		if readCount == file.NumRecords() {
			return nil, nil
		}
		readCount++
		return file.RecordBatchAt(readCount - 1)
	})
	reader.decodeTail = func(batch *Batch, rowCount int) error {
		record, err := file.RecordBatchAt(file.NumRecords() - 1)
		if err != nil {
			return describeDamage(err)
		}
		end := int(record.NumRows())
		return appendArrowRows(batch, record, max(0, end-rowCount), end)
	}
	return reader, nil
}

// newArrowReader returns a Reader of the results of readRecord, which are nil after the last one.
func newArrowReader(schema *arrow.Schema, readRecord func() (arrow.RecordBatch, error)) *Reader {
	reader := &Reader{IsExport: isExport(schema)}
	for _, field := range schema.Fields() {
		unit, _ := field.Metadata.GetValue("unit")
		tags := field.Metadata.ToMap()
		maps.DeleteFunc(tags, func(key, _ string) bool { return !hasExportKey(schema) || !slices.Contains(table.ValueTagKeys, key) })
		reader.Fields = append(reader.Fields, Field{Name: field.Name, Unit: unit, Tags: tags, Kind: findArrowKind(field.Type)})
	}
	var record arrow.RecordBatch
	var offset int
	reader.decodeNext = func(batch *Batch, rowCount int) (err error) {
		for batch.RowCount < rowCount {
			if record == nil || offset == int(record.NumRows()) {
				if record, err = readRecord(); errors.Is(err, errSchemaChange) {
					return err
				} else if err != nil {
					return describeDamage(err)
				} else if record == nil {
					return io.EOF
				}
				offset = 0
			}
			end := min(int(record.NumRows()), offset+rowCount-batch.RowCount)
			if err := appendArrowRows(batch, record, offset, end); err != nil {
				return err
			}
			offset = end
		}
		return nil
	}
	return reader
}

func hasExportKey(schema *arrow.Schema) bool {
	return schema.Metadata().FindKey(table.ExportMetadataKey) >= 0
}

// isExport also checks the types, because a program that adds columns to an export can keep its metadata.
func isExport(schema *arrow.Schema) bool {
	fields := schema.Fields()
	return hasExportKey(schema) && len(fields) > 0 && findArrowKind(fields[0].Type) == Instant &&
		!slices.ContainsFunc(fields[1:], func(field arrow.Field) bool { return field.Type.ID() != arrow.FLOAT64 })
}

func findArrowKind(dataType arrow.DataType) Kind {
	switch id := dataType.ID(); {
	case id == arrow.DICTIONARY:
		return findArrowKind(dataType.(*arrow.DictionaryType).ValueType)
	case id == arrow.TIMESTAMP && dataType.(*arrow.TimestampType).TimeZone != "":
		return Instant
	case id == arrow.TIMESTAMP:
		return WallClock
	case id == arrow.BOOL:
		return Boolean
	case arrow.IsFloating(id):
		return Float
	case arrow.IsSignedInteger(id):
		return Integer
	case arrow.IsUnsignedInteger(id):
		return Unsigned
	case arrow.IsDecimal(id):
		return Decimal
	case arrow.IsBaseBinary(id), id == arrow.STRING_VIEW,
		id == arrow.DATE32, id == arrow.DATE64, id == arrow.TIME32, id == arrow.TIME64:
		return Text
	case id == arrow.EXTENSION && dataType.(arrow.ExtensionType).ExtensionName() == "arrow.uuid":
		return Text
	default:
		return Unsupported
	}
}

func appendArrowRows(batch *Batch, record arrow.RecordBatch, start, end int) error {
	for index, cells := range record.Columns() {
		vector := &batch.Columns[index]
		for row := start; row < end && vector.kind != Unsupported; row++ {
			if err := appendArrowCell(vector, cells, row); err != nil {
				return fmt.Errorf("column %q: %w", record.ColumnName(index), err)
			}
		}
	}
	batch.RowCount += end - start
	return nil
}

func appendArrowCell(vector *Vector, cells arrow.Array, row int) error {
	if cells.IsNull(row) {
		vector.appendNull()
		return nil
	}
	switch cells := cells.(type) {
	case *array.Dictionary:
		return appendArrowCell(vector, cells.Dictionary(), cells.GetValueIndex(row))
	case *array.Timestamp:
		unit := cells.DataType().(*arrow.TimestampType).Unit.Multiplier()
		return vector.appendTime(int64(cells.Value(row)), unit)
	case *array.Boolean:
		vector.appendBoolean(cells.Value(row))
	case *array.Float64:
		vector.appendFloat(cells.Value(row))
	case *array.Float32:
		vector.appendFloat(float64(cells.Value(row)))
	case *array.Float16:
		vector.appendFloat(float64(cells.Value(row).Float32()))
	case *array.Int64:
		vector.appendWord(uint64(cells.Value(row)))
	case *array.Int32:
		vector.appendWord(uint64(cells.Value(row)))
	case *array.Int16:
		vector.appendWord(uint64(cells.Value(row)))
	case *array.Int8:
		vector.appendWord(uint64(cells.Value(row)))
	case *array.Uint32:
		vector.appendWord(uint64(cells.Value(row)))
	case *array.Uint16:
		vector.appendWord(uint64(cells.Value(row)))
	case *array.Uint8:
		vector.appendWord(uint64(cells.Value(row)))
	case *array.Uint64:
		vector.appendWord(cells.Value(row))
	case interface{ ValueString(int) string }: // For binary cells, ValueStr returns base64.
		vector.appendText(strings.Clone(cells.ValueString(row)))
	default:
		if vector.kind == Decimal {
			return vector.appendDecimal(cells.ValueStr(row))
		}
		vector.appendText(strings.Clone(cells.ValueStr(row)))
	}
	return nil
}
