package tableimport

import (
	"fmt"
	"regexp"
	"strings"
)

// pointFractionPattern matches a time whose fraction follows a point.
var pointFractionPattern = regexp.MustCompile(`:\d\d\.\d|^\d{4,}\.\d+$`)

// detectDecimalMark selects the mark of the first cell that parses with only one of them. Without such a cell, it
// selects the point, and sets the marks for which checkDecimalMark then checks every cell of the file.
func (l *layout) detectDecimalMark(separator rune) error {
	l.decimalMark = "."
	hasPointInTime := false
	for _, row := range l.sample.data {
		hasPointInTime = hasPointInTime || pointFractionPattern.MatchString(l.times[0].joinDateCells(row))
		for _, column := range l.values {
			_, withPoint := parseValue(row.cell(column.index), ".")
			_, withComma := parseValue(row.cell(column.index), ",")
			if withPoint != withComma && !column.isNumeric {
				if withComma {
					l.decimalMark = ","
				}
				return nil
			}
		}
	}
	l.ambiguousMarks = ","
	if separator == ';' && !hasPointInTime { // The separator of the locales in which a point groups thousands.
		l.ambiguousMarks = ",."
	}
	for _, row := range l.sample.data {
		for _, column := range l.values {
			if err := l.checkDecimalMark(row.cell(column.index)); err != nil {
				return fmt.Errorf("line %d, column %q: %w", row.line, column.Name, err)
			}
		}
	}
	return nil
}

// checkDecimalMark returns an error if the value of cell depends on a decimal mark that the sample does not show.
func (l *layout) checkDecimalMark(cell string) error {
	if !strings.ContainsAny(cell, l.ambiguousMarks) {
		return nil
	}
	pointValue, withPoint := parseValue(cell, ".")
	switch commaValue, withComma := parseValue(cell, ","); {
	case withComma && !withPoint:
		return fmt.Errorf("%q has a decimal comma, which the first rows lack; pass --decimal-mark with ',' or '.'", cell)
	case withComma && (commaValue < pointValue || commaValue > pointValue):
		return fmt.Errorf("%q can mean %v or %v; pass --decimal-mark with ',' or '.'", cell, commaValue, pointValue)
	default:
		return nil
	}
}
