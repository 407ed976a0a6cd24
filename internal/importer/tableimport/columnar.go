package tableimport

import (
	"bytes"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/phasordb/phasordb/internal/formats/columnar"
	"github.com/phasordb/phasordb/internal/formats/csvw"
	"github.com/phasordb/phasordb/internal/importer"
)

// This file reads the tables of Arrow and Parquet files. Their layout is detected in the CSV text of a sample, and
// their times and keys are parsed as text, so every rule of a CSV file applies. Numeric values are copied.

// pandasIndexName is the column name of an unnamed index of a data frame.
const pandasIndexName = "__index_level_0__"

// NewColumnarReader detects the layout of table. Its errors count the column names as line 1.
func NewColumnarReader(table *columnar.Reader, options Options) (*Reader, error) {
	first, err := table.Read()
	if errors.Is(err, io.EOF) {
		return nil, errors.New("the table has no rows")
	} else if err != nil {
		return nil, err
	}
	tail, err := table.ReadTail(first)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, err
	}
	options.Metadata, options.IsExport = nil, table.IsExport
	for _, field := range table.Fields {
		options.Metadata = append(options.Metadata, csvw.Column{Title: field.Name, Unit: field.Unit, Tags: field.Tags})
	}
	reader, err := newReader(survey{head: formatSample(table.Fields, first, tail), dialect: dialect{separator: ',', quote: `"`}, fields: table.Fields}, options)
	unsupported := describeUnsupportedFields(table.Fields)
	if err != nil {
		return nil, errors.New(strings.Join(append([]string{err.Error()}, unsupported...), "\n"))
	}
	reader.warnings = unsupported
	reader.layout.applyFields(table.Fields)
	if err := reader.layout.checkColumnarOptions(options); err != nil {
		return nil, err
	}
	lineCount := 1
	reader.loadChunk = func(next *chunk) (err error) {
		if lineCount == 1 {
			next.cells = first
		} else {
			next.cells, err = table.Read()
		}
		next.lineOffset = lineCount
		lineCount += next.cells.RowCount
		return err
	}
	textIndexes := reader.layout.listTextIndexes()
	reader.appendRows = func(next *chunk) error { return next.appendColumnarRows(textIndexes) }
	return reader, nil
}

func describeUnsupportedFields(fields []columnar.Field) (warnings []string) {
	for _, field := range fields {
		if field.Kind == columnar.Unsupported {
			warnings = append(warnings, fmt.Sprintf("column %q was not imported: its type is not supported", field.Name))
		}
	}
	return warnings
}

// formatSample returns a CSV file with the rows of batches.
func formatSample(fields []columnar.Field, batches ...columnar.Batch) []byte {
	var text bytes.Buffer
	writer := csv.NewWriter(&text) // Writes to a bytes.Buffer do not fail.
	cells := make([]string, len(fields))
	for index, field := range fields {
		cells[index] = field.Name
	}
	_ = writer.Write(cells)
	for _, batch := range batches {
		for offset := range batch.RowCount {
			for index := range cells {
				cells[index] = batch.Columns[index].FormatCell(offset)
			}
			_ = writer.Write(cells)
		}
	}
	writer.Flush()
	return text.Bytes()
}

// applyFields adds what the text of the sample does not show.
func (l *layout) applyFields(fields []columnar.Field) {
	if len(l.values) > 1 && !l.isExport {
		l.values = slices.DeleteFunc(l.values, func(column Column) bool { return column.Name == pandasIndexName })
	}
	for offset := range l.values {
		column := &l.values[offset]
		if fields[column.index].Kind == columnar.Boolean {
			column.kind = importer.KindBoolean
		}
	}
}

// checkColumnarOptions rejects the options that apply only to text.
func (l *layout) checkColumnarOptions(options Options) error {
	if options.Separator != 0 || options.Encoding != "" || options.AllowShortRows {
		return errors.New("--separator, --encoding and --allow-short-rows do not apply to a Parquet or Arrow table")
	}
	for _, column := range l.values {
		for name, radix := range options.Radixes {
			if radix == 16 && name != AllWords && column.isNumeric && (name == column.Name || column.isGeneric && !l.hasValueColumn(name)) {
				return fmt.Errorf("--radix %q does not apply to column %q, whose type is numeric", name+"=16", column.Name)
			}
		}
	}
	return nil
}

// listTextIndexes returns the indexes of the columns whose cells are needed as text.
func (l *layout) listTextIndexes() (indexes []int) {
	isOnlyCopied := make([]bool, len(l.sample.header.cells))
	for _, column := range l.values {
		isOnlyCopied[column.index] = column.isNumeric && len(l.times) == 1 // isSeriesAbsent reads values.
	}
	if l.guard != nil {
		for _, column := range slices.Concat(l.guard.identifiers, l.guard.constants) {
			isOnlyCopied[column.index] = false
		}
	}
	for index := range isOnlyCopied {
		if !isOnlyCopied[index] {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func (c *chunk) appendColumnarRows(textIndexes []int) error {
	next := row{cells: make([]string, len(c.cells.Columns))}
	for offset := range c.cells.RowCount {
		if c.cells.IsNullRow(offset) {
			continue
		}
		next.line = c.lineOffset + offset + 1
		for _, index := range textIndexes {
			next.cells[index] = c.cells.Columns[index].FormatCell(offset)
		}
		if err := c.appendRow(next); err != nil {
			return err
		}
	}
	return nil
}
