package httpapi

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/influxdata/line-protocol/v2/lineprotocol"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/platform/formernames"
	"github.com/phasordb/phasordb/series"
)

// maxExactInteger is the magnitude up to which float64 holds every integer.
const maxExactInteger = 1 << 53

// dropsPerYield applies because a dropped line or field reserves no memory, at which the parser would yield.
const dropsPerYield = 256

var (
	errStringField = errors.New("a string cannot be stored; use a tag, or drop the field")
	errLongName    = fmt.Errorf("the stream name has more than %d bytes", series.MaxNameBytes)
)

// lineParser converts InfluxDB line protocol to runs. It drops a malformed line
// as a whole, and a field that cannot be stored alone.
type lineParser struct {
	precision   time.Duration
	defaultTime int64
	resolveName func(string) series.Stream

	runs       []client.Run
	runIndexes map[series.StreamID]int
	dropReport

	meter                       *writeMeter
	runMetadata, seriesMetadata metadataCount

	section     lineSection
	entryNumber int
	// series holds the series of section by their measurement and tags, separated
	// by zero bytes. Two orders of the same tags share their runs through runIndexes.
	series map[string]*lineSeries
	key    []byte
	fields []lineField // The fields that await the time of the current line.
}

type dropReport struct {
	// droppedCount counts lines and fields.
	droppedCount    int
	firstDropReason string
}

type lineSeries struct {
	prefix     string
	tags       map[string]string
	runIndexes map[string]int // By field.
}

type lineField struct {
	runIndex int
	value    float64
}

func newLineParser(precision time.Duration, now time.Time, meter *writeMeter) *lineParser {
	return &lineParser{precision: precision, defaultTime: now.Truncate(precision).UnixNano(), meter: meter,
		resolveName: series.Named, runIndexes: map[series.StreamID]int{}}
}

// parseSections returns valid runs, each with at least one point.
func (p *lineParser) parseSections(sections []lineSection) ([]client.Run, error) {
	for _, section := range sections {
		if err := checkStrings(section); err != nil {
			return nil, err
		}
		if p.series == nil || section.bucket != p.section.bucket {
			p.series = map[string]*lineSeries{}
		}
		p.section = section
		decoder := lineprotocol.NewDecoderWithBytes(section.lines)
		for decoder.Next() {
			p.entryNumber++
			if err := p.parseLine(decoder); err != nil {
				p.recordDrop(err)
			}
			if p.meter.failure != nil {
				return nil, p.meter.failure
			}
		}
	}
	return slices.DeleteFunc(p.runs, func(run client.Run) bool { return len(run.Points.Times) == 0 }), nil
}

func (p *lineParser) recordDrop(reason error) {
	p.droppedCount++
	if p.droppedCount%dropsPerYield == 0 {
		p.meter.yieldSlot()
	}
	if p.droppedCount > 1 {
		return
	}
	if syntaxError, isSyntaxError := errors.AsType[*lineprotocol.DecodeError](reason); isSyntaxError {
		syntaxError.Line += p.section.lineOffset
	}
	p.firstDropReason = fmt.Sprintf("unable to parse entry %d: %.500v", p.entryNumber, reason)
}

// parseLine adds no point if it fails.
func (p *lineParser) parseLine(decoder *lineprotocol.Decoder) error {
	current, err := p.parseSeries(decoder)
	if err != nil {
		return err
	}
	for p.fields = p.fields[:0]; p.meter.failure == nil; {
		field, kind, text, err := decoder.NextFieldBytes()
		if err != nil {
			return err
		} else if field == nil {
			break
		}
		value, err := lineprotocol.NewValueFromBytes(kind, text)
		switch {
		case kind == lineprotocol.String:
			err = errStringField
		case err == nil:
			err = p.addField(current, field, value)
		case !errors.Is(err, lineprotocol.ErrValueOutOfRange):
			return fmt.Errorf("cannot parse value for field key %.64q: %w", field, err)
		}
		if err != nil {
			p.recordDrop(fmt.Errorf("field %.64q: %w", field, err))
		}
	}
	timestamp, err := p.parseTime(decoder)
	if err != nil {
		return err
	}
	for _, field := range p.fields {
		points := &p.runs[field.runIndex].Points
		points.Times, points.Values = append(points.Times, timestamp), append(points.Values, field.value)
	}
	return nil
}

func (p *lineParser) addField(current *lineSeries, field []byte, value lineprotocol.Value) error {
	number, err := toFloat(value)
	if err != nil {
		return err
	}
	index, ok := current.runIndexes[string(field)]
	if !ok {
		index, err = p.findRun(current.prefix+nameEscaper.Replace(string(field)), current.tags)
		if err != nil {
			return err
		}
		current.runIndexes[string(field)] = index
	}
	p.meter.addBytes(pointBytes)
	p.fields = append(p.fields, lineField{index, number})
	return nil
}

func (p *lineParser) findRun(name string, tags map[string]string) (int, error) {
	stream := p.resolveName(name)
	stream.Tags = tags
	if err := stream.Validate(); err != nil {
		return 0, err
	}
	index, ok := p.runIndexes[stream.ID]
	if !ok {
		index, p.runs = len(p.runs), append(p.runs, client.Run{Stream: stream})
		p.runIndexes[stream.ID] = index
		p.meter.addStream(&p.runMetadata, name, tags)
	}
	return index, nil
}

// parseTime replaces the decoder's Time, which has no precision above a second.
func (p *lineParser) parseTime(decoder *lineprotocol.Decoder) (int64, error) {
	text, err := decoder.TimeBytes()
	if err != nil || text == nil {
		return p.defaultTime, err
	}
	count, err := strconv.ParseInt(string(text), 10, 64)
	timestamp := count * int64(p.precision)
	if err != nil || timestamp/int64(p.precision) != count || timestamp == series.EndOfTime {
		return 0, fmt.Errorf("timestamp %.32q in units of %v is not a time in the years 1678 to 2261", text, p.precision)
	}
	return timestamp, nil
}

// parseSeries relies on the decoder's rejection of control characters.
func (p *lineParser) parseSeries(decoder *lineprotocol.Decoder) (*lineSeries, error) {
	measurement, err := decoder.Measurement()
	p.key = append(p.key[:0], measurement...)
	for err == nil && len(p.key) <= series.MaxNameBytes {
		var key, value []byte
		if key, value, err = decoder.NextTag(); key == nil {
			break
		}
		p.key = append(append(append(append(p.key, 0), key...), 0), value...)
	}
	if known := p.series[string(p.key)]; known != nil || err != nil {
		return known, err
	}
	// A name has all of these. Formatting a long one would take memory and time for each line.
	if bucket := p.section.bucket; max(len(p.key), len(bucket.database), len(bucket.policy)) > series.MaxNameBytes {
		return nil, errLongName
	}
	parts := strings.Split(string(p.key), "\x00")
	created := &lineSeries{tags: map[string]string{}, runIndexes: map[string]int{}}
	for pair := range slices.Chunk(parts[1:], 2) {
		created.tags[pair[0]] = pair[len(pair)-1]
	}
	if 2*len(created.tags) != len(parts)-1 || len(created.tags) > series.MaxTagCount {
		return nil, fmt.Errorf("expected at most %d tags with distinct keys", series.MaxTagCount)
	}
	created.prefix = p.section.bucket.formatSeriesPrefix(parts[0], created.tags)
	if len(created.prefix) > series.MaxNameBytes {
		return nil, errLongName
	}
	if organization := p.section.bucket.organization; organization != "" && len(created.tags) < series.MaxTagCount {
		created.tags[formernames.OrganizationTag] = organization
	}
	p.series[string(p.key)] = created
	p.meter.addStream(&p.seriesMetadata, created.prefix, created.tags)
	return created, nil
}

func toFloat(value lineprotocol.Value) (float64, error) {
	switch kind := value.Kind(); {
	case kind == lineprotocol.Float:
		return value.FloatV(), nil
	case kind == lineprotocol.Int && value.IntV() >= -maxExactInteger && value.IntV() <= maxExactInteger:
		return float64(value.IntV()), nil
	case kind == lineprotocol.Uint && value.UintV() <= maxExactInteger:
		return float64(value.UintV()), nil
	case kind == lineprotocol.Bool && value.BoolV():
		return 1, nil
	case kind == lineprotocol.Bool:
		return 0, nil
	default:
		return 0, fmt.Errorf("the integer %v is beyond 2^53, so a float64 may not hold it exactly", value)
	}
}
