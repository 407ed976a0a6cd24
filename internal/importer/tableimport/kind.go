package tableimport

import (
	"regexp"
	"slices"
	"strings"

	"github.com/phasordb/phasordb/internal/importer"
)

// These match a word in the last element of a name, because an export has whole stream names.
var (
	digitalNamePattern = regexp.MustCompile(`(?i)(?:^|\PL)(?:dig|digital)(?:[^\pL/][^/]*)?$`)
	statusNamePattern  = regexp.MustCompile(`(?i)(?:^|\PL)(?:stat|status)(?:[^\pL/][^/]*)?$`)
)

// detectKind returns the tag kind of the stream of column, which keeps queries from interpolating between bit fields.
func detectKind(column Column, rows ...row) string {
	firstIndex := slices.IndexFunc(rows, func(next row) bool { return !isMissing(next.cell(column.index)) })
	if firstIndex < 0 {
		return ""
	}
	firstCell := rows[firstIndex].cell(column.index)
	isMeasurement := func(next row) bool { return strings.ContainsAny(trimZeroFraction(next.cell(column.index)), ".,") }
	switch {
	case isBoolean(firstCell):
		return importer.KindBoolean
	case slices.ContainsFunc(rows, isMeasurement):
		return ""
	case statusNamePattern.MatchString(column.Name):
		return importer.KindStatus
	case column.radix == 16 || hasHexadecimalPrefix(firstCell) || digitalNamePattern.MatchString(column.Name):
		return importer.KindDigital
	default:
		return ""
	}
}
