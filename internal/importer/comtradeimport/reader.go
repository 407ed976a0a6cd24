// Package comtradeimport reads the records of IEEE C37.111 (COMTRADE), in the revisions of 1991, 1999 and 2013.
package comtradeimport

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/formats/table"
	"github.com/phasordb/phasordb/internal/formats/textformat"
	"github.com/phasordb/phasordb/internal/importer"
)

const (
	maxConfigBytes  = 16 << 20
	batchValueCount = 1 << 18
)

// Options overrides what a record states or implies.
type Options struct {
	Encoding  string // For text without a byte order mark. The default is UTF-8.
	DateOrder textformat.DateOrder
	Location  *time.Location
	Exclude   []string // IDs of channels to ignore.
	// SkipInvalid counts malformed and missing samples instead of failing.
	SkipInvalid bool
	// UseTimestamps ignores the sample rates.
	UseTimestamps bool
	// IgnoreTimeCode applies Location also to a record that states its UTC offset.
	IgnoreTimeCode bool
	// TimestampUnit is the unit to which the time multiplier applies.
	TimestampUnit time.Duration
}

// Reader is the importer.Source of a record.
type Reader struct {
	config     *config
	options    Options
	readSample sampleReader
	clock      clock
	sample     sample
	// streams has an element for each of runs.
	streams []stream
	runs    []importer.Run

	readCount, missingCount int64
	isFinished              bool
}

// NewReader returns the Reader of a configuration file and its data file.
func NewReader(configFile, dataFile io.Reader, options Options) (*Reader, error) {
	config, err := readConfig(configFile, options)
	if err != nil {
		return nil, err
	}
	// The timestamps of an export are the stored times, from which those of its sample rate can differ slightly.
	if options.UseTimestamps || config.isExport() && config.tickNanoseconds <= float64(time.Microsecond) {
		config.segments = nil
	}
	r := &Reader{config: config, options: options, clock: clock{config: config}}
	r.sample.values = make([]float64, len(config.analogs)+len(config.digitals))
	if r.streams, r.runs, err = describeStreams(config, options.Exclude); err != nil {
		return nil, err
	}
	if config.dataFormat.valueBytes > 0 {
		r.readSample = newBinaryReader(dataFile, config)
		return r, nil
	}
	if dataFile, err = importer.DecodeText(dataFile, options.Encoding); err != nil {
		return nil, err
	}
	r.readSample = newASCIIReader(dataFile, config)
	return r, nil
}

func readConfig(file io.Reader, options Options) (*config, error) {
	decoded, err := importer.DecodeText(file, options.Encoding)
	if err != nil {
		return nil, err
	}
	text, err := io.ReadAll(io.LimitReader(decoded, maxConfigBytes+1))
	if err != nil {
		return nil, err
	}
	if len(text) > maxConfigBytes {
		return nil, fmt.Errorf("the COMTRADE configuration exceeds %d bytes", maxConfigBytes)
	}
	return parseConfig(string(text), options)
}

// isExport reports whether PhasorDB wrote the record. Its first release wrote its name as the station.
func (c *config) isExport() bool {
	return c.device == table.COMTRADEDevice || c.station == table.COMTRADEDevice
}

// Read implements importer.Source. A missing value yields no point.
func (r *Reader) Read() (importer.Batch, error) {
	if r.isFinished {
		return importer.Batch{}, io.EOF
	}
	for index := range r.runs {
		points := &r.runs[index].Points
		points.Times, points.Values = points.Times[:0], points.Values[:0]
	}
	batch := importer.Batch{Runs: r.runs}
	for !r.isFinished && batch.RowCount*int64(len(r.runs)) < batchValueCount {
		err := r.appendSample()
		if err == nil {
			batch.RowCount++
			continue
		}
		if r.isFinished = errors.Is(err, io.EOF); r.isFinished {
			err = r.checkCompleteness()
		}
		if errors.Is(err, errMalformed) {
			err = batch.RejectOrSkip(err, r.options.SkipInvalid)
		}
		if err != nil {
			return importer.Batch{}, fmt.Errorf("sample %d: %w", r.readCount, err)
		}
	}
	return batch, nil
}

func (r *Reader) appendSample() error {
	r.readCount++
	if err := r.readSample(&r.sample); err != nil {
		return err
	}
	timestamp, err := r.clock.computeTime(&r.sample, r.readCount)
	if err != nil {
		return err
	}
	for index, stream := range r.streams {
		value, points := r.sample.values[stream.valueIndex], &r.runs[index].Points
		if math.IsNaN(value) {
			r.missingCount++
			continue
		}
		points.Times, points.Values = append(points.Times, timestamp+int64(stream.skew)), append(points.Values, stream.scaleValue(value))
	}
	return nil
}

func (r *Reader) checkCompleteness() error {
	if count := max(r.clock.sampleCount, r.readCount-1); count < r.config.sampleCount {
		return fmt.Errorf("%w: the file is truncated after %d of %d samples", errMalformed, count, r.config.sampleCount)
	}
	return nil
}

// ListMessages implements importer.Source.
func (r *Reader) ListMessages() (messages importer.Messages) {
	messages.AddNote("the trigger is at %s", textformat.AppendTime(nil, r.config.triggerTime))
	if !r.config.hasZone {
		messages.AddNote("the record states no time zone, so its times were read as UTC; --time-zone selects another")
	}
	if r.config.hasTimeCode && r.options.Location != nil && !r.options.IgnoreTimeCode {
		messages.AddNote("the record states its UTC offset, so --time-zone does not apply without --ignore-time-code")
	}
	for _, run := range r.runs {
		if run.Tags["side"] == "secondary" {
			messages.AddNote("channels such as %q have secondary values, which were not converted; "+
				"the tag ratio has the factor to primary values", run.Name)
			break
		}
	}
	if r.missingCount > 0 {
		messages.AddNote("%d values are marked as missing, and store no point", r.missingCount)
	}
	if r.clock.conflictingSample > 0 {
		messages.AddWarning("the timestamp of sample %d contradicts the sample rate; the times follow the rate, "+
			"unless --use-timestamps is passed", r.clock.conflictingSample)
	}
	if r.clock.overflowCount > 0 && len(r.config.segments) == 0 {
		cycle := time.Duration(timestampModulus * r.config.tickNanoseconds).Round(time.Second)
		messages.AddNote("the 32-bit timestamps overflow %d times, and the times continue; they are too early after any gap of over %v",
			r.clock.overflowCount, cycle)
	}
	if r.clock.endsCycleBeforeTrigger() {
		messages.AddWarning("the trigger is after the last sample, and beyond the range of the 32-bit timestamps; " +
			"they can have overflowed during a gap, and the times after it are then too early")
	}
	r.describeSkew(&messages)
	if err := r.checkCompleteness(); err != nil {
		messages.AddWarning("%v", err)
	}
	return messages
}

// describeSkew names the channel with the largest skew, and the tolerance with which the channels of a sample join.
func (r *Reader) describeSkew(messages *importer.Messages) {
	compareSkews := func(a, b stream) int { return cmp.Compare(a.skew, b.skew) }
	earliest, latest := slices.MinFunc(r.streams, compareSkews), slices.MaxFunc(r.streams, compareSkews)
	largest := latest
	if earliest.skew.Abs() > latest.skew.Abs() {
		largest = earliest
	}
	if largest.skew == 0 {
		return
	}
	skew := fmt.Sprintf("%v µs", float64(largest.skew)/float64(time.Microsecond))
	if frequency := r.config.lineFrequency; frequency > 0 {
		skew += fmt.Sprintf(" (%.3g° at %v Hz)", 360*frequency*largest.skew.Seconds(), frequency)
	}
	messages.AddWarning("channel %q has a skew of %s, the largest of the record; the times include the skews, "+
		"so joins and quantities of several channels need a tolerance of %v", r.config.analogs[largest.valueIndex].id, skew, latest.skew-earliest.skew)
}
