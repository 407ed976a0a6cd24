package tableimport

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
)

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
// sets the marks for which checkDecimalMark checks every cell of a column. A point in another column can be that of
// a version, so it shows that a comma groups thousands only if commas also separate the cells, and its numbers vary.
func (l *layout) detectDecimalMark(separator rune) error {
	hasPointInTime, showsMark := false, make([]bool, len(l.values))
	for _, row := range l.sample.data {
		hasPointInTime = hasPointInTime || pointFractionPattern.MatchString(l.times[0].joinDateCells(row))
		for offset, column := range l.values {
			if !showsMark[offset] && !column.isNumeric {
				mark := findShownMark(row.cell(column.index))
				l.decimalMark, showsMark[offset] = cmp.Or(l.decimalMark, mark), mark != "" && mark == cmp.Or(l.decimalMark, mark)
			}
		}
	}
	if l.decimalMark == "," || separator == ',' && slices.ContainsFunc(l.values, l.hasVaryingPointNumbers) {
		return nil
	}
	ambiguousMarks := ","
	if l.decimalMark == "" && separator == ';' && !hasPointInTime { // The separator of the locales in which a point groups thousands.
		ambiguousMarks = ",."
	}
	l.decimalMark = "."
	for offset := range l.values {
		if !showsMark[offset] {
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

func (l *layout) hasVaryingPointNumbers(column Column) bool {
	first := ""
	return slices.ContainsFunc(l.sample.data, func(row row) bool {
		cell := row.cell(column.index)
		if column.isNumeric || findShownMark(cell) != "." {
			return false
		}
		first = cmp.Or(first, cell)
		return cell != first
	})
}

// checkDecimalMark returns an error if the value of cell depends on a decimal mark that the sample does not show.
func (c *Column) checkDecimalMark(cell string) error {
	if !strings.ContainsAny(cell, c.ambiguousMarks) {
		return nil
	}
	pointValue, withPoint := parseValue(cell, ".")
	switch commaValue, withComma := parseValue(cell, ","); {
	case withComma && !withPoint:
		return fmt.Errorf("%q has a decimal comma, unlike the first numbers of the file; pass --decimal-mark with ',' or '.'", cell)
	case withComma && (commaValue < pointValue || commaValue > pointValue):
		return fmt.Errorf("%q can mean %v or %v; pass --decimal-mark with ',' or '.'", cell, commaValue, pointValue)
	default:
		return nil
	}
}
