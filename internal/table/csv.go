package table

import (
	"bufio"
	"encoding/csv"
	"io"
	"strconv"

	"github.com/phasordb/phasordb/internal/textformat"
	"github.com/phasordb/phasordb/series"
)

const outputBufferBytes = 64 << 10

type csvWriter struct {
	output       *bufio.Writer // Its first error persists.
	integerTimes bool
	line         []byte
}

func newCSVWriter(output io.Writer, schema Schema) Writer {
	w := &csvWriter{output: bufio.NewWriterSize(output, outputBufferBytes), integerTimes: schema.IntegerTimes}
	names := []string{timeColumnName}
	for _, column := range schema.Columns {
		names = append(names, textformat.EscapeCell(column.Name))
	}
	_ = csv.NewWriter(w.output).Write(names) // It adopts w.output as its buffer.
	return w
}

func (w *csvWriter) Write(rows series.Rows) error {
	for row, timestamp := range rows.Times {
		line := w.line[:0]
		if w.integerTimes {
			line = strconv.AppendInt(line, timestamp, 10)
		} else {
			line = textformat.AppendTime(line, timestamp)
		}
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
