package table

import (
	"bufio"
	"io"
	"strconv"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/phasordb/phasordb/internal/textformat"
	"github.com/phasordb/phasordb/series"
)

// jsonWriter writes one array for each column. The times go to the output at
// once, and the other columns wait in a spool.
type jsonWriter struct {
	output  *bufio.Writer // Its first error persists.
	schema  Schema
	spool   spool
	extents [][]extent // By column.
	hasRows bool
	buffer  []byte
}

func newJSONWriter(output io.Writer, schema Schema) Writer {
	w := &jsonWriter{output: bufio.NewWriter(output), schema: schema, extents: make([][]extent, len(schema.Columns))}
	start := []byte("{")
	if schema.Label != "" {
		start, _ = jsontext.AppendQuote(append(start, `"name":`...), schema.Label)
		start = append(start, ',')
	}
	if schema.WindowWidth != 0 {
		start = append(strconv.AppendInt(append(start, `"width":`...), schema.WindowWidth, 10), ',')
	}
	_, _ = w.output.Write(append(start, `"times":[`...))
	return w
}

func (w *jsonWriter) Write(rows series.Rows) error {
	if len(rows.Times) == 0 {
		return nil
	}
	start := 0 // Each element is preceded by a comma, which the first of an array omits.
	if !w.hasRows {
		start, w.hasRows = 1, true
	}
	buffer := w.buffer[:0]
	for _, timestamp := range rows.Times {
		buffer = strconv.AppendInt(append(buffer, ','), timestamp, 10)
	}
	if _, err := w.output.Write(buffer[start:]); err != nil {
		return err
	}
	for index, cells := range rows.Columns {
		buffer = buffer[:0]
		for row, value := range cells.Values {
			if cells.IsPresent(row) {
				buffer = textformat.AppendJSONFloat(append(buffer, ','), value)
			} else {
				buffer = append(buffer, ",null"...)
			}
		}
		appended, err := w.spool.append(buffer[start:])
		if err != nil {
			return err
		}
		w.extents[index] = append(w.extents[index], appended)
	}
	w.buffer = buffer
	return nil
}

func (w *jsonWriter) Finish() (err error) {
	beforeFirst, between, afterName, end := `],`, `],`, `:[`, "]}\n"
	if w.schema.IsJoin {
		beforeFirst, between, afterName, end = `],"streams":[{"name":`, `]},{"name":`, `,"values":[`, "]}]}\n"
	}
	prefix := beforeFirst
	for index, column := range w.schema.Columns {
		name, _ := jsontext.AppendQuote([]byte(prefix), column.Name) // Invalid UTF-8 is replaced.
		_, _ = w.output.Write(append(name, afterName...))
		for _, source := range w.extents[index] {
			if w.buffer, err = w.spool.read(source, w.buffer); err != nil {
				return err
			}
			if _, err := w.output.Write(w.buffer); err != nil {
				return err
			}
		}
		prefix = between
	}
	_, _ = w.output.WriteString(end)
	return w.output.Flush()
}

func (w *jsonWriter) Release() { w.spool.release() }
