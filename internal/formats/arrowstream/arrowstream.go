// Package arrowstream decodes an untrusted Arrow IPC stream whose first column has
// times, and whose other columns have the floating-point values of one stream each.
//
// Invariant: nothing is allocated in proportion to a length in the input before a
// Budget has accepted it. The reader of the Arrow library lacks that property; see
// journal/decisions/arrow-writes.md.
package arrowstream

import (
	"bytes"
	"errors"
	"fmt"
	"time"

	"github.com/phasordb/phasordb/series"
)

// Budget limits the memory of Decode, which returns the first error of a method.
type Budget interface {
	ReserveStream(stream series.Stream) error
	ReservePoints(pointCount int) error
}

// Column is a stream with its cells that are not null. Columns can share the array of their times.
type Column struct {
	Stream series.Stream
	Points series.Points

	isFloat32 bool
}

// Decode returns the columns of values. They do not refer to data.
func Decode(data []byte, budget Budget) (columns []Column, err error) {
	defer recoverFromCorruption(&err)
	schema, rest, err := cutMessage(data)
	if err != nil {
		return nil, err
	}
	if schema.headerType != headerSchema || schema.header.getInt16(schemaEndianness) != 0 ||
		schema.header.countElements(schemaFields) == 0 {
		return nil, errors.New("expected a little-endian schema with a column of times as the first message")
	}
	timeUnit, err := parseTimeField(schema.header.getElement(schemaFields, 0))
	if err != nil {
		return nil, err
	}
	for index := 1; index < schema.header.countElements(schemaFields); index++ {
		field := schema.header.getElement(schemaFields, index)
		column, err := parseValueField(field)
		if err != nil {
			return nil, fmt.Errorf("column %.64q: %w", field.getText(fieldName), err)
		}
		if err := budget.ReserveStream(column.Stream); err != nil {
			return nil, err
		}
		columns = append(columns, column)
	}
	return columns, decodeBatches(rest, timeUnit, columns, budget)
}

var timestampUnits = [...]time.Duration{time.Second, time.Millisecond, time.Microsecond, time.Nanosecond}

func parseTimeField(field object) (unit time.Duration, err error) {
	switch typeID, dataType := field.getByte(fieldTypeID), field.getObject(fieldType); {
	case field.hasField(fieldDictionary):
	case typeID == typeTimestamp:
		return timestampUnits[dataType.getInt16(timestampUnit)], nil
	case typeID == typeInteger && dataType.getInt32(integerBitWidth) == 64 && dataType.getByte(integerIsSigned) != 0:
		return time.Nanosecond, nil
	}
	return 0, fmt.Errorf("the first column, %.64q, must have timestamps or int64 Unix nanoseconds", field.getText(fieldName))
}

func parseValueField(field object) (Column, error) {
	var precision int16
	if field.getByte(fieldTypeID) == typeFloat && !field.hasField(fieldDictionary) {
		precision = field.getObject(fieldType).getInt16(floatPrecision)
	}
	if precision != precisionSingle && precision != precisionDouble {
		return Column{}, errors.New("expected the type float64 or float32")
	}
	if length := len(field.getText(fieldName)); length == 0 || length > series.MaxNameBytes {
		return Column{}, fmt.Errorf("the name has %d bytes, expected 1 to %d", length, series.MaxNameBytes)
	}
	name := string(field.getText(fieldName))
	tags, err := parseTags(field)
	stream := series.Stream{ID: series.IDFromName(name), Name: name, Tags: tags}
	return Column{Stream: stream, isFloat32: precision == precisionSingle}, err
}

// parseTags returns the metadata of field, without the keys that Arrow's libraries add.
func parseTags(field object) (map[string]string, error) {
	entryCount := field.countElements(fieldMetadata)
	if entryCount > series.MaxTagCount {
		return nil, fmt.Errorf("the metadata has %d entries, expected at most %d tags", entryCount, series.MaxTagCount)
	}
	tags := map[string]string{}
	for index := range entryCount {
		entry := field.getElement(fieldMetadata, index)
		switch key, value := entry.getText(entryKey), entry.getText(entryValue); {
		case bytes.HasPrefix(key, []byte("ARROW:")), bytes.HasPrefix(key, []byte("PARQUET:")):
		case len(key) > series.MaxTagKeyBytes || len(value) > series.MaxTagValueBytes:
			return nil, fmt.Errorf("the tag %.64q has a key of %d bytes and a value of %d, expected at most %d and %d",
				key, len(key), len(value), series.MaxTagKeyBytes, series.MaxTagValueBytes)
		default:
			tags[string(key)] = string(value)
		}
	}
	return tags, nil
}
