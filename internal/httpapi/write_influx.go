package httpapi

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/influxdata/line-protocol/v2/lineprotocol"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/series"
)

// maxExactInteger is the magnitude up to which float64 holds every integer.
const maxExactInteger = 1 << 53

var (
	precisions = map[string]lineprotocol.Precision{
		"": lineprotocol.Nanosecond, "n": lineprotocol.Nanosecond, "ns": lineprotocol.Nanosecond,
		"u": lineprotocol.Microsecond, "us": lineprotocol.Microsecond, "ms": lineprotocol.Millisecond, "s": lineprotocol.Second,
	}
	// The escapes keep the names of different series apart.
	nameEscaper = strings.NewReplacer("%", "%25", "/", "%2F", "=", "%3D")
)

func handlePing(response http.ResponseWriter, _ *http.Request) error {
	response.WriteHeader(http.StatusNoContent)
	return nil
}

// handleLineProtocol serves the write endpoints of InfluxDB 1 and 2.
func (a *api) handleLineProtocol(response http.ResponseWriter, request *http.Request) error {
	parameters := request.URL.Query()
	precision, ok := precisions[parameters.Get("precision")]
	if !ok {
		return series.Errorf(series.CodeInvalid, "precision=%.32q, expected ns, us, ms or s", parameters.Get("precision"))
	}
	parser := lineParser{precision: precision, now: time.Now(), series: map[string]*lineSeries{}}
	if bucket := cmp.Or(parameters.Get("bucket"), parameters.Get("db")); bucket != "" {
		parser.prefix = bucket + "/"
	}
	_, err := a.writeBody(response, request, parser.parse)
	if err == nil {
		response.WriteHeader(http.StatusNoContent)
	}
	return err
}

// lineParser stores each field as the stream BUCKET/MEASUREMENT/KEY=VALUE/.../FIELD.
type lineParser struct {
	prefix    string
	precision lineprotocol.Precision
	now       time.Time

	runs []client.Run
	// series is indexed by the measurement and the tags, separated by zero
	// bytes. Two orders of the same tags share their runs through runIndexes.
	series     map[string]*lineSeries
	runIndexes map[series.StreamID]int
	key        []byte
	lineRuns   []int // The runs that await the time of the current line.
}

type lineSeries struct {
	prefix     string
	tags       map[string]string
	runIndexes map[string]int // By field.
}

func (p *lineParser) parse(body []byte) ([]client.Run, error) {
	p.runIndexes = map[series.StreamID]int{}
	decoder := lineprotocol.NewDecoderWithBytes(body)
	for entryNumber := 1; decoder.Next(); entryNumber++ {
		if err := p.parseLine(decoder); err != nil {
			return nil, series.Errorf(series.CodeInvalid, "parse entry %d of the line protocol: %.500v", entryNumber, err)
		}
		if len(p.runs) > maxStreamsPerWrite || len(p.series) > maxStreamsPerWrite {
			return nil, series.Errorf(series.CodeTooLarge, "the request has more than %d streams; split it", maxStreamsPerWrite)
		}
	}
	return p.runs, nil
}

func (p *lineParser) parseLine(decoder *lineprotocol.Decoder) error {
	current, err := p.parseSeries(decoder)
	if err != nil {
		return err
	}
	for p.lineRuns = p.lineRuns[:0]; len(p.runs) <= maxStreamsPerWrite; {
		field, value, err := decoder.NextField()
		if err != nil {
			return err
		} else if field == nil {
			break
		}
		number, err := toFloat(value)
		if err != nil {
			return fmt.Errorf("field %q: %w", field, err)
		}
		index, ok := current.runIndexes[string(field)]
		if !ok {
			index = p.findRun(current.prefix+nameEscaper.Replace(string(field)), current.tags)
			current.runIndexes[string(field)] = index
		}
		p.runs[index].Points.Values = append(p.runs[index].Points.Values, number)
		p.lineRuns = append(p.lineRuns, index)
	}
	instant, err := decoder.Time(p.precision, p.now)
	for _, index := range p.lineRuns {
		p.runs[index].Points.Times = append(p.runs[index].Points.Times, instant.UnixNano())
	}
	return err
}

func (p *lineParser) findRun(name string, tags map[string]string) int {
	stream := series.Stream{ID: series.IDFromName(name), Name: name, Tags: tags}
	index, ok := p.runIndexes[stream.ID]
	if !ok {
		index, p.runs = len(p.runs), append(p.runs, client.Run{Stream: stream})
		p.runIndexes[stream.ID] = index
	}
	return index
}

// parseSeries relies on the decoder's rejection of control characters.
func (p *lineParser) parseSeries(decoder *lineprotocol.Decoder) (*lineSeries, error) {
	measurement, err := decoder.Measurement()
	p.key = append(p.key[:0], measurement...)
	for err == nil {
		var key, value []byte
		if key, value, err = decoder.NextTag(); key == nil {
			break
		}
		p.key = append(append(append(append(p.key, 0), key...), 0), value...)
	}
	if known := p.series[string(p.key)]; known != nil || err != nil {
		return known, err
	}
	parts := strings.Split(string(p.key), "\x00")
	created := &lineSeries{prefix: p.prefix + parts[0] + "/", tags: map[string]string{}, runIndexes: map[string]int{}}
	for pair := range slices.Chunk(parts[1:], 2) {
		created.tags[pair[0]] = pair[len(pair)-1]
	}
	if 2*len(created.tags) != len(parts)-1 || len(created.tags) > series.MaxTagCount {
		return nil, fmt.Errorf("expected at most %d tags with distinct keys", series.MaxTagCount)
	}
	for _, key := range slices.Sorted(maps.Keys(created.tags)) {
		created.prefix += nameEscaper.Replace(key) + "=" + nameEscaper.Replace(created.tags[key]) + "/"
	}
	if len(created.prefix) > series.MaxNameBytes {
		return nil, fmt.Errorf("the stream name has more than %d bytes", series.MaxNameBytes)
	}
	p.series[string(p.key)] = created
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
	case kind == lineprotocol.String:
		return 0, errors.New("a string cannot be stored; use a tag, or drop the field")
	default:
		return 0, fmt.Errorf("the integer %v is beyond 2^53, so a float64 may not hold it exactly", value)
	}
}
