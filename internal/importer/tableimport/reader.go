// Package tableimport reads CSV, Parquet and Arrow tables as people and exporters save them: in the wide layout, with
// one column for each stream, or in the long layout, in which key columns name the device or signal of each row.
// Where a file is ambiguous, it returns an error that names the line, the value and the option that resolves it.
package tableimport

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"runtime"
	"time"

	"github.com/phasordb/phasordb/internal/formats/csvw"
	"github.com/phasordb/phasordb/internal/formats/textformat"
	"github.com/phasordb/phasordb/internal/importer"
)

// maxPendingChunks bounds the memory and the processors of a Reader.
const maxPendingChunks = 12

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
	// OriginHasZone is set if TimeOrigin is an instant, and not a date and time to which a time zone applies.
	OriginHasZone bool
	Subsecond     *Subsecond
	// DateOrder applies to dates, and Location to all times without a UTC offset.
	DateOrder textformat.DateOrder
	Location  *time.Location
	Exclude   []string // Names of columns to ignore.
	// KeyColumns names the columns that identify the device or signal of a row.
	KeyColumns  []string
	SimilarKeys SimilarKeys
	// IsWide turns off the detection of key columns and of a Subsecond.
	IsWide bool
	// Radixes maps the name of a column, or of a stream without its prefix, to 10 or 16. The name AllWords stands for
	// every other column of status or digital words.
	Radixes map[string]int
	// Metadata describes the columns with its titles. IsExport is set if an export wrote it.
	Metadata []csvw.Column
	IsExport bool
	// SkipInvalid counts malformed cells and rows instead of failing.
	SkipInvalid bool
	// AllowShortRows states that a row with fewer cells than the others is not truncated.
	AllowShortRows bool

	// File, if not nil, has the content of the input. It lets detection find keys that first differ late in the file.
	File *io.SectionReader
}

// Reader is the importer.Source of a table. It parses several chunks at once.
type Reader struct {
	// loadChunk sets the input of the next chunk, or returns io.EOF. appendRows parses that input.
	loadChunk, appendRows func(*chunk) error

	sourceError error
	layout      *layout
	options     Options
	lastRow     timedRow
	pending     []*chunk // In file order.
	spare       *chunk   // The last result of Read.

	unusedRadixes map[string]int // The elements of Options.Radixes that have named no stream.
	warnings      []string
	firstKeys     map[string]chunkKey // By chunkKey.folded.
	rowUnits      map[string]string   // By stream name.
}

// NewCSVReader detects the layout of input.
func NewCSVReader(input io.Reader, options Options) (*Reader, error) {
	source, survey, err := openRows(input, options)
	if err != nil {
		return nil, err
	}
	reader, err := newReader(survey, options)
	if err != nil {
		return nil, err
	}
	reader.loadChunk = func(next *chunk) (err error) {
		next.text, next.lineOffset, err = source.appendChunk(next.text[:0])
		return err
	}
	reader.appendRows = func(next *chunk) error { return next.appendTextRows(source.dialect) }
	return reader, nil
}

func newReader(survey survey, options Options) (*Reader, error) {
	layout, err := detectLayout(survey, options)
	if err != nil {
		return nil, err
	}
	return &Reader{
		layout: layout, options: options, unusedRadixes: maps.Clone(options.Radixes),
		firstKeys: map[string]chunkKey{}, rowUnits: map[string]string{},
	}, nil
}

// Read implements importer.Source. A blank cell yields no point.
func (r *Reader) Read() (importer.Batch, error) {
	for r.sourceError == nil && len(r.pending) < min(2*runtime.GOMAXPROCS(0), maxPendingChunks) {
		r.sourceError = r.startChunk()
	}
	if len(r.pending) == 0 {
		return importer.Batch{}, r.sourceError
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
		return importer.Batch{}, err
	}
	if err := cmp.Or(r.unifyKeys(next), r.checkUnits(next.runs)); err != nil {
		return importer.Batch{}, err
	}
	r.warnings = append(r.warnings, next.warnings...)
	for _, run := range next.batch.Runs {
		delete(r.unusedRadixes, run.Name)
	}
	for name := range r.unusedRadixes {
		if name != AllWords && r.isExhausted() && !r.layout.hasValueColumn(name) {
			return importer.Batch{}, fmt.Errorf("--radix %q matches no column and no signal", name)
		}
	}
	return next.batch, nil
}

// HasUnconfirmedLayout reports whether an error of Read can mean that earlier rows have wrong streams, times or values.
func (r *Reader) HasUnconfirmedLayout() bool {
	return r.layout.guard != nil || len(r.layout.keys) > 0 && len(r.options.Radixes) > 0
}

// isExhausted reports whether no chunk follows the current one.
func (r *Reader) isExhausted() bool { return len(r.pending) == 0 && errors.Is(r.sourceError, io.EOF) }

func (r *Reader) startChunk() error {
	next := r.spare
	if r.spare = nil; next == nil {
		next = &chunk{layout: r.layout, skipInvalid: r.options.SkipInvalid, similarKeys: r.options.SimilarKeys}
	}
	if err := r.loadChunk(next); err != nil {
		return err
	}
	next.done = make(chan struct{})
	r.pending = append(r.pending, next)
	go next.parse(r.appendRows)
	return nil
}
