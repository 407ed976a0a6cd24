// Package csvimport reads CSV files with one time column and one column for
// each stream, as people and exporters save them. Where a file is ambiguous, it
// returns an error that names the line, the value and the option that resolves it.
package csvimport

import (
	"cmp"
	"fmt"
	"io"
	"runtime"
	"time"

	"github.com/phasordb/phasordb/internal/textformat"
	"github.com/phasordb/phasordb/series"
)

// maxPendingChunks bounds the memory and the processors of a Reader.
const maxPendingChunks = 12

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
	// Radixes maps the name of a column to 10 or 16.
	Radixes map[string]int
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

var emptyCounts = Counts{First: series.EndOfTime, Last: series.MinTime}

func (c *Counts) add(other Counts) {
	c.Rows, c.Points = c.Rows+other.Rows, c.Points+other.Points
	c.RepeatedTimes, c.Invalid = c.RepeatedTimes+other.RepeatedTimes, c.Invalid+other.Invalid
	c.First, c.Last = min(c.First, other.First), max(c.Last, other.Last)
}

// checkRepetition counts a row that has the time of the preceding one, and
// returns an error if they differ in one of textColumns.
func (c *Counts) checkRepetition(previous, next rowKey, textColumns []Column) error {
	if previous.line == 0 || next.line == 0 || previous.time != next.time {
		return nil
	}
	c.RepeatedTimes++
	for index, column := range textColumns {
		if next.texts[index] != previous.texts[index] {
			return fmt.Errorf("line %d: the row has the time of the preceding row, but %q instead of %q in column %q, so it would overwrite "+
				"that row; use one file for each value of the column, or pass --exclude %[4]q", next.line, next.texts[index], previous.texts[index], column.Name)
		}
	}
	return nil
}

// Reader reads the points of a CSV file in bounded memory. It parses several chunks at once.
type Reader struct {
	source      *chunkSource
	sourceError error
	layout      layout
	skipInvalid bool
	counts      Counts
	lastRow     rowKey
	pending     []*chunk // In file order.
	spare       *chunk   // The last result of Read.
}

// NewReader detects the layout of input.
func NewReader(input io.Reader, options Options) (*Reader, error) {
	source, sample, err := openRows(input, options)
	if err != nil {
		return nil, err
	}
	layout, err := detectLayout(sample, options)
	if err != nil {
		return nil, err
	}
	return &Reader{source: source, layout: layout, skipInvalid: options.SkipInvalid, counts: emptyCounts}, nil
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
	for r.sourceError == nil && len(r.pending) < min(2*runtime.GOMAXPROCS(0), maxPendingChunks) {
		r.sourceError = r.startChunk()
	}
	if len(r.pending) == 0 {
		return nil, r.sourceError
	}
	next := r.pending[0]
	r.pending, r.spare = r.pending[1:], next
	<-next.done
	if err := cmp.Or(r.counts.checkRepetition(r.lastRow, next.first, r.layout.texts), next.err); err != nil {
		return nil, err
	}
	if r.counts.add(next.counts); next.last.line > 0 {
		r.lastRow = next.last
	}
	return next.points, nil
}

func (r *Reader) startChunk() (err error) {
	next := r.spare
	if r.spare = nil; next == nil {
		next = &chunk{layout: &r.layout, skipInvalid: r.skipInvalid, points: make([]series.Points, len(r.layout.values))}
	}
	if next.text, next.lineOffset, err = r.source.appendChunk(next.text[:0]); err != nil {
		return err
	}
	next.done = make(chan struct{})
	r.pending = append(r.pending, next)
	go next.parse(r.source.separator)
	return nil
}
