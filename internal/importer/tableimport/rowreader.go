package tableimport

import (
	"bytes"
	"fmt"
	"io"
	"slices"
	"strings"
	"unicode"

	"github.com/phasordb/phasordb/internal/formats/textformat"
)

// rowReader splits text into rows. As in a spreadsheet, a quoted part ends at its closing quote, and any other quote is
// text. encoding/csv either rejects a cell such as `"A" phase`, or continues it over the following rows.
type rowReader struct {
	text      []byte
	separator []byte
	quote     string
	offset    int
	// lineCount is the number of lines of the file that precede offset.
	lineCount int

	// rowText and cells are those of the last row.
	rowText []byte
	cells   []string
	// mayContinue is set after a quote that more text could close.
	mayContinue bool
}

func newRowReader(text []byte, dialect dialect) *rowReader {
	return &rowReader{text: text, separator: []byte(string(dialect.separator)), quote: dialect.quote}
}

// read returns the next row, whose cells are valid until the next call, or io.EOF.
func (r *rowReader) read() (row, error) {
	for r.offset < len(r.text) {
		start := r.offset
		r.readCells()
		next := row{line: r.lineCount + 1, cells: r.cells}
		r.rowText = r.text[start:r.offset]
		r.lineCount += bytes.Count(r.rowText, []byte("\n"))
		if len(r.rowText) > maxRowBytes {
			return row{}, fmt.Errorf("line %d is longer than %d bytes, or has an unclosed quote", next.line, maxRowBytes)
		}
		isIgnored := next.isPlainComment() && !mentionsZone(next.cell(0))
		if !isIgnored && slices.ContainsFunc(next.cells, isNonBlank) {
			return next, nil
		}
	}
	return row{}, io.EOF
}

// isPlainComment excludes rows of several cells, because a header may start with "#", as may a spreadsheet error.
func (r row) isPlainComment() bool {
	return strings.HasPrefix(r.cell(0), "#") && !slices.ContainsFunc(r.cells[1:], isNonBlank)
}

// readLine returns the rest of the current line without its line end, and the offset at which that text ends.
func (r *rowReader) readLine() (text string, end int) {
	line, rest, _ := bytes.Cut(r.text[r.offset:], []byte("\n"))
	line = bytes.TrimSuffix(line, []byte("\r"))
	end, r.offset = r.offset+len(line), len(r.text)-len(rest)
	return string(line), end
}

func (r *rowReader) readCells() {
	r.cells = r.cells[:0]
	separator := string(r.separator)
	rest, end := r.readLine()
	for hasNext := true; hasNext; {
		var quoted, unquoted string
		if trimmed := strings.TrimLeftFunc(rest, r.isPadding); strings.HasPrefix(trimmed, r.quote) {
			start := end - len(trimmed) + 1
			switch closing := r.findClosingQuote(start); {
			case closing < 0:
				r.mayContinue = len(r.text)-start < maxRowBytes
			case closing < end:
				quoted, rest = trimmed[1:1+closing-start], trimmed[2+closing-start:]
			case r.isCellEnd(closing + 1):
				quoted, r.offset = strings.ReplaceAll(string(r.text[start:closing]), "\r\n", "\n"), closing+1
				rest, end = r.readLine()
			}
			quoted = strings.ReplaceAll(quoted, r.quote+r.quote, r.quote)
		}
		unquoted, rest, hasNext = strings.Cut(rest, separator)
		r.cells = append(r.cells, unwrapTextCell(quoted+unquoted))
	}
}

// unwrapTextCell removes the marks that keep a spreadsheet from rounding a time or a number: '12:00:00.033 and ="12:00:00.033".
func unwrapTextCell(cell string) string {
	var text string
	switch {
	case len(cell) < 2:
	case cell[0] == '\'' && textformat.UnescapeCell(cell) == cell && !strings.HasSuffix(cell, "'"):
		text = cell[1:]
	case cell[0] == '=' && len(cell) > 3 && cell[1] == '"' && strings.HasSuffix(cell, `"`):
		text = cell[2 : len(cell)-1]
	}
	if text != "" && (isTimeLike(text) || clockPattern.MatchString(text)) {
		return text
	}
	return cell
}

// findClosingQuote returns the offset of the first quote from offset on that is not doubled, or -1.
func (r *rowReader) findClosingQuote(offset int) int {
	for {
		distance := bytes.IndexByte(r.text[offset:], r.quote[0])
		if distance < 0 {
			return -1
		}
		if offset += distance; offset+1 == len(r.text) || r.text[offset+1] != r.quote[0] {
			return offset
		}
		offset += 2
	}
}

func (r *rowReader) isPadding(character rune) bool {
	return unicode.IsSpace(character) && character != '\n' && !bytes.ContainsRune(r.separator, character)
}

func (r *rowReader) isCellEnd(offset int) bool {
	rest := bytes.TrimLeftFunc(r.text[offset:], r.isPadding)
	return len(rest) == 0 || rest[0] == '\n' || bytes.HasPrefix(rest, r.separator)
}
