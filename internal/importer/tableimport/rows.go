package tableimport

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"io"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/runes"
	"golang.org/x/text/transform"

	"github.com/phasordb/phasordb/internal/formats/textformat"
	"github.com/phasordb/phasordb/internal/importer"
)

const (
	// The layout of a file is detected in a sample of at most this size.
	sampleBytes    = 4 << 20
	sampleRowCount = 1000
	// The separator is detected in fewer rows, because each candidate parses them.
	separatorSampleRowCount = 100
	quoteSampleBytes        = 64 << 10
	maxRowBytes             = sampleBytes / 4
	chunkBytes              = 2 * maxRowBytes
)

var (
	separatorHintPattern = regexp.MustCompile(`^"?sep=(.)"?\r?\n`)
	// singleQuotedNumberPattern matches a cell such as '1.5' or '2024-01-31 12:00:00'.
	singleQuotedNumberPattern = regexp.MustCompile(`(?m)(?:^|[,;|\t]) *'(?:[-+]?\d[^'\n]*|\pL{3,9} \d\d?,? \d{4}[^'\n]*)' *(?:\r?$|[,;|\t])`)
)

// row is a record that is neither blank nor a comment.
type row struct {
	line  int
	cells []string
}

// cell returns the trimmed cell at index, or "" if the row is shorter.
func (r row) cell(index int) string {
	if index < len(r.cells) {
		return strings.TrimSpace(r.cells[index])
	}
	return ""
}

func (r row) joinCells() string { return strings.TrimSpace(strings.Join(r.cells, " ")) }

// timedRow is a data row with its time.
type timedRow struct {
	row
	time int64
}

// copyFrom reuses the memory of r for a copy of source.
func (r *timedRow) copyFrom(source timedRow) {
	r.line, r.time = source.line, source.time
	r.cells = append(r.cells[:0], source.cells...)
}

func isNonBlank(cell string) bool { return strings.TrimSpace(cell) != "" }

// chunkSource cuts text into runs of whole rows.
type chunkSource struct {
	text *bufio.Reader
	dialect
	lineCount int
}

// appendChunk appends the next rows to buffer, and also returns the number of
// lines that precede them. After the last rows it returns io.EOF.
func (s *chunkSource) appendChunk(buffer []byte) (result []byte, lineOffset int, err error) {
	text, err := s.text.Peek(chunkBytes)
	if err == nil {
		text = text[:cmp.Or(s.findRowStart(text), len(text))] // rowReader rejects a row of this size.
	} else if !errors.Is(err, io.EOF) || len(text) == 0 {
		return buffer, 0, err
	}
	buffer, lineOffset = append(buffer, text...), s.lineCount
	s.lineCount += bytes.Count(text, []byte("\n"))
	_, err = s.text.Discard(len(text))
	return buffer, lineOffset, err
}

// findRowStart returns the offset of the last row of text, which may be incomplete.
func (s *chunkSource) findRowStart(text []byte) (offset int) {
	lineStart := bytes.LastIndexByte(text, '\n') + 1
	if quote := bytes.LastIndexByte(text[:lineStart], s.quote[0]); quote < 0 || s.isClosingQuote(text, quote) {
		return lineStart
	}
	reader := newRowReader(text, s.dialect)
	for end := 0; end < len(text); end = reader.offset {
		offset = end
		if _, err := reader.read(); err != nil || reader.mayContinue {
			break
		}
	}
	return offset
}

// isClosingQuote reports whether the quote at index cannot open a cell, and ends any that is open.
func (s *chunkSource) isClosingQuote(text []byte, index int) bool {
	previous, _ := utf8.DecodeLastRune(text[:index])
	next, _ := utf8.DecodeRune(text[index+1:])
	isCellEnd := next == s.separator || next == '\n' || bytes.HasPrefix(text[index+1:], []byte("\r\n"))
	return isCellEnd && previous != s.separator && '0' <= previous && previous <= 'z' // No space, quote or line end.
}

// openRows decodes input and detects its separator. It returns the source of all
// rows, and a survey that is valid until that source is read.
func openRows(input io.Reader, options Options) (*chunkSource, survey, error) {
	decoded, err := importer.DecodeText(input, options.Encoding)
	if err != nil {
		return nil, survey{}, err
	}
	buffered := bufio.NewReaderSize(decoded, sampleBytes)
	sample, err := buffered.Peek(sampleBytes)
	if err != nil && !errors.Is(err, io.EOF) {
		return nil, survey{}, err
	}
	if err := checkFormat(sample); err != nil {
		return nil, survey{}, err
	}
	var text io.Reader = buffered
	if !bytes.Contains(sample, []byte("\n")) { // The line ends of Excel's "CSV (Macintosh)".
		toLineFeeds := runes.Map(func(character rune) rune {
			if character == '\r' {
				return '\n'
			}
			return character
		})
		text, sample = transform.NewReader(text, toLineFeeds), toLineFeeds.Bytes(sample)
	}
	if len(sample) >= sampleBytes {
		sample = trimPartialLine(sample)
	}
	separator := options.Separator
	if hint := separatorHintPattern.FindSubmatch(sample); hint != nil {
		separator = cmp.Or(separator, bytes.Runes(hint[1])[0])
	}
	dialect := detectDialect(sample, cmp.Or(strings.Trim(string(separator), "\x00"), "\t;|,"))
	source := &chunkSource{text: bufio.NewReaderSize(text, chunkBytes), dialect: dialect}
	return source, survey{head: sample, file: options.File, dialect: dialect}, nil
}

// readRows returns copies of the first maxCount rows of text.
func readRows(text []byte, dialect dialect, maxCount int) (rows []row, err error) {
	for reader := newRowReader(text, dialect); len(rows) < maxCount; {
		next, err := reader.read()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return rows, err
		}
		rows = append(rows, row{line: next.line, cells: slices.Clone(next.cells)})
	}
	return rows, nil
}

// dialect is the punctuation of a CSV file.
type dialect struct {
	separator rune
	quote     string // One byte.
}

// detectDialect returns the one of separators, and the quote, that yield the most numbers and dates in rows of several cells.
func detectDialect(sample []byte, separators string) dialect {
	characters := []rune(separators)
	best, bestScore := dialect{separator: characters[len(characters)-1], quote: `"`}, 0
	quotes := []string{`"`}
	if singleQuotedNumberPattern.Match(sample[:min(len(sample), quoteSampleBytes)]) {
		quotes = append(quotes, "'")
	}
	for _, quote := range quotes {
		for _, separator := range characters {
			candidate := dialect{separator: separator, quote: quote}
			rows, _ := readRows(sample, candidate, separatorSampleRowCount) // The import itself reports any error.
			score := 0
			for _, row := range rows {
				for index := range row.cells {
					if cell := row.cell(index); len(row.cells) > 1 && (isValue(cell) || textformat.IsDate(cell)) {
						score++
					}
				}
			}
			if score > bestScore {
				best, bestScore = candidate, score
			}
		}
	}
	return best
}
