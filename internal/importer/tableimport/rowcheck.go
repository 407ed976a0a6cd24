package tableimport

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
)

// This file finds the rows of a CSV file that are truncated, or that a quote has merged.

// checkQuotedLines returns an error if several lines of text, which is that of merged, are data rows by themselves.
// Two ditto marks have the syntax of one quoted cell.
func (c *chunk) checkQuotedLines(merged row, text []byte, dialect dialect) error {
	if index := bytes.IndexByte(text, '\n'); index < 0 || index == len(text)-1 {
		return nil
	}
	parser, rowCount := c.parsers[0], 0
	for line := range bytes.Lines(text) {
		next, err := newRowReader(line, dialect).read()
		if err != nil || len(next.cells) < 2 {
			continue
		}
		hasRowForm := parser.unit == 0 || len(next.cells) >= len(merged.cells) || isAbsoluteNumber(next.cell(parser.index))
		if _, err := parser.parse(next); err == nil && hasRowForm {
			rowCount++
		}
		if rowCount > 1 {
			return fmt.Errorf("line %d: a quote starts a cell that contains the following rows; remove it, or write it as %s",
				merged.line, strings.Repeat(dialect.quote, 4))
		}
	}
	return nil
}

// measureCellWidths returns the length of the longest cell of each column after which few rows of the sample end.
func (s sample) measureCellWidths() []int {
	counts := make([]int, len(s.data))
	for index, row := range s.data {
		counts[index] = min(len(row.cells), len(s.header.cells))
	}
	slices.Sort(counts)
	usualCount := counts[min(max(1, len(counts)/10), len(counts)-1)]
	widths := make([]int, usualCount-1)
	for _, row := range s.data {
		for index := range widths {
			widths[index] = max(widths[index], len(row.cell(index)))
		}
	}
	return widths
}

// mayBeTruncated reports whether row ends unusually early, in a cell that is shorter than others of its column.
func (l *layout) mayBeTruncated(row row) bool {
	index := len(row.cells) - 1
	if index >= len(l.cellWidths) || slices.ContainsFunc(l.texts, func(column Column) bool { return column.index == index }) {
		return false
	}
	return !isMissing(row.cell(index)) && len(row.cell(index)) < l.cellWidths[index]
}

// appendUnterminatedRow handles a last row without a line end. That is valid, but it is also what an
// interrupted copy leaves, so the row is compared with those of the sample.
func (c *chunk) appendUnterminatedRow(last row) error {
	sample := c.layout.sample
	if sample.isComment(last) {
		return c.appendRow(last)
	}
	others := slices.DeleteFunc(slices.Clone(sample.data), func(other row) bool { return other.line == last.line })
	hasAsFewCells := func(other row) bool { return len(other.cells) <= len(last.cells) }
	if !hasAsFewCells(sample.header) && !slices.ContainsFunc(others, hasAsFewCells) {
		return c.rejectOrSkip(fmt.Errorf("line %d: the file is truncated: its last row has %d of %d cells and no line end",
			last.line, len(last.cells), len(sample.header.cells)))
	}
	index := len(last.cells) - 1
	isAsShort := func(other row) bool {
		return !isMissing(other.cell(index)) && len(other.cell(index)) <= len(last.cell(index))
	}
	if len(others) > 0 && !slices.ContainsFunc(others, isAsShort) {
		c.warnings = append(c.warnings, fmt.Sprintf("line %d has no line end, and its last cell %.64q is shorter than "+
			"those above it; the file may be truncated", last.line, last.cell(index)))
	}
	return c.appendRow(last)
}
