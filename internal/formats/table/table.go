// Package table encodes query results as JSON, CSV, Arrow, Parquet and
// COMTRADE, in bounded memory. A table has a time column and value columns.
package table

import (
	"context"
	"io"
	"maps"
	"slices"
	"strconv"

	"github.com/phasordb/phasordb/series"
)

// timeColumnName is the name of the first column in every format but JSON.
const timeColumnName = "time"

// ExportMetadataKey is in the metadata of an Arrow schema whose first field is the time, and whose other fields are streams.
const ExportMetadataKey = "phasordb:export"

// ValueTagKeys has the tags, other than the unit, that quantities and searches need to interpret the values of a stream.
var ValueTagKeys = []string{"kind", "side", "ratio", "scale", "offset", "angle_offset", "user_factor", "nominal", "skew_us", "status_stream", "status_column"}

// Column describes a value column.
type Column struct {
	Name string
	Unit string
	// Tags holds the elements of ValueTagKeys that the stream has.
	Tags map[string]string
	// Multiplier and Offset calibrate the values in COMTRADE, which has no tags. A Multiplier of 0 means 1.
	Multiplier, Offset float64
	// NominalFrequency is the line frequency of the column's grid in hertz, or 0 if it is unknown.
	NominalFrequency float64
	// Station may be empty.
	Station string
	// TransformerRatio converts secondary values to primary ones. It is 0 if the values are primary.
	TransformerRatio float64
	// BitNames has one element for a Boolean, and 16, from bit 0, for a digital word. An element may be empty.
	BitNames []string
	// IsComputed says that Name is that of a quantity, which can be a whole expression.
	IsComputed bool
	// IsCount selects an integer type in the formats that have types.
	IsCount bool
}

// Schema describes a table.
type Schema struct {
	Columns []Column
	// IsJoin says that each column is a stream. JSON then lists the columns under "streams".
	IsJoin bool
	// Label, if not empty, names the stream of a table that is one of several in
	// an output. CSV repeats it in a first column, and omits the header if
	// IsContinuation is set. JSON stores it as "name".
	Label          string
	IsContinuation bool
	// WindowWidth, if not 0, is stored as "width" in JSON.
	WindowWidth int64
	// IntegerTimes makes CSV contain Unix nanoseconds instead of RFC 3339.
	IntegerTimes bool
	// TriggerTime is that of a COMTRADE record, in Unix nanoseconds. Nil selects the first row.
	TriggerTime *int64
}

// listFieldNames returns the distinct names of the time column and the value columns. None is in reservedNames.
func (s Schema) listFieldNames(reservedNames ...string) []string {
	names := append(slices.Clone(reservedNames), timeColumnName)
	for _, column := range s.Columns {
		names = append(names, column.Name)
	}
	return makeDistinct(names, func(name string) string { return name })[len(reservedNames):]
}

// makeDistinct returns the results of encode for names. Where one equals an earlier result,
// its name gets the first of the suffixes _2, _3 and so on with which it equals no other.
func makeDistinct(names []string, encode func(string) string) []string {
	results := make([]string, len(names))
	isTaken := map[string]bool{}
	for index, name := range names {
		results[index] = encode(name)
		isTaken[results[index]] = true
	}
	lastSuffixes := map[string]int{}
	for index, original := range results {
		if lastSuffixes[original] == 0 {
			lastSuffixes[original] = 1
			continue
		}
		for isTaken[results[index]] {
			lastSuffixes[original]++
			results[index] = encode(names[index] + "_" + strconv.Itoa(lastSuffixes[original]))
		}
		isTaken[results[index]] = true
	}
	return results
}

// Writer encodes one table.
type Writer interface {
	Write(context.Context, series.Rows) error
	// Finish completes the output.
	Finish() error
	// Release frees the Writer's resources. It writes nothing, so that a table
	// which failed is left incomplete.
	Release()
}

// Format is an encoding of tables.
type Format struct {
	Name      string
	MediaType string
	Extension string
	NewWriter func(io.Writer, Schema) Writer
}

// Formats contains the formats by name.
var Formats = map[string]Format{
	"json":     {"json", "application/json", ".json", newJSONWriter},
	"csv":      {"csv", "text/csv; charset=utf-8", ".csv", newCSVWriter},
	"arrow":    {"arrow", "application/vnd.apache.arrow.stream", ".arrows", newArrowWriter},
	"parquet":  {"parquet", "application/vnd.apache.parquet", ".parquet", newParquetWriter},
	"comtrade": {"comtrade", "application/octet-stream", ".cff", newCombinedCOMTRADEWriter},
}

// FindFormat returns the format called name.
func FindFormat(name string) (Format, error) {
	format, ok := Formats[name]
	if !ok {
		return format, series.Errorf(series.CodeInvalid, "format %.32q is not one of %q", name, slices.Sorted(maps.Keys(Formats)))
	}
	return format, nil
}
