// Package csvimport reads CSV files with one time column and one column for
// each stream, as people and exporters save them. Where a file is ambiguous, it
// returns an error that names the line, the value and the option that resolves it.
package csvimport

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/textformat"
	"github.com/phasordb/phasordb/series"
)

// batchCellCount is the approximate size of the result of Reader.Read.
const batchCellCount = 1 << 18

// Options overrides detection. The zero value detects everything.
type Options struct {
	Separator   rune
	DecimalMark string // "." or ",".
	Encoding    string // For a file without a byte order mark. The default is UTF-8.
	TimeColumn  string // A name, or a number that starts at 1.
	// TimeUnit and TimeOrigin (Unix nanoseconds) apply to numeric times.
	TimeUnit   time.Duration
	TimeOrigin *int64
	// DateOrder and Location apply to dates.
	DateOrder textformat.DateOrder
	Location  *time.Location
	Exclude   []string // Names of columns to ignore.
	// SkipInvalid counts malformed cells and rows instead of failing.
	SkipInvalid bool
}

// Counts describes the rows that a Reader has returned.
type Counts struct {
	Rows   int64
	Points int64
	// RepeatedTimes counts the rows that have the time of the preceding row.
	RepeatedTimes int64
	// Invalid counts the cells and rows skipped by Options.SkipInvalid.
	Invalid int64
	// First and Last are the lowest and the highest time.
	First, Last int64
}

// Reader reads the points of a CSV file in bounded memory.
type Reader struct {
	rows        *rowReader
	layout      layout
	skipInvalid bool
	counts      Counts
	batch       []series.Points

	previousTime  int64
	previousTexts []string
}

// NewReader detects the layout of input.
func NewReader(input io.Reader, options Options) (*Reader, error) {
	rows, sample, err := openRows(input, options)
	if err != nil {
		return nil, err
	}
	layout, err := detectLayout(sample, options)
	if err != nil {
		return nil, err
	}
	return &Reader{
		rows: rows, layout: layout, skipInvalid: options.SkipInvalid, batch: make([]series.Points, len(layout.values)),
		counts:        Counts{First: series.EndOfTime, Last: series.MinTime},
		previousTexts: make([]string, len(layout.texts)),
	}, nil
}

// Columns returns the columns of values.
func (r *Reader) Columns() []Column { return r.layout.values }

// TextColumns returns the columns that are ignored because they contain text.
func (r *Reader) TextColumns() []Column { return r.layout.texts }

// Counts returns the totals so far.
func (r *Reader) Counts() Counts { return r.counts }

// Read returns the next points of each element of Columns, in file order, or
// io.EOF. They are valid until the next call. A blank cell yields no point.
func (r *Reader) Read() ([]series.Points, error) {
	batch, rowCount := r.batch, 0
	for index := range batch {
		batch[index] = batch[index].Slice(0, 0)
	}
	for rowCount*len(batch) < batchCellCount {
		next, err := r.rows.read()
		if errors.Is(err, io.EOF) && rowCount > 0 {
			break
		} else if err != nil {
			return nil, err
		}
		if next.line < r.layout.firstDataLine {
			continue
		}
		if err := r.appendRow(batch, next); err != nil {
			return nil, fmt.Errorf("line %d%w", next.line, err)
		}
		rowCount++
	}
	return batch, nil
}

// appendRow returns errors that continue the text "line N".
func (r *Reader) appendRow(batch []series.Points, row row) error {
	if len(row.cells) > r.layout.width && slices.ContainsFunc(row.cells[r.layout.width:], isNonBlank) {
		return r.rejectOrSkip(fmt.Errorf(": the row has %d cells, the header has %d", len(row.cells), r.layout.width))
	}
	timestamp, err := r.layout.times.parse(row)
	if err != nil {
		return r.rejectOrSkip(fmt.Errorf(": %w", err))
	}
	isRepeated := r.counts.Rows > 0 && timestamp == r.previousTime
	if isRepeated {
		r.counts.RepeatedTimes++
	}
	for index, column := range r.layout.texts {
		cell := row.cell(column.index)
		if isRepeated && cell != r.previousTexts[index] {
			return fmt.Errorf(": the row has the time of the preceding row, but %q instead of %q in column %q, so it would overwrite "+
				"that row; use one file for each value of the column, or pass --exclude %[3]q", cell, r.previousTexts[index], column.Name)
		}
		r.previousTexts[index] = cell
	}
	r.previousTime = timestamp
	r.counts.Rows++
	r.counts.First, r.counts.Last = min(r.counts.First, timestamp), max(r.counts.Last, timestamp)
	for index, column := range r.layout.values {
		cell := row.cell(column.index)
		if cell == "" {
			continue
		}
		if value, ok := parseValue(cell, r.layout.decimalMark); ok {
			batch[index].Times = append(batch[index].Times, timestamp)
			batch[index].Values = append(batch[index].Values, value)
			r.counts.Points++
		} else if !isMissing(cell) {
			err := fmt.Errorf(", column %q: %.64q is not a number with the decimal mark %q", column.Name, cell, r.layout.decimalMark)
			if err := r.rejectOrSkip(err); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *Reader) rejectOrSkip(err error) error {
	if r.skipInvalid {
		r.counts.Invalid++
		return nil
	}
	return fmt.Errorf("%w (--skip-invalid ignores such input)", err)
}
