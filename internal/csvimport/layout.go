package csvimport

import (
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/phasordb/phasordb/internal/textformat"
)

var (
	unitPattern = regexp.MustCompile(`\[([^\[\]]+)\]$|\(([^()]+)\)$`)
	// A column of cells such as "1.5 V" or "(1.5)" is an error, and not text to ignore.
	decoratedNumberPattern = regexp.MustCompile(`^[-+(]?\d+([.,]\d+\D{1,6}|[ %°)]\D{0,5})$`)
)

// Column is a column of values.
type Column struct {
	Name string
	// Unit is the text in brackets at the end of Name, if there is any.
	Unit string

	index int
	radix int // 10, 16 or ambiguousRadix.
}

// layout is the structure of a file.
type layout struct {
	firstDataLine int
	width         int // Cells at this index and above must be blank.
	times         *timeParser
	decimalMark   string
	values        []Column
	texts         []Column
}

// detectLayout analyzes the sample rows.
func detectLayout(rows []row, options Options) (result layout, err error) {
	if len(rows) < 2 {
		return result, errors.New("expected a header row and at least one data row")
	}
	timeIndex, err := findTimeColumn(rows, options.TimeColumn)
	if err != nil {
		return result, err
	}
	header, data, err := splitHeader(rows, timeIndex)
	if err != nil {
		return result, err
	}
	result.firstDataLine, result.width = data[0].line, len(header.cells)
	if result.times, err = newTimeParser(header, data, timeIndex, options); err != nil {
		return result, err
	}
	if err := result.classifyColumns(header, data, options); err != nil {
		return result, err
	}
	if result.decimalMark = options.DecimalMark; result.decimalMark == "" {
		result.decimalMark, err = detectDecimalMark(data, result.values)
	}
	result.times.decimalMark = result.decimalMark
	return result, err
}

// splitHeader returns the row of column names and the data rows. Titles may
// precede the header, and rows of units or types may follow it.
func splitHeader(rows []row, timeIndex int) (header row, data []row, err error) {
	// A row such as "Rate,30" has a number in a column, but precedes the header.
	lastName := -1
	for index, row := range rows[:len(rows)-1] {
		if timeNamePattern.MatchString(row.cell(timeIndex)) && (lastName < 0 || !isTimeLike(rows[lastName+1].cell(timeIndex))) {
			lastName = index
		}
	}
	firstData := lastName + 1 + slices.IndexFunc(rows[lastName+1:], func(row row) bool { return isTimeLike(row.cell(timeIndex)) })
	if firstData <= max(lastName, 0) {
		return header, nil, fmt.Errorf("line %d: expected a header row with column names, followed by times in column %d", rows[0].line, timeIndex+1)
	}
	headerIndex, bestScore := 0, 0
	for index, row := range rows[:firstData] {
		names := map[string]bool{}
		for column := range row.cells {
			if cell := row.cell(column); column != timeIndex && cell != "" && !isValue(cell) {
				names[cell] = true
			}
		}
		score := len(names)
		if timeNamePattern.MatchString(row.cell(timeIndex)) {
			score += len(row.cells)
		}
		if score > bestScore {
			headerIndex, bestScore = index, score
		}
	}
	for index, row := range rows[:firstData] {
		hasValues := slices.ContainsFunc(row.cells, func(cell string) bool { return isValue(strings.TrimSpace(cell)) })
		if index > headerIndex && hasValues {
			return header, nil, fmt.Errorf("line %d: %.64q is not a time", row.line, row.cell(timeIndex))
		}
		if index < headerIndex && textformat.IsDate(row.cell(timeIndex)) && hasValues {
			return header, nil, fmt.Errorf("line %d: a data row precedes the header on line %d", row.line, rows[headerIndex].line)
		}
	}
	return rows[headerIndex], rows[firstData:], nil
}

func (l *layout) classifyColumns(header row, data []row, options Options) error {
	indexes := map[string]int{}
	unmatched := slices.Clone(options.Exclude)
	for index := range header.cells {
		column := Column{Name: textformat.UnescapeCell(strings.Join(strings.FieldsFunc(header.cell(index), isLineBreak), " ")), index: index}
		if slices.Contains(options.Exclude, column.Name) {
			unmatched = slices.DeleteFunc(unmatched, func(name string) bool { return name == column.Name })
			continue
		}
		if index == l.times.index || index == l.times.clockIndex {
			continue
		}
		if column.radix = options.Radixes[column.Name]; column.radix == 0 {
			column.radix = detectRadix(column, data)
		}
		var valueCount, textCount int
		for _, row := range data {
			if cell := row.cell(index); isValue(cell) || decoratedNumberPattern.MatchString(cell) {
				valueCount++
			} else if !isMissing(cell) {
				textCount++
			}
		}
		switch earlier, isRepeated := indexes[column.Name]; {
		case textCount > 0 && valueCount == 0 && column.radix != 16:
			l.texts = append(l.texts, column)
			continue
		case column.Name == "" && index == 0 && valueCount > 0 && isRowNumbers(data):
			continue
		case column.Name == "" && valueCount > 0:
			return fmt.Errorf("line %d: column %d has values but no name; add a name, or pass --exclude ''", header.line, index+1)
		case column.Name == "":
			continue
		case !utf8.ValidString(column.Name) || strings.ContainsRune(column.Name, utf8.RuneError):
			return fmt.Errorf("line %d: the name %q is not UTF-8; pass --encoding, for example --encoding windows-1252", header.line, column.Name)
		case isRepeated:
			return fmt.Errorf("line %d: columns %d and %d are both named %q", header.line, earlier+1, index+1, column.Name)
		}
		if match := unitPattern.FindStringSubmatch(column.Name); match != nil && match[1] != "-" {
			column.Unit = match[1] + match[2]
		}
		indexes[column.Name] = index
		l.values = append(l.values, column)
	}
	if len(unmatched) > 0 {
		return fmt.Errorf("--exclude %q: the header on line %d has no such column", unmatched[0], header.line)
	}
	for name := range options.Radixes {
		if _, exists := indexes[name]; !exists {
			return fmt.Errorf("--radix %q: the header on line %d has no such column of values", name, header.line)
		}
	}
	if len(l.values) == 0 {
		return fmt.Errorf("line %d: no column other than the time contains numbers", header.line)
	}
	return nil
}

func isLineBreak(character rune) bool {
	return character == '\n' || character == '\r' || character == '\t'
}

// isRowNumbers reports whether the first column is the index that pandas and R write.
func isRowNumbers(data []row) bool {
	first, _ := parseValue(data[0].cell(0), ".")
	for offset, row := range data {
		if number, _ := parseValue(row.cell(0), "."); number != first+float64(offset) {
			return false
		}
	}
	return first == 0 || first == 1
}
