package tableimport

import (
	"fmt"
	"slices"

	"github.com/phasordb/phasordb/internal/importer"
)

// ListMessages implements importer.Source.
func (r *Reader) ListMessages() importer.Messages {
	return importer.Messages{Notes: r.layout.listNotes(), Warnings: slices.Concat(r.layout.listWarnings(), r.warnings)}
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
		if isClock || l.sample.containsTimes(column) && !l.isExport {
			warnings = append(warnings, fmt.Sprintf("column %q also contains times, but the points have those of column %q; "+
				"--time-column selects another", column.Name, timeName))
		} else if offset < len(l.texts) {
			warnings = append(warnings, fmt.Sprintf("column %q contains text and was not imported; "+
				"--key-column makes it part of the stream names", column.Name))
		}
	}
	return warnings
}
