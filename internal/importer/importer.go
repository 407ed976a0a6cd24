// Package importer is the pipeline through which the points of every file format are stored. It counts the points
// that replace earlier ones, so that a summary reports those that exist.
package importer

import (
	"fmt"
	"time"

	"github.com/phasordb/phasordb/internal/formats/textformat"
	"github.com/phasordb/phasordb/series"
)

// maxStreamCount bounds the streams of one file.
const maxStreamCount = 1_000_000

// Source reads one file.
type Source interface {
	// Read returns the next rows, which are valid until the next call, or io.EOF.
	Read() (Batch, error)
	// ListMessages describes the rows that Read has returned.
	ListMessages() Messages
}

// Batch holds the points of consecutive rows. A row is also a sample of a record, or a frame of a capture.
type Batch struct {
	// Runs has at most one element for each stream. A run can be empty.
	Runs []Run
	// RunID is nonzero if the rows are frames as a device sent them, which replace no stored point. All Runs then have the same times.
	RunID    series.RunID
	RowCount int64
	// InvalidCount counts the malformed cells and rows that were skipped.
	InvalidCount int64
}

// The values of Run.Kind.
const (
	KindBoolean = "boolean"
	KindDigital = "digital"
	KindStatus  = "status"
)

// Origin says whether a CSV file can be an export of PhasorDB that has lost its metadata file.
type Origin int

// The origins. A ProbableExport has the default times of an export, and whole stream names.
const (
	OtherOrigin Origin = iota
	PossibleExport
	ProbableExport
)

// Run is a sequence of points of one stream, in file order.
type Run struct {
	// Name is that of the stream, without the prefix.
	Name string
	// Unit, Kind and Tags give the tags of a new stream.
	Unit, Kind string
	Tags       map[string]string
	// IsPrimary is set if the file states that the values are those of the primary side of a transformer.
	IsPrimary bool
	// HasCalibration is set if the file states that no scale or offset applies other than those in Tags.
	HasCalibration bool
	// HasUnknownOrigin is set if the file does not show whether the values are those of a device, or were converted from them.
	HasUnknownOrigin bool
	Origin           Origin
	// Skew is the delay of a COMTRADE channel, which the times include.
	Skew time.Duration
	// TimeResolution, if not 0, is the unit to which an export rounded the times.
	TimeResolution time.Duration
	// Key is equal for the streams whose points come from the same rows.
	Key    string
	Points series.Points
}

// Messages is what the user is told about a file.
type Messages struct {
	// Notes state how the file was interpreted, and Warnings what was not stored or may be wrong.
	Notes, Warnings []string
}

// AddNote formats its arguments as fmt.Sprintf does.
func (m *Messages) AddNote(format string, arguments ...any) {
	m.Notes = append(m.Notes, fmt.Sprintf(format, arguments...))
}

// AddWarning formats its arguments as fmt.Sprintf does.
func (m *Messages) AddWarning(format string, arguments ...any) {
	m.Warnings = append(m.Warnings, fmt.Sprintf(format, arguments...))
}

// Summary is the outcome of an import.
type Summary struct {
	Messages
	Rows int64
	// Values counts the points that were read, even if a later row replaced them.
	Values int64
	// Invalid counts the malformed cells and rows that were skipped.
	Invalid int64
	// Points counts the distinct pairs of stream and time, and Streams the streams that have any.
	Points  int64
	Streams int
	// First and Last are the lowest and the highest time of a point.
	First, Last int64
}

// Import reads a Source, and retains only the compressed times of its points.
type Import struct {
	source         Source
	counts         Summary
	points         PointIndex
	sharedIndex    *PointIndex
	streamWarnings []string // Set by Store.
	// runID is that of the last batch.
	runID series.RunID
}

// New returns the import of source. If sharedIndex is not nil, it also records the points, to count those that
// several files have in common.
func New(source Source, sharedIndex *PointIndex) *Import {
	return &Import{source: source, sharedIndex: sharedIndex}
}

// Read records and returns the next runs of the source, or returns io.EOF.
func (i *Import) Read() ([]Run, error) {
	batch, err := i.source.Read()
	if err != nil {
		return nil, err
	}
	i.runID = batch.RunID
	i.counts.Rows += batch.RowCount
	i.counts.Invalid += batch.InvalidCount
	for _, run := range batch.Runs {
		i.counts.Values += int64(len(run.Points.Times))
	}
	i.points.addRuns(batch.Runs)
	if i.sharedIndex != nil {
		i.sharedIndex.addRuns(batch.Runs)
	}
	if len(i.points.logs) > maxStreamCount {
		return nil, fmt.Errorf("the file has more than %d streams; split it, or pass --key-column or --wide", maxStreamCount)
	}
	return batch.Runs, nil
}

// Summarize describes the rows that were read.
func (i *Import) Summarize() Summary {
	replaced, rowCount := i.points.CountRepeats()
	summary := i.counts
	summary.Messages = i.source.ListMessages()
	summary.Warnings = append(summary.Warnings, i.streamWarnings...)
	summary.Points, summary.Streams = summary.Values-replaced.Count, len(i.points.logs)
	summary.First, summary.Last = i.points.findTimeRange()
	if replaced.Count > 0 && !i.runID.IsZero() {
		summary.AddWarning("%d frames repeat earlier times, the earliest at %s; where they differ, all versions are kept, and queries return the first",
			rowCount, textformat.AppendTime(nil, replaced.Earliest))
	} else if replaced.Count > 0 {
		summary.AddWarning("at least %d rows repeat earlier times and replaced %d values, the earliest at %s",
			rowCount, replaced.Count, textformat.AppendTime(nil, replaced.Earliest))
	}
	if summary.Invalid > 0 {
		summary.AddWarning("%d malformed cells or rows were skipped", summary.Invalid)
	}
	if IsFuture(time.Unix(0, summary.Last)) {
		summary.AddWarning("the time %s is in the future; numeric times may need --time-origin",
			textformat.AppendTime(nil, summary.Last))
	}
	return summary
}

// IsFuture allows for a clock that is set to any time zone.
func IsFuture(instant time.Time) bool { return time.Until(instant) > 24*time.Hour }

// RejectOrSkip counts a malformed cell or row if skipInvalid is set, and otherwise returns its error.
func (b *Batch) RejectOrSkip(err error, skipInvalid bool) error {
	if skipInvalid {
		b.InvalidCount++
		return nil
	}
	return fmt.Errorf("%w (--skip-invalid ignores such input)", err)
}
