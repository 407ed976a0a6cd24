package table

import (
	"bufio"
	"fmt"
	"io"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/phasordb/phasordb/internal/formats/textformat"
)

// Time is a field in Unix nanoseconds.
type Time int64

// Record has one value for each field: nil, a string, a Time, a uint64, a
// bool, a float64 or a map of strings.
type Record []any

// RecordSchema describes a list of records, for results that are not a function of time.
type RecordSchema struct {
	// Name is the member of the JSON object that holds the list.
	Name   string
	Fields []string
	// Each record can have a list of children. JSON nests it as ChildName+"s".
	// CSV repeats the record for each child, whose fields start with ChildName+"_".
	ChildName   string
	ChildFields []string
	// MatchCount, if not nil, is stored as "match_count" in JSON.
	MatchCount   *int
	IsCSV        bool
	IntegerTimes bool // As in Schema.
}

// RecordWriter encodes records as JSON or CSV.
type RecordWriter struct {
	output     *bufio.Writer // Its first error persists.
	schema     RecordSchema
	hasRecords bool
}

// NewRecordWriter starts a list.
func NewRecordWriter(output io.Writer, schema RecordSchema) *RecordWriter {
	w := &RecordWriter{output: bufio.NewWriter(output), schema: schema}
	switch {
	case schema.IsCSV:
		names := slices.Clone(schema.Fields)
		for _, field := range schema.ChildFields {
			names = append(names, schema.ChildName+"_"+field)
		}
		_, _ = w.output.Write(formatCSVRecord(names))
	case schema.MatchCount != nil:
		_, _ = fmt.Fprintf(w.output, `{"match_count":%d,%q:[`, *schema.MatchCount, schema.Name)
	default:
		_, _ = fmt.Fprintf(w.output, `{%q:[`, schema.Name)
	}
	return w
}

// Write appends a record.
func (w *RecordWriter) Write(record Record, children ...Record) error {
	buffer := w.output.AvailableBuffer()
	if w.schema.IsCSV {
		if len(children) == 0 {
			children = []Record{make(Record, len(w.schema.ChildFields))}
		}
		for _, child := range children {
			buffer = append(buffer, formatCSVRecord(w.formatCells(slices.Concat(record, child)))...)
		}
	} else {
		buffer = appendJSONObject(buffer, w.hasRecords, w.schema.Fields, record)
		if w.schema.ChildName != "" {
			buffer = fmt.Appendf(buffer[:len(buffer)-1], `,"%ss":[`, w.schema.ChildName)
			for index, child := range children {
				buffer = appendJSONObject(buffer, index > 0, w.schema.ChildFields, child)
			}
			buffer = append(buffer, "]}"...)
		}
	}
	w.hasRecords = true
	_, err := w.output.Write(buffer)
	return err
}

// Finish completes the output.
func (w *RecordWriter) Finish() error {
	if !w.schema.IsCSV {
		_, _ = w.output.WriteString("]}\n")
	}
	return w.output.Flush()
}

// FinishWithMember is Finish, and adds a member after the list in JSON.
func (w *RecordWriter) FinishWithMember(name string, value any) error {
	if !w.schema.IsCSV {
		encoded, err := json.Marshal(value, jsontext.AllowInvalidUTF8(true))
		if err != nil {
			return err
		}
		_, _ = fmt.Fprintf(w.output, "],%q:%s}\n", name, encoded)
	}
	return w.output.Flush()
}

func appendJSONObject(buffer []byte, needsComma bool, fields []string, record Record) []byte {
	if needsComma {
		buffer = append(buffer, ',')
	}
	separator := `{"`
	for index, value := range record {
		buffer, separator = append(append(append(buffer, separator...), fields[index]...), `":`...), `,"`
		switch value := value.(type) {
		case float64:
			buffer = textformat.AppendJSONFloat(buffer, value)
		case string:
			buffer, _ = jsontext.AppendQuote(buffer, value) // Invalid UTF-8 is replaced.
		default:
			encoded, _ := json.Marshal(value, json.Deterministic(true)) // The types of a Record cannot fail.
			buffer = append(buffer, encoded...)
		}
	}
	return append(buffer, '}')
}

func (w *RecordWriter) formatCells(record Record) []string {
	cells := make([]string, len(record))
	for index, value := range record {
		switch value := value.(type) {
		case string:
			cells[index] = textformat.EscapeCell(value)
		case Time:
			cells[index] = string(appendCSVTime(nil, int64(value), w.schema.IntegerTimes))
		case uint64:
			cells[index] = strconv.FormatUint(value, 10)
		case bool:
			cells[index] = strconv.FormatBool(value)
		case float64:
			cells[index] = string(textformat.AppendFloat(nil, value))
		case map[string]string:
			var pairs []string
			for _, key := range slices.Sorted(maps.Keys(value)) {
				pairs = append(pairs, key+"="+value[key])
			}
			cells[index] = textformat.EscapeCell(strings.Join(pairs, " "))
		}
	}
	return cells
}
