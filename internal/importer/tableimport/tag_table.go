package tableimport

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"

	"github.com/phasordb/phasordb/internal/formats/textformat"
	"github.com/phasordb/phasordb/internal/importer"
	"github.com/phasordb/phasordb/series"
)

const (
	maxTagTableBytes    = 256 << 20
	maxTagTableRowCount = 1_000_000
)

// nameLabels are the titles of the column of stream names, in the order of preference.
var nameLabels = []string{"stream", "stream name", "stream_name", "name"}

// TagRow is a row of a table of tags. Tags has its cells that are not empty.
type TagRow struct {
	Line int
	Name string
	Tags map[string]string
}

// ReadTagTable reads a CSV file with a column of stream names, and one for each tag. Each stream is in one row of the result.
// Of options, only Encoding and DecimalMark apply.
func ReadTagTable(input io.Reader, options Options) ([]TagRow, error) {
	source, survey, err := openRows(input, Options{Encoding: options.Encoding})
	if err != nil {
		return nil, err
	}
	table, err := findTagHeader(survey.head)
	if err != nil {
		return nil, err
	}
	text, err := io.ReadAll(io.LimitReader(source.text, maxTagTableBytes+1))
	if err != nil || len(text) > maxTagTableBytes {
		return nil, cmp.Or(err, fmt.Errorf("the file exceeds the limit of %d bytes", maxTagTableBytes))
	}
	var rows []TagRow
	indexes := map[string]int{}
	for reader := newRowReader(text, table.dialect); len(rows) <= maxTagTableRowCount; {
		next, err := reader.read()
		switch {
		case errors.Is(err, io.EOF) && len(rows) == 0:
			return nil, fmt.Errorf("no row follows the header on line %d", table.header.line)
		case errors.Is(err, io.EOF):
			return rows, nil
		case err != nil:
			return nil, err
		case next.line <= table.header.line || next.isPlainComment() || joinLabels(next) == table.headerLabels:
			continue
		case reader.mayContinue:
			return nil, fmt.Errorf("line %d has an unclosed quote", next.line)
		}
		parsed, err := table.parseRow(next, options.DecimalMark)
		if index, isRepeated := indexes[parsed.Name]; err == nil && isRepeated {
			err = rows[index].addTags(parsed.Tags)
		} else if err == nil {
			indexes[parsed.Name], rows = len(rows), append(rows, parsed)
		}
		if err != nil {
			return nil, fmt.Errorf("line %d: %w", next.line, err)
		}
	}
	return nil, fmt.Errorf("the file exceeds the limit of %d streams", maxTagTableRowCount)
}

func (r *TagRow) addTags(tags map[string]string) error {
	for key, value := range tags {
		if first := r.Tags[key]; first != "" && first != value {
			return fmt.Errorf("the tag %q of %q is %q, but line %d has %q", key, r.Name, value, r.Line, first)
		}
		r.Tags[key] = value
	}
	return nil
}

// tagTable is the layout of a table of tags.
type tagTable struct {
	dialect      dialect
	header       row
	headerLabels string // The result of joinLabels.
	nameIndex    int
	queryKeys    []string // The result of FindQueryKey for each column.
}

// findTagHeader returns the first row that has one of nameLabels and another title, under any separator.
func findTagHeader(sample []byte) (tagTable, error) {
	best := tagTable{header: row{line: math.MaxInt}}
	for _, quote := range []string{`"`, "'"} {
		for _, separator := range "\t;|," {
			candidate := dialect{separator: separator, quote: quote}
			rows, _ := readRows(sample, candidate, separatorSampleRowCount) // ReadTagTable reports any error.
			for _, next := range rows {
				labels := strings.Split(joinLabels(next), "\n")
				isNameLabel := func(label string) bool { return slices.Contains(labels, label) }
				if index := slices.IndexFunc(nameLabels, isNameLabel); index >= 0 && len(labels) > 1 && next.line < best.header.line {
					nameIndex := slices.IndexFunc(next.cells, func(cell string) bool { return trimLabel(cell) == nameLabels[index] })
					best = tagTable{dialect: candidate, header: next, headerLabels: joinLabels(next), nameIndex: nameIndex}
				}
			}
		}
	}
	if best.header.cells == nil || best.nameIndex < 0 {
		return best, errors.New(`expected a header row with a column called "name" or "stream", and one column for each tag`)
	}
	for index, cell := range best.header.cells {
		queryKey := FindQueryKey(best.header.cell(index))
		isRepeated := slices.ContainsFunc(best.header.cells[:index], func(other string) bool { return isNonBlank(cell) && trimLabel(other) == trimLabel(cell) })
		if isRepeated || queryKey != "" && slices.Contains(best.queryKeys, queryKey) {
			return best, fmt.Errorf("line %d: the header has two columns called %.64q", best.header.line, cell)
		}
		if index > 4*series.MaxTagCount {
			return best, fmt.Errorf("line %d: the header has %d columns, and a stream can have %d tags", best.header.line, len(best.header.cells), series.MaxTagCount)
		}
		best.queryKeys = append(best.queryKeys, queryKey)
	}
	return best, nil
}

func (t tagTable) parseRow(next row, decimalMark string) (TagRow, error) {
	parsed := TagRow{Line: next.line, Name: textformat.UnescapeCell(next.cell(t.nameIndex)), Tags: map[string]string{}}
	for index := range next.cells {
		key, value := textformat.UnescapeCell(t.header.cell(index)), textformat.UnescapeCell(next.cell(index))
		if err := cmp.Or(importer.CheckEncoding([]byte(key)), importer.CheckEncoding([]byte(value))); err != nil {
			return parsed, err
		}
		if err := t.checkDittoMarks(next.cells[index]); err != nil {
			return parsed, err
		}
		switch {
		case index == t.nameIndex || value == "":
		case key == "":
			return parsed, fmt.Errorf("column %d has the value %.64q, but no title on line %d", index+1, value, t.header.line)
		default:
			var err error
			if parsed.Tags[key], err = t.parseTagValue(value, t.queryKeys[index], decimalMark); err != nil {
				return parsed, fmt.Errorf("column %q %w", key, err)
			}
		}
	}
	if parsed.Name == "" {
		return parsed, fmt.Errorf("the column %q is empty", t.header.cell(t.nameIndex))
	}
	stream := series.Named(parsed.Name)
	stream.Tags = parsed.Tags
	return parsed, stream.Validate()
}
