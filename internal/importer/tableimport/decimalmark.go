package tableimport

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// maxVersionCount is the most distinct numbers with a point that a column of versions is assumed to have.
const maxVersionCount = 8

// pointFractionPattern matches a time whose fraction follows a point.
var pointFractionPattern = regexp.MustCompile(`:\d\d\.\d|^\d{4,}\.\d+$`)

// findShownMark returns the only decimal mark with which cell parses, or "".
func findShownMark(cell string) string {
	_, withPoint := parseValue(cell, ".")
	switch _, withComma := parseValue(cell, ","); {
	case withPoint == withComma:
		return ""
	case withPoint:
		return "."
	default:
		return ","
	}
}

// detectDecimalMark selects the mark of the first cell that parses with only one of them, or else the point. It also
// sets the marks for which checkDecimalMark checks every cell of a column that does not itself show the selected one.
func (l *layout) detectDecimalMark(separator rune) error {
	hasPointInTime, markedCells := false, make([][]string, len(l.values))
	for _, row := range l.sample.data {
		hasPointInTime = hasPointInTime || pointFractionPattern.MatchString(l.times[0].joinDateCells(row))
		for offset, column := range l.values {
			if cell := row.cell(column.index); !column.isNumeric && strings.ContainsAny(cell, ",.") {
				mark := findShownMark(cell)
				if l.decimalMark = cmp.Or(l.decimalMark, mark); mark != "" && mark == l.decimalMark {
					markedCells[offset] = append(markedCells[offset], cell)
				}
			}
		}
	}
	l.decimalMark = cmp.Or(l.decimalMark, ".")
	// The marks of another column can be those of a few versions, or of lists such as "1,2".
	hasMeasurements, hasDistinctNumbers := false, false
	for _, cells := range markedCells {
		distinctCount := len(slices.Compact(slices.Sorted(slices.Values(cells))))
		hasMeasurements = hasMeasurements || distinctCount > maxVersionCount
		hasDistinctNumbers = hasDistinctNumbers || distinctCount > 0 && distinctCount == len(cells)
	}
	// The semicolon is the separator of the locales in which a point groups thousands.
	isLocalMark := l.decimalMark == "." && separator == ',' || l.decimalMark == "," && separator == ';'
	var ambiguousMarks string
	switch {
	case isLocalMark && hasMeasurements:
	case l.decimalMark == ",":
		ambiguousMarks = "."
	case separator == ';' && !hasPointInTime && !hasMeasurements && !hasDistinctNumbers:
		ambiguousMarks = ",."
	default:
		ambiguousMarks = ","
	}
	for offset := range l.values {
		if len(markedCells[offset]) == 0 && !l.values[offset].isNumeric {
			l.values[offset].ambiguousMarks = ambiguousMarks
		}
	}
	for _, row := range l.sample.data {
		for _, column := range l.values {
			if err := column.checkDecimalMark(row.cell(column.index)); err != nil {
				return fmt.Errorf("line %d, column %q: %w", row.line, column.Name, err)
			}
		}
	}
	return nil
}

// checkDecimalMark returns an error if the value of cell depends on a decimal mark that the sample does not show.
func (c *Column) checkDecimalMark(cell string) error {
	if !strings.ContainsAny(cell, c.ambiguousMarks) {
		return nil
	}
	pointValue, withPoint := parseValue(cell, ".")
	switch commaValue, withComma := parseValue(cell, ","); {
	case withComma && !withPoint:
		return fmt.Errorf("%q has a decimal comma, unlike the first rows of its column; pass --decimal-mark with ',' or '.'", cell)
	case withComma && (commaValue < pointValue || commaValue > pointValue):
		return fmt.Errorf("%q can mean %v or %v; pass --decimal-mark with ',' or '.'", cell, commaValue, pointValue)
	default:
		return nil
	}
}
