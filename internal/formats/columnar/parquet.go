package columnar

import (
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/parquet-go/parquet-go"
	"golang.org/x/sync/errgroup"
)

// maxBatchTextBytes bounds the copies of a long entry of a dictionary.
const maxBatchTextBytes = 128 << 20

// parquetColumn is a column of a supported type.
type parquetColumn struct {
	*parquet.Column
	fieldIndex  int
	appendValue parquetConverter
}

// parquetCursor is a position in a sequence of row groups.
type parquetCursor struct {
	columns        []parquetColumn
	input          *io.SectionReader
	file           *parquet.File
	nextGroupIndex int
	// readers has an element for each of columns, with remainingCount values.
	readers        []parquet.ColumnChunkValueReader
	remainingCount int64
}

// OpenParquet reads a Parquet file.
func OpenParquet(input *io.SectionReader) (_ *Reader, err error) {
	defer recoverFromDamage(&err)
	file, err := parquet.OpenFile(input, input.Size(), parquet.SkipBloomFilters(true), parquet.SkipPageIndex(true))
	if err != nil {
		return nil, describeDamage(err)
	}
	if err := checkSingleFile(input, findLastChunkOffset(file), "\x00PAR1PAR1"); err != nil {
		return nil, describeDamage(err)
	}
	cursor := &parquetCursor{input: input, file: file}
	reader := &Reader{decodeNext: cursor.appendRows}
	for index, column := range file.Root().Columns() {
		kind, converter := selectParquetConverter(column)
		reader.Fields = append(reader.Fields, Field{Name: column.Name(), Kind: kind})
		if kind != Unsupported {
			cursor.columns = append(cursor.columns, parquetColumn{column, index, converter})
		}
	}
	reader.applyArrowSchema(file)
	reader.decodeTail = func(batch *Batch, rowCount int) error {
		tail := &parquetCursor{columns: cursor.columns, input: input, file: file, nextGroupIndex: len(file.RowGroups()) - 1}
		if err := tail.seekToLastRows(int64(rowCount)); err != nil {
			return err
		}
		return tail.appendRows(batch, rowCount)
	}
	return reader, nil
}

// applyArrowSchema copies the units and the tags from the Arrow schema of file. The table does not depend on that
// optional schema, so one that cannot be decoded is ignored.
func (r *Reader) applyArrowSchema(file *parquet.File) {
	encoded, _ := file.Lookup("ARROW:schema")
	schema, err := OpenArrowStream(base64.NewDecoder(base64.StdEncoding, strings.NewReader(encoded)))
	if err != nil {
		return
	}
	fieldsByName := map[string]Field{}
	for _, field := range schema.Fields {
		fieldsByName[field.Name] = field
	}
	for index, field := range r.Fields {
		r.Fields[index].Unit, r.Fields[index].Tags = fieldsByName[field.Name].Unit, fieldsByName[field.Name].Tags
	}
	r.IsExport = schema.IsExport && slices.EqualFunc(schema.Fields, r.Fields, func(a, b Field) bool { return a.Kind == b.Kind })
}

func findLastChunkOffset(file *parquet.File) (offset int64) {
	for _, group := range file.Metadata().RowGroups {
		for _, chunk := range group.Columns {
			offset = max(offset, chunk.MetaData.DataPageOffset)
		}
	}
	return offset
}

func (c *parquetCursor) openNextGroup() error {
	for _, reader := range c.readers {
		_ = reader.Close() // It only returns buffers to their pool.
	}
	group, chunks := c.file.RowGroups()[c.nextGroupIndex], c.file.Metadata().RowGroups[c.nextGroupIndex].Columns
	c.nextGroupIndex++
	c.readers, c.remainingCount = nil, group.NumRows()
	remainingBytes := computeDecodedLimit(c.input.Size())
	for _, column := range c.columns {
		decodedBytes, err := measureChunk(c.input, column.Column, &chunks[column.Index()].MetaData, group.NumRows(), remainingBytes)
		if err != nil {
			return fmt.Errorf("column %q: %w", column.Name(), describeDamage(err))
		}
		remainingBytes -= decodedBytes
		if remainingBytes < 0 {
			return fmt.Errorf("column %q: the pages of a row need over %d bytes, the limit for a file of this size; "+
				"if it is not damaged, write it with smaller pages or row groups", column.Name(), computeDecodedLimit(c.input.Size()))
		}
		c.readers = append(c.readers, parquet.NewColumnChunkValueReader(group.ColumnChunks()[column.Index()]))
	}
	return nil
}

// seekToLastRows opens the next group, and discards all but rowCount of its rows.
func (c *parquetCursor) seekToLastRows(rowCount int64) error {
	if err := c.openNextGroup(); err != nil {
		return err
	}
	return c.readRows(max(0, c.remainingCount-rowCount), func(parquetColumn, []parquet.Value) error { return nil })
}

func (c *parquetCursor) appendRows(batch *Batch, rowCount int) error {
	var textBytes atomic.Int64
	appendValues := func(column parquetColumn, values []parquet.Value) error {
		if column.Type().Kind() == parquet.ByteArray && textBytes.Add(measureByteArrays(values)) > maxBatchTextBytes {
			return fmt.Errorf("up to %d rows exceed the limit of %d bytes of text", rowCount, maxBatchTextBytes)
		}
		vector := batch.Columns[column.fieldIndex] // A copy, because adjacent vectors share cache lines.
		for _, value := range values {
			if value.IsNull() {
				vector.appendNull()
			} else if err := column.appendValue(&vector, value); err != nil {
				return err
			}
		}
		batch.Columns[column.fieldIndex] = vector
		return nil
	}
	for batch.RowCount < rowCount {
		if c.remainingCount <= 0 {
			if c.nextGroupIndex == len(c.file.RowGroups()) {
				return io.EOF
			}
			if err := c.openNextGroup(); err != nil {
				return err
			}
			continue
		}
		count := min(c.remainingCount, int64(rowCount-batch.RowCount))
		if err := c.readRows(count, appendValues); err != nil {
			return err
		}
		batch.RowCount += int(count)
	}
	return nil
}

// measureByteArrays counts an entry of a dictionary once for each value that refers to it.
func measureByteArrays(values []parquet.Value) (sizeBytes int64) {
	for _, value := range values {
		sizeBytes += int64(len(value.ByteArray()))
	}
	return sizeBytes
}

// readRows passes the next rowCount values of each column to handle. It decodes the columns in parallel.
func (c *parquetCursor) readRows(rowCount int64, handle func(parquetColumn, []parquet.Value) error) error {
	var tasks errgroup.Group
	tasks.SetLimit(runtime.GOMAXPROCS(0))
	for index, column := range c.columns {
		tasks.Go(func() error {
			err := readValues(c.readers[index], rowCount, func(values []parquet.Value) error { return handle(column, values) })
			if err != nil {
				return fmt.Errorf("column %q: %w", column.Name(), err)
			}
			return nil
		})
	}
	c.remainingCount -= rowCount
	return tasks.Wait()
}

func readValues(reader parquet.ValueReader, valueCount int64, handle func([]parquet.Value) error) (err error) {
	defer recoverFromDamage(&err)
	buffer := make([]parquet.Value, min(valueCount, 512))
	for valueCount > 0 {
		count, err := reader.ReadValues(buffer[:min(valueCount, int64(len(buffer)))])
		valueCount -= int64(count)
		if err != nil && (valueCount > 0 || !errors.Is(err, io.EOF)) {
			return describeDamage(err)
		}
		if err := handle(buffer[:count]); err != nil {
			return err
		}
	}
	return nil
}
