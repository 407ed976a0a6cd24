package csvimport

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/formats/textformat"
	"github.com/phasordb/phasordb/series"
)

// Counts describes the rows that a Reader has returned.
type Counts struct {
	Rows int64
	// Values counts the cells that yielded a point, even if a later row replaced it.
	Values int64
	// Invalid counts the cells and rows skipped by Options.SkipInvalid.
	Invalid int64
	// First and Last are the lowest and the highest time.
	First, Last int64
}

var emptyCounts = Counts{First: series.EndOfTime, Last: series.MinTime}

func (c *Counts) add(other Counts) {
	c.Rows += other.Rows
	c.Values += other.Values
	c.Invalid += other.Invalid
	c.First, c.Last = min(c.First, other.First), max(c.Last, other.Last)
}

// Summary is the outcome of reading a file.
type Summary struct {
	Counts
	// Points counts the distinct pairs of stream and time, and Streams the streams that have any.
	Points  int64
	Streams int
	// Notes state how the file was interpreted, and Warnings what was not stored or may be wrong.
	Notes, Warnings []string
}

// Summarize describes the rows that the Reader has returned.
func (r *Reader) Summarize() Summary {
	replaced, rowCount := r.points.CountRepeats()
	summary := Summary{
		Counts: r.counts, Points: r.counts.Values - replaced.Count, Streams: len(r.points.logs),
		Notes: r.layout.listNotes(), Warnings: slices.Concat(r.layout.listWarnings(), r.warnings),
	}
	addWarning := func(format string, arguments ...any) {
		summary.Warnings = append(summary.Warnings, fmt.Sprintf(format, arguments...))
	}
	if replaced.Count > 0 {
		addWarning("at least %d rows repeat earlier times and replaced %d values, the earliest at %s",
			rowCount, replaced.Count, textformat.AppendTime(nil, replaced.Earliest))
	}
	if r.counts.Invalid > 0 {
		addWarning("%d malformed cells or rows were skipped", r.counts.Invalid)
	}
	if isFuture(time.Unix(0, r.counts.Last)) {
		addWarning("the time %s is in the future; numeric times may need --time-origin", textformat.AppendTime(nil, r.counts.Last))
	}
	for _, name := range slices.Sorted(maps.Keys(r.options.Radixes)) {
		if r.points.logs[name] == nil && !r.layout.hasValueColumn(name) {
			addWarning("--radix %q matches no column and no signal", name)
		}
	}
	return summary
}

func (l *layout) listNotes() (notes []string) {
	for _, column := range l.keys {
		notes = append(notes, fmt.Sprintf("column %q identifies the device or signal of each row, "+
			"and is part of the stream names", column.Name))
	}
	parser := l.times[0]
	if part := parser.subsecond; part != nil {
		notes = append(notes, fmt.Sprintf("column %q was added to the times, in units of 1/%d s",
			part.Column, part.Last-part.First+1))
	}
	if parser.isTicks {
		notes = append(notes, "the times were read as .NET ticks; for Unix nanoseconds, pass --time-unit ns")
	}
	return notes
}

func (l *layout) listWarnings() (warnings []string) {
	timeName := l.sample.header.cell(l.times[0].index)
	for offset, column := range slices.Concat(l.texts, l.values) {
		isClock := clockPattern.MatchString(l.sample.findFirstCell(column.index))
		if isClock || l.sample.containsTimes(column) {
			warnings = append(warnings, fmt.Sprintf("column %q also contains times, but the points have those of column %q; "+
				"--time-column selects another", column.Name, timeName))
		} else if offset < len(l.texts) {
			warnings = append(warnings, fmt.Sprintf("column %q contains text and was not imported; "+
				"--key-column makes it part of the stream names", column.Name))
		}
	}
	return warnings
}
