package tableimport

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/phasordb/phasordb/internal/formats/textformat"
)

var spreadsheetErrorPattern = regexp.MustCompile(`^#(?:#{2,}|N/?[AVD]|[\p{Lu}/0¡¿]+[!?])$`)

// sample holds the first rows of a file.
type sample struct {
	preamble []row // The header, and the titles and units around it.
	header   row
	data     []row // Never empty.

	preambleTexts map[string]bool // The results of joinLabels.
	headerLabels  map[string]bool
	exportedNames map[int]string // The exact names of the columns of an export, by index.
	timeLabel     string
	timeIndex     int
}

func newSample(rows []row, timeIndex int) (sample, error) {
	header, data, err := splitHeader(rows, timeIndex)
	if err != nil {
		return sample{}, err
	}
	result := sample{
		preamble: rows[:len(rows)-len(data)], header: header, data: data[:1:1], timeIndex: timeIndex,
		preambleTexts: map[string]bool{}, headerLabels: map[string]bool{}, timeLabel: trimLabel(header.cell(timeIndex)),
	}
	for _, row := range result.preamble {
		result.preambleTexts[joinLabels(row)] = true
	}
	for _, cell := range header.cells {
		if label := trimLabel(cell); label != "" && !isValue(label) {
			result.headerLabels[label] = true
		}
	}
	for _, row := range data[1:] {
		if !result.repeatsPreamble(row) && !result.isComment(row) {
			result.data = append(result.data, row)
		}
	}
	return result, nil
}

// trimLabel returns a cell of a header in lower case. Concatenation leaves a byte order
// mark before the first cell, whose quotes are then part of its text.
func trimLabel(cell string) string { return strings.ToLower(strings.Trim(cell, "\ufeff\" \t")) }

func joinLabels(row row) string {
	labels := make([]string, len(row.cells))
	for index, cell := range row.cells {
		labels[index] = trimLabel(cell)
	}
	return strings.TrimRight(strings.Join(labels, "\n"), "\n")
}

// repeatsPreamble reports whether row equals the header or one of the rows around it.
func (s sample) repeatsPreamble(row row) bool { return s.preambleTexts[joinLabels(row)] }

// isComment reports whether row starts with "#", which the data rows do not, and has no time.
func (s sample) isComment(row row) bool {
	return strings.HasPrefix(row.cell(0), "#") && !strings.HasPrefix(s.data[0].cell(0), "#") &&
		!isTimeLike(row.cell(s.timeIndex)) && !spreadsheetErrorPattern.MatchString(row.cell(0))
}

// resemblesHeader reports whether row has the name of the time column, or at least half of the names of the header.
func (s sample) resemblesHeader(row row) bool {
	matchCount := 0
	for _, cell := range row.cells {
		if label := trimLabel(cell); s.headerLabels[label] {
			if label == s.timeLabel {
				return true
			}
			matchCount++
		}
	}
	return matchCount > 0 && 2*matchCount >= len(s.headerLabels)
}

// listColumns returns the columns of the header, except those with one of excludedNames.
func (s sample) listColumns(excludedNames []string) (columns []Column) {
	for index := range s.header.cells {
		if name := cmp.Or(s.exportedNames[index], cleanName(s.header.cell(index))); !slices.Contains(excludedNames, name) {
			columns = append(columns, Column{Name: name, index: index})
		}
	}
	return columns
}

// findColumn returns the column called name, which is the value of flag.
func (s sample) findColumn(flag, name string) (Column, error) {
	for _, column := range s.listColumns(nil) {
		if column.Name == name {
			return column, nil
		}
	}
	return Column{}, fmt.Errorf("%s %q: the header on line %d has no such column", flag, name, s.header.line)
}

// findFirstRow returns the first data row that has a cell in the column at index, or else the first data row.
func (s sample) findFirstRow(index int) row {
	offset := slices.IndexFunc(s.data, func(row row) bool { return !isMissing(row.cell(index)) })
	return s.data[max(offset, 0)]
}

func (s sample) findFirstCell(index int) string { return s.findFirstRow(index).cell(index) }

// splitHeader returns the row of column names and the data rows. Titles may
// precede the header, and rows of units or types may follow it.
func splitHeader(rows []row, timeIndex int) (header row, data []row, err error) {
	// A row such as "Rate,30" has a number in a column, but precedes the header.
	lastName := -1
	for index, row := range rows[:len(rows)-1] {
		if lastName >= 0 && !isTimeLike(row.cell(timeIndex)) && joinLabels(row) == joinLabels(rows[lastName]) {
			break // The header of a concatenated file.
		}
		if timeNamePattern.MatchString(row.cell(timeIndex)) && (lastName < 0 || !isTimeLike(rows[lastName+1].cell(timeIndex))) {
			lastName = index
		}
	}
	firstData := lastName + 1 + slices.IndexFunc(rows[lastName+1:], func(row row) bool { return isTimeLike(row.cell(timeIndex)) })
	if firstData <= max(lastName, 0) {
		return header, nil, fmt.Errorf("line %d: expected a header row with column names, followed by times in column %d",
			rows[0].line, timeIndex+1)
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
		if score > bestScore && !row.isPlainComment() {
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
