package tableimport

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/phasordb/phasordb/internal/formats/csvw"
	"github.com/phasordb/phasordb/internal/formats/textformat"
	"github.com/phasordb/phasordb/internal/importer"
	"github.com/phasordb/phasordb/series"
)

// This file recognizes PhasorDB's exports, whose column names are arbitrary and so imply nothing about the layout.
// A CSV file without its metadata can only resemble one, so it is refused where the two readings differ.

var exportedTimePattern = regexp.MustCompile(`^(?:\d{4}-\d\d-\d\dT\d\d:\d\d:\d\d\.\d{9}Z|\d{19})$`)

// detectExport sets resemblesExport and isExport, and returns options with what those imply.
func (l *layout) detectExport(rows []row, survey survey, options Options) Options {
	header := rows[0]
	hasTitles := options.IsExport &&
		slices.EqualFunc(header.cells, options.Metadata, func(cell string, column csvw.Column) bool { return cell == column.Title })
	isForeign := func(next row) bool { return !slices.Equal(next.cells, header.cells) && !isExportedRow(next, hasTitles) }
	l.resemblesExport = survey.fields == nil && survey.separator == ',' && header.line == 1 && header.cells[0] == "time" &&
		!slices.ContainsFunc(rows[1:], isForeign)
	hasOtherLayout := len(options.KeyColumns) > 0 || options.Subsecond != nil || options.TimeColumn != ""
	l.isExport = hasTitles && (l.resemblesExport || survey.fields != nil)
	if hasOtherLayout || !l.isExport && !l.resemblesExport {
		return options
	}
	options.TimeColumn, options.IsWide = "1", options.IsWide || l.isExport
	if l.isExport && !textformat.IsDate(rows[1].cell(0)) {
		options.TimeUnit = cmp.Or(options.TimeUnit, time.Nanosecond)
	}
	return options
}

// findOrigin returns how far a file without metadata looks like the export of streams with the names of its columns.
func (l *layout) findOrigin() importer.Origin {
	hasStreamName := func(column Column) bool {
		return strings.Contains(strings.TrimSuffix(column.Name, "["+column.Unit+"]"), "/") || strings.Contains(column.Name, series.KeySeparator)
	}
	switch {
	case !l.resemblesExport || l.isExport || len(l.keys) > 0:
		return importer.OtherOrigin
	case textformat.IsDate(l.sample.data[0].cell(0)) && hasStreamName(l.values[0]) && hasStreamName(l.values[len(l.values)-1]):
		return importer.ProbableExport
	default: // Many programs write Unix nanoseconds, or plain names.
		return importer.PossibleExport
	}
}

// isExportedRow reports whether each cell has the text that an export gives its number.
func isExportedRow(row row, allowsAnyInteger bool) bool {
	_, isInteger := textformat.ParseInt(row.cells[0])
	return (isInteger && allowsAnyInteger || exportedTimePattern.MatchString(row.cells[0])) &&
		!slices.ContainsFunc(row.cells[1:], func(cell string) bool {
			value, _ := textformat.ParseFloat(cell)
			return cell != "" && cell != string(textformat.AppendFloat(nil, value))
		})
}

// applyMetadata assigns columns to the cells of the header.
func (l *layout) applyMetadata(columns []csvw.Column, survey survey) {
	columnsByTitle := map[string]csvw.Column{}
	for _, column := range columns {
		columnsByTitle[strings.TrimSpace(column.Title)] = column
	}
	l.metadata, l.sample.exportedNames = map[int]csvw.Column{}, map[int]string{}
	for index, title := range l.sample.header.cells {
		switch {
		case !l.isExport:
			l.metadata[index] = columnsByTitle[strings.TrimSpace(title)]
		case survey.fields == nil:
			l.metadata[index], l.sample.exportedNames[index] = columns[index], textformat.UnescapeCell(title)
		default:
			l.metadata[index], l.sample.exportedNames[index] = columns[index], title
		}
	}
}

// checkPossibleExport returns an error if a detected key or part of the time can also be a stream of an export.
func (l *layout) checkPossibleExport(survey survey, options Options) error {
	parser, part := l.times[0], l.times[0].subsecond
	if !l.resemblesExport || len(options.KeyColumns) > 0 || options.Subsecond != nil || part == nil && len(l.keys) == 0 {
		return nil
	}
	parser.subsecond = nil
	if countConflicts(parser.parseRows(survey.readRows(l.sample.data[0].line)), nil).overlapCount > 0 { // The times of an export increase.
		return nil
	}
	if part != nil {
		return fmt.Errorf("column %q can be a part of the time or an exported stream; "+
			"if it divides the second, pass --subsecond %q, and otherwise --wide", part.Column, part.formatFlag())
	}
	if parser.unit != 0 && !strings.Contains(l.keys[0].Name, "/") { // Many programs write Unix nanoseconds and a column device_id.
		return nil
	}
	return fmt.Errorf("column %q can be a key or an exported stream; %s", l.keys[0].Name, adviseOnKey(nil, l.keys[0].Name))
}
