// Package csvimport reads CSV files as people and exporters save them: in the wide layout, with one column
// for each stream, or in the long layout, in which key columns name the device or signal of each row. Where
// a file is ambiguous, it returns an error that names the line, the value and the option that resolves it.
package csvimport

import (
	"cmp"
	"fmt"
	"io"
	"runtime"
	"time"

	"github.com/phasordb/phasordb/internal/formats/textformat"
	"github.com/phasordb/phasordb/series"
)

const (
	// maxPendingChunks bounds the memory and the processors of a Reader.
	maxPendingChunks = 12
	// maxStreamCount bounds the streams of one file.
	maxStreamCount = 1_000_000
)

// Options overrides detection. The zero value detects everything.
type Options struct {
	Separator   rune
	DecimalMark string // "." or ",".
	Encoding    string // For a file without a byte order mark. The default is UTF-8.
	TimeColumn  string // A name, or a number that starts at 1.
	// TimeUnit and TimeOrigin (Unix nanoseconds) apply to numeric times. The default origin
	// is 1970-01-01, or 0001-01-01 for the unit Tick.
	TimeUnit   time.Duration
	TimeOrigin *int64
	Subsecond  *Subsecond
	// DateOrder and Location apply to dates.
	DateOrder textformat.DateOrder
	Location  *time.Location
	Exclude   []string // Names of columns to ignore.
	// KeyColumns names the columns that identify the device or signal of a row.
	KeyColumns []string
	// IsWide turns off the detection of key columns and of a Subsecond.
	IsWide bool
	// Radixes maps the name of a column, or of a stream without its prefix, to 10 or 16.
	Radixes map[string]int
	// SkipInvalid counts malformed cells and rows instead of failing.
	SkipInvalid bool

	// File, if not nil, has the content of the input. It lets detection find keys that first differ late in the file.
	File *io.SectionReader
	// SharedIndex, if not nil, records the points, to count those that several files have in common.
	SharedIndex *PointIndex
}

// Run is a sequence of points in file order. Its Name is that of their stream, without the prefix.
type Run struct {
	Column
	Points series.Points

	key string
}

// Reader reads the points of a CSV file. It parses several chunks at once, and retains only their compressed times.
type Reader struct {
	source      *chunkSource
	sourceError error
	layout      *layout
	options     Options
	lastRow     timedRow
	pending     []*chunk // In file order.
	spare       *chunk   // The last result of Read.

	counts   Counts
	points   PointIndex
	warnings []string
}

// NewReader detects the layout of input.
func NewReader(input io.Reader, options Options) (*Reader, error) {
	source, survey, err := openRows(input, options)
	if err != nil {
		return nil, err
	}
	layout, err := detectLayout(survey, options)
	if err != nil {
		return nil, err
	}
	return &Reader{source: source, layout: layout, options: options, counts: emptyCounts}, nil
}

// Read returns the points of the next rows, or io.EOF. They are valid until the
// next call. A blank cell yields no point, so a run can be empty.
func (r *Reader) Read() ([]Run, error) {
	for r.sourceError == nil && len(r.pending) < min(2*runtime.GOMAXPROCS(0), maxPendingChunks) {
		r.sourceError = r.startChunk()
	}
	if len(r.pending) == 0 {
		return nil, r.sourceError
	}
	next := r.pending[0]
	r.pending, r.spare = r.pending[1:], next
	<-next.done
	var boundaryError error
	if next.first.line > 0 {
		boundaryError = r.layout.guard.checkRow(r.lastRow, next.first)
		r.lastRow = next.last
	}
	if err := cmp.Or(boundaryError, next.err); err != nil {
		return nil, err
	}
	r.recordChunk(next)
	if len(r.points.logs) > maxStreamCount {
		return nil, fmt.Errorf("the file has more than %d streams; split it, or pass --key-column or --wide", maxStreamCount)
	}
	return next.runs, nil
}

func (r *Reader) recordChunk(parsed *chunk) {
	r.counts.add(parsed.counts)
	r.warnings = append(r.warnings, parsed.warnings...)
	r.points.addRuns(parsed.runs)
	if r.options.SharedIndex != nil {
		r.options.SharedIndex.addRuns(parsed.runs)
	}
}

func (r *Reader) startChunk() (err error) {
	next := r.spare
	if r.spare = nil; next == nil {
		next = &chunk{layout: r.layout, skipInvalid: r.options.SkipInvalid}
	}
	if next.text, next.lineOffset, err = r.source.appendChunk(next.text[:0]); err != nil {
		return err
	}
	next.done = make(chan struct{})
	r.pending = append(r.pending, next)
	go next.parse(r.source.separator)
	return nil
}
