package table

import (
	"bufio"
	"context"
	"io"
	"strconv"

	"github.com/go-json-experiment/json/jsontext"

	"github.com/phasordb/phasordb/internal/formats/textformat"
	"github.com/phasordb/phasordb/series"
)

// jsonWriter writes one array for each column. The times go to the output at
// once, and the other columns wait in a spool.
type jsonWriter struct {
	output    *bufio.Writer // Its first error persists.
	schema    Schema
	spool     spool
	extents   [][]extent // By column.
	hasRows   bool
	formatter pieceFormatter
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

func (w *jsonWriter) Write(ctx context.Context, rows series.Rows) error {
	if len(rows.Times) == 0 {
		return nil
	}
	rowCount, arrayCount := len(rows.Times), 1+len(rows.Columns)
	piecesPerArray := 1 + rowCount/taskCellCount
	pieces, err := w.formatter.format(ctx, rowCount*arrayCount, piecesPerArray*arrayCount, func(buffer []byte, index int) []byte {
		column := index/piecesPerArray - 1
		for row, end := getPiece(rowCount, piecesPerArray, index%piecesPerArray); row < end; row++ {
			if row > 0 || w.hasRows {
				buffer = append(buffer, ',')
			}
			switch {
			case column < 0:
				buffer = strconv.AppendInt(buffer, rows.Times[row], 10)
			case rows.Columns[column].IsPresent(row):
				buffer = textformat.AppendJSONFloat(buffer, rows.Columns[column].Values[row])
			default:
				buffer = append(buffer, "null"...)
			}
		}
		return buffer
	})
	if err != nil {
		return err
	}
	w.hasRows = true
	for _, piece := range pieces[:piecesPerArray] {
		if _, err := w.output.Write(piece); err != nil {
			return err
		}
	}
	for index, piece := range pieces[piecesPerArray:] {
		appended, err := w.spool.append(piece)
		if err != nil {
			return err
		}
		w.extents[index/piecesPerArray] = append(w.extents[index/piecesPerArray], appended)
	}
	return nil
}

func (w *jsonWriter) Finish() (err error) {
	beforeFirst, between, afterName, end := `],`, `],`, `:[`, "]}\n"
	if w.schema.IsJoin {
		beforeFirst, between, afterName, end = `],"streams":[{"name":`, `]},{"name":`, `,"values":[`, "]}]}\n"
	}
	var buffer []byte
	prefix := beforeFirst
	for index, column := range w.schema.Columns {
		name, _ := jsontext.AppendQuote([]byte(prefix), column.Name) // Invalid UTF-8 is replaced.
		_, _ = w.output.Write(append(name, afterName...))
		for _, source := range w.extents[index] {
			if buffer, err = w.spool.read(source, buffer); err != nil {
				return err
			}
			if _, err := w.output.Write(buffer); err != nil {
				return err
			}
		}
		prefix = between
	}
	_, _ = w.output.WriteString(end)
	return w.output.Flush()
}

func (w *jsonWriter) Release() { w.spool.release() }
