// Package quantity computes phasor quantities from stored streams when they are
// queried. docs/quantities.md defines them, and journal/decisions/phasor-quantities.md has the design.
package quantity

import (
	"cmp"
	"context"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/storage/angle"
	"github.com/phasordb/phasordb/internal/storage/rollup"
	"github.com/phasordb/phasordb/internal/storage/summary"
	"github.com/phasordb/phasordb/series"
)

// Source reads stored streams. source.Reader implements it. The means of its windows may be arithmetic.
type Source interface {
	GetScheduler() task.Scheduler
	ResolveName(name string) series.Stream
	MayHaveOwnStatusStreams() bool
	Describe(context.Context, []series.StreamID) ([]*series.Stream, error)
	FindStreamsWithOwnIDs(ctx context.Context, filter series.StreamFilter, limit int) ([]series.Stream, error)
	Join(ctx context.Context, ids []series.StreamID, interval series.Interval, tolerance time.Duration) iter.Seq2[series.Rows, error]
	Windows(ctx context.Context, id series.StreamID, interval series.Interval, width time.Duration) ([]series.Window, error)
	WindowsMany(ctx context.Context, ids []series.StreamID, interval series.Interval, width time.Duration) ([][]series.Window, error)
	EstimateWindows(ctx context.Context, ids []series.StreamID, interval series.Interval, width time.Duration, minimum, maximum float64) ([][]series.Window, error)
	DigestTimes(ctx context.Context, ids []series.StreamID, interval series.Interval, width time.Duration) ([][]summary.WindowDigest, error)
	DescribeStatistics(context.Context, []series.StreamID) ([]rollup.Extent, error)
	ScanRollups(context.Context, series.StreamID, series.Interval) iter.Seq2[series.Part[[]rollup.Rollup], error]
	FindExpiredEnd(_ context.Context, _ series.StreamID, start int64) (int64, error)
	FindNearestTimes(context.Context, []series.StreamID, int64, series.Direction) ([]*series.Point, error)
	Ends(context.Context, []series.StreamID) ([]int64, error)
	Extent(context.Context, []series.StreamID) (_ series.Interval, hasPoints bool, _ error)
	// ScanExcursions compares the stored values.
	ScanExcursions(context.Context, []series.StreamID, series.Interval, series.Threshold) iter.Seq2[series.Part[[]series.Excursion], error]
	SupportsThresholds() bool
	ScanExcursionsBeyond(_ context.Context, _ []series.StreamID, _ series.Interval, _ series.Threshold, values []float64) iter.Seq2[series.Part[[]series.Excursion], error]
}

// Quantity is a real-valued function of stored streams. It has a point at each time at which all of them have one.
// The result of Parse has state, so it can be scanned only once.
type Quantity struct {
	// Stream has the name and the tags of the result, and the ID of the first input.
	Stream series.Stream
	inputs []*input
	result term
	// choices are the phasors that are stored in both forms. Either form suffices for a point.
	choices []formChoice
	// unwrappers has the state of each call of unwrap().
	unwrappers []*unwrapper
	// unpairedCount is the number of rows of the last complete scan that had only some of the inputs.
	unpairedCount uint64
	// unfilteredCount is the number of rows that the last complete scan with MethodLowPass omitted.
	unfilteredCount uint64
}

// input is a stored stream that a quantity reads.
type input struct {
	stream series.Stream
	// fullTurn is the period at which the values wrap, or 0 if they are not angles.
	fullTurn float64
	// hasStatedUnit says that deg() or rad() has set fullTurn.
	hasStatedUnit bool
	// isOptional says that the input belongs to a formChoice.
	isOptional bool
	// calibration is what the quantity applies to the values.
	calibration Calibration
	// status is the stream of the status words. It is set by FindStatusStreams.
	status series.Stream
	// parentStatus is set instead of status for a status stream at a shorter prefix or below the name, which may be that of another device.
	// With hasStatusColumn, both can be set.
	parentStatus series.Stream
	// liveEnd is the time from which samples are excluded, because their status words may not be stored yet.
	liveEnd int64
}

func (i *input) hasStatus() bool { return i.status.Name != "" }

// FromStream returns the quantity that equals a stored stream.
func FromStream(stream series.Stream) *Quantity {
	q := &Quantity{Stream: stream}
	q.result = q.addInput(stream)
	return q
}

func (q *Quantity) addInput(stream series.Stream) term {
	index := len(q.inputs)
	q.inputs = append(q.inputs, &input{stream: stream, fullTurn: angle.InferFullTurn(stream), calibration: identityCalibration, liveEnd: series.EndOfTime})
	return term{
		unit: stream.Tags["unit"], side: parseSide(stream), input: q.inputs[index], summands: []*input{q.inputs[index]},
		computeReals: func(columns [][]float64) []float64 { return columns[index] },
	}
}

// isStored reports whether q equals a stored stream.
func (q *Quantity) isStored() bool {
	return q.result.input != nil && q.result.input.calibration == identityCalibration
}

// IsComputed reports whether the values of q differ from those of a stored stream.
func (q *Quantity) IsComputed() bool { return !q.isStored() }

// IsAngle reports whether the values of q wrap.
func (q *Quantity) IsAngle() bool { return q.GetFullTurn() != 0 }

// GetFullTurn returns the period at which the values of q wrap, or 0.
func (q *Quantity) GetFullTurn() float64 {
	switch {
	case q.isStored():
		return q.result.input.fullTurn
	case q.result.isUnwrapped:
		return 0
	case q.result.unit == "" && len(q.result.summands) > 0: // A sum of streams that are angles by their names wraps too.
		return slices.MinFunc(q.result.summands, func(left, right *input) int { return cmp.Compare(left.fullTurn, right.fullTurn) }).fullTurn
	default:
		return angle.FindFullTurn(q.result.unit)
	}
}

// describeResult returns the stream with the unit of the result, and the other tags that all inputs share.
func (q *Quantity) describeResult(name string) series.Stream {
	tags := map[string]string{}
	maps.Copy(tags, q.inputs[0].stream.Tags)
	for _, other := range q.inputs[1:] {
		maps.DeleteFunc(tags, func(key, value string) bool { return other.stream.Tags[key] != value })
	}
	if !q.isStored() {
		for _, key := range []string{"unit", "kind", "nominal", "scale", "offset", "angle_offset", "side", "ratio", "status_stream", "status_column"} {
			delete(tags, key)
		}
		q.result.side.addTags(tags)
	}
	if q.result.unit != "" {
		tags["unit"] = q.result.unit
	}
	return series.Stream{ID: q.inputs[0].stream.ID, Name: name, Tags: tags}
}

// AddStatusIDs stores the status stream of each input of q that has one in statusIDs, by the ID of that input.
func (q *Quantity) AddStatusIDs(statusIDs map[series.StreamID]series.StreamID) {
	for _, input := range q.inputs {
		if input.hasStatus() {
			statusIDs[input.stream.ID] = input.status.ID
		}
	}
}

// ListInputIDs returns the distinct streams that a scan of quantities reads.
func ListInputIDs(quantities []*Quantity) []series.StreamID {
	var ids []series.StreamID
	isListed := map[series.StreamID]bool{{}: true} // An unset ID is omitted.
	for _, q := range quantities {
		for _, input := range q.inputs {
			for _, id := range []series.StreamID{input.stream.ID, input.status.ID} {
				if !isListed[id] {
					isListed[id] = true
					ids = append(ids, id)
				}
			}
		}
	}
	return ids
}

func invalidf(format string, arguments ...any) error {
	return series.Errorf(series.CodeInvalid, format, arguments...)
}
