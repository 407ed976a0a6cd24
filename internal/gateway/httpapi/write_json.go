package httpapi

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/google/uuid"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/formats/textformat"
	"github.com/phasordb/phasordb/series"
)

var nonFiniteValues = map[string]float64{
	`"NaN"`: textformat.QuietNaN, `"Infinity"`: math.Inf(1), `"-Infinity"`: math.Inf(-1),
	`"Inf"`: math.Inf(1), `"+Inf"`: math.Inf(1), `"-Inf"`: math.Inf(-1),
}

type writeRequest struct {
	Streams runList `json:"streams"`
}

type runList struct {
	meter     *writeMeter
	isPresent bool
	runs      []client.Run
}

// tagMap refuses excess tags before it has decoded them.
type tagMap map[string]string

type streamWrite struct {
	Name   string     `json:"name"`
	ID     *uuid.UUID `json:"id"`
	Tags   tagMap     `json:"tags"`
	Times  timeArray  `json:"times"`
	Values valueArray `json:"values"`
}

// The arrays bypass reflection, which would cost more than parsing the numbers.
type (
	timeArray  []int64
	valueArray []float64
)

// parseWriteRequest leaves the validation of the runs to client.Writer.
func parseWriteRequest(body []byte, meter *writeMeter) ([]client.Run, error) {
	meter.addBytes(int64(bytes.Count(body, []byte(","))) * pointBytes / 2)
	if meter.failure != nil {
		return nil, meter.failure
	}
	request := writeRequest{Streams: runList{meter: meter}}
	err := json.Unmarshal(bytes.TrimPrefix(body, []byte("\ufeff")), &request, json.RejectUnknownMembers(true))
	if err == nil && !request.Streams.isPresent {
		err = errors.New(`the member "streams" is missing`)
	}
	if err == nil {
		return request.Streams.runs, nil
	}
	if failure, ok := errors.AsType[*series.Error](err); ok {
		return nil, failure
	}
	message := describeJSONError(err)
	if strings.Contains(message, "character 'N'") || strings.Contains(message, "character 'I'") {
		message += `; write non-finite values as the strings "NaN", "Infinity" and "-Infinity"`
	}
	return nil, series.Errorf(series.CodeInvalid, "parse the JSON body: %.500s", message)
}

// describeJSONError omits the names of Go types.
func describeJSONError(err error) string {
	if syntactic, ok := errors.AsType[*jsontext.SyntacticError](err); ok {
		return fmt.Sprintf("at byte %d: %v", syntactic.ByteOffset, syntactic.Err)
	}
	semantic, ok := errors.AsType[*json.SemanticError](err)
	switch {
	case !ok:
		return err.Error()
	case semantic.Err == nil:
		return fmt.Sprintf("at %q: the type %v is not allowed here", semantic.JSONPointer, semantic.JSONKind)
	default:
		return fmt.Sprintf("at %q: %v", semantic.JSONPointer, semantic.Err)
	}
}

func (l *runList) UnmarshalJSONFrom(decoder *jsontext.Decoder) error {
	if token, err := decoder.ReadToken(); err != nil {
		return err
	} else if token.Kind() != '[' {
		return errors.New("expected an array")
	}
	l.isPresent = true
	var count metadataCount
	for decoder.PeekKind() != ']' {
		var element streamWrite
		if err := json.UnmarshalDecode(decoder, &element); err != nil {
			return err
		}
		if element.Name == "" {
			return series.Errorf(series.CodeInvalid, "streams[%d] has no name", len(l.runs))
		}
		l.meter.addStream(&count, element.Name, element.Tags)
		if l.meter.failure != nil {
			return l.meter.failure
		}
		stream := series.Stream{Name: element.Name, Tags: element.Tags}
		if element.ID != nil {
			stream.ID = *element.ID
		} else {
			stream.ID = series.IDFromName(element.Name)
		}
		l.runs = append(l.runs, client.Run{Stream: stream, Points: series.Points{Times: element.Times, Values: element.Values}})
	}
	_, err := decoder.ReadToken()
	return err
}

func (m *tagMap) UnmarshalJSONFrom(decoder *jsontext.Decoder) error {
	if decoder.PeekKind() != '{' {
		return json.UnmarshalDecode(decoder, (*map[string]string)(m))
	}
	if _, err := decoder.ReadToken(); err != nil {
		return err
	}
	*m = tagMap{}
	var key, value string
	for decoder.PeekKind() != '}' {
		if len(*m) == series.MaxTagCount {
			return fmt.Errorf("expected at most %d tags", series.MaxTagCount)
		}
		if err := json.UnmarshalDecode(decoder, &key); err != nil {
			return err
		}
		if err := json.UnmarshalDecode(decoder, &value); err != nil {
			return err
		}
		(*m)[key] = value
	}
	_, err := decoder.ReadToken()
	return err
}

func (a *timeArray) UnmarshalJSON(array []byte) (err error) {
	*a, err = parseArray(array, "int64 Unix nanoseconds without a fraction or an exponent", func(element []byte) (int64, bool) {
		if length := len(element); length > 2 && element[0] == '"' && element[length-1] == '"' { // For JavaScript, whose numbers have 53 bits.
			element = element[1 : length-1]
		}
		return textformat.ParseInt(element)
	})
	return err
}

func (a *valueArray) UnmarshalJSON(array []byte) (err error) {
	*a, err = parseArray(array, `a float64, "NaN", "Infinity" or "-Infinity"`, func(element []byte) (float64, bool) {
		if value, ok := textformat.ParseFloat(element); ok {
			return value, true
		}
		value, ok := nonFiniteValues[string(element)]
		return value, ok
	})
	return err
}

// parseArray splits valid JSON at every comma. An element that contains a
// comma is cut, and parse rejects its first piece.
func parseArray[T any](array []byte, expected string, parse func([]byte) (T, bool)) ([]T, error) {
	if array[0] != '[' {
		return nil, errors.New("expected an array")
	}
	rest := bytes.TrimSpace(array[1 : len(array)-1])
	elements := make([]T, 0, bytes.Count(rest, []byte(","))+1)
	for len(rest) > 0 {
		var text []byte
		if end := bytes.IndexByte(rest, ','); end >= 0 {
			text, rest = rest[:end], rest[end+1:]
		} else {
			text, rest = rest, nil
		}
		element, ok := parse(bytes.TrimSpace(text))
		if !ok {
			return nil, fmt.Errorf("element %d is %.40s, expected %s", len(elements), bytes.TrimSpace(text), expected)
		}
		elements = append(elements, element)
	}
	return elements, nil
}
