package table

import (
	"bufio"
	"bytes"
	"context"
	"encoding/csv"
	"io"
	"strconv"

	"github.com/phasordb/phasordb/internal/formats/csvw"
	"github.com/phasordb/phasordb/internal/formats/textformat"
	"github.com/phasordb/phasordb/series"
)

type csvWriter struct {
	output       *bufio.Writer // Its first error persists.
	integerTimes bool
	label        []byte // The start of each line.
	formatter    pieceFormatter
}

func newCSVWriter(output io.Writer, schema Schema) Writer {
	w := &csvWriter{output: bufio.NewWriter(output), integerTimes: schema.IntegerTimes}
	if schema.Label != "" {
		w.label = formatCSVRecord([]string{textformat.EscapeCell(schema.Label)})
		w.label[len(w.label)-1] = ','
	}
	if !schema.IsContinuation {
		_, _ = w.output.Write(formatCSVHeader(schema))
	}
	return w
}

func formatCSVHeader(schema Schema) []byte {
	var cells []string
	for _, column := range schema.ListCSVColumns() {
		cells = append(cells, column.Title)
	}
	return formatCSVRecord(cells)
}

// ListCSVColumns returns all columns of the CSV encoding.
func (s Schema) ListCSVColumns() (columns []csvw.Column) {
	if s.Label != "" {
		columns = append(columns, csvw.Column{Title: "name"})
	}
	names := s.listFieldNames()
	columns = append(columns, csvw.Column{Title: names[0]})
	for index, column := range s.Columns {
		columns = append(columns, csvw.Column{Title: textformat.EscapeCell(names[1+index]), Unit: column.Unit, Tags: column.Tags})
	}
	return columns
}

func formatCSVRecord(cells []string) []byte {
	var buffer bytes.Buffer
	_ = csv.NewWriter(&buffer).WriteAll([][]string{cells})
	return buffer.Bytes()
}

func appendCSVTime(buffer []byte, timestamp int64, asInteger bool) []byte {
	if asInteger {
		return strconv.AppendInt(buffer, timestamp, 10)
	}
	return textformat.AppendTime(buffer, timestamp)
}

func (w *csvWriter) Write(ctx context.Context, rows series.Rows) error {
	cellCount := len(rows.Times) * (1 + len(rows.Columns))
	pieceCount := 1 + cellCount/taskCellCount
	pieces, err := w.formatter.format(ctx, cellCount, pieceCount, func(buffer []byte, index int) []byte {
		for row, end := getPiece(len(rows.Times), pieceCount, index); row < end; row++ {
			buffer = appendCSVTime(append(buffer, w.label...), rows.Times[row], w.integerTimes)
			for _, cells := range rows.Columns {
				if buffer = append(buffer, ','); cells.IsPresent(row) {
					buffer = textformat.AppendFloat(buffer, cells.Values[row])
				}
			}
			buffer = append(buffer, '\n')
		}
		return buffer
	})
	for index := 0; index < len(pieces) && err == nil; index++ {
		_, err = w.output.Write(pieces[index])
	}
	return err
}

func (w *csvWriter) Finish() error { return w.output.Flush() }

func (w *csvWriter) Release() {}
