package table

import (
	"bufio"
	"bytes"
	"encoding/csv"
	"io"
	"slices"
	"strconv"

	"github.com/phasordb/phasordb/internal/textformat"
	"github.com/phasordb/phasordb/series"
)

const outputBufferBytes = 64 << 10

type csvWriter struct {
	output       *bufio.Writer // Its first error persists.
	integerTimes bool
	line         []byte // It starts with the label.
	labelLength  int
}

func newCSVWriter(output io.Writer, schema Schema) Writer {
	w := &csvWriter{output: bufio.NewWriterSize(output, outputBufferBytes), integerTimes: schema.IntegerTimes}
	names := []string{timeColumnName}
	for _, column := range schema.Columns {
		names = append(names, textformat.EscapeCell(column.Name))
	}
	if schema.Label != "" {
		names = slices.Insert(names, 0, "name")
		w.line = formatCSVRecord([]string{textformat.EscapeCell(schema.Label)})
		w.line[len(w.line)-1], w.labelLength = ',', len(w.line)
	}
	if !schema.IsContinuation {
		_, _ = w.output.Write(formatCSVRecord(names))
	}
	return w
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

func (w *csvWriter) Write(rows series.Rows) error {
	for row, timestamp := range rows.Times {
		line := appendCSVTime(w.line[:w.labelLength], timestamp, w.integerTimes)
		for _, cells := range rows.Columns {
			if line = append(line, ','); cells.IsPresent(row) {
				line = textformat.AppendFloat(line, cells.Values[row])
			}
		}
		w.line = append(line, '\n')
		if _, err := w.output.Write(w.line); err != nil {
			return err
		}
	}
	return nil
}

func (w *csvWriter) Finish() error { return w.output.Flush() }

func (w *csvWriter) Release() {}
