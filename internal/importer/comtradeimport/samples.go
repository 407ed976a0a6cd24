package comtradeimport

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"

	"github.com/phasordb/phasordb/internal/formats/textformat"
)

const (
	// A binary sample starts with its number and its timestamp, and has 16 digital channels in each word.
	sampleHeaderBytes = 8
	digitalWordBits   = 16
	maxLineBytes      = 1 << 20
)

// errMalformed marks the errors of a sample that Options.SkipInvalid skips.
var errMalformed = errors.New("the data does not match the configuration")

// dataFormat is the encoding of the analog values of a binary file. The zero value is ASCII.
type dataFormat struct {
	valueBytes int
	// decodeValue returns NaN for the marker of a missing value.
	decodeValue func([]byte) float64
}

var dataFormats = map[string]dataFormat{
	"ASCII": {},
	"BINARY": {2, func(data []byte) float64 {
		return replaceMarker(float64(int16(binary.LittleEndian.Uint16(data))), math.MinInt16)
	}},
	"BINARY32": {4, func(data []byte) float64 {
		return replaceMarker(float64(int32(binary.LittleEndian.Uint32(data))), math.MinInt32)
	}},
	"FLOAT32": {4, func(data []byte) float64 {
		return replaceMarker(float64(math.Float32frombits(binary.LittleEndian.Uint32(data))), -math.MaxFloat32)
	}},
}

func replaceMarker(value, marker float64) float64 {
	if value == marker {
		return math.NaN()
	}
	return value
}

// sample is one row of a data file. NaN stands for a missing timestamp or value.
type sample struct {
	number    int64
	timestamp float64
	values    []float64 // The unscaled analog values, and then the digital ones.
}

// sampleReader sets the fields of the next sample, or returns io.EOF.
type sampleReader func(*sample) error

func newBinaryReader(input io.Reader, config *config) sampleReader {
	format, analogCount := config.dataFormat, len(config.analogs)
	wordCount := (len(config.digitals) + digitalWordBits - 1) / digitalWordBits
	digitalOffset := sampleHeaderBytes + analogCount*format.valueBytes
	data, buffered := make([]byte, digitalOffset+2*wordCount), bufio.NewReaderSize(input, maxLineBytes)
	var readCount int64
	return func(next *sample) error {
		size, err := io.ReadFull(buffered, data)
		isComplete := readCount > 0 && readCount >= config.sampleCount
		for isComplete && err == nil && isPadding(data) {
			size, err = io.ReadFull(buffered, data)
		}
		if errors.Is(err, io.ErrUnexpectedEOF) {
			if isPadding(data[:size]) {
				return io.EOF
			}
			return fmt.Errorf("%w: the file ends after %d of the %d bytes of a sample", errMalformed, size, len(data))
		} else if err != nil {
			return err
		}
		readCount++
		next.number = int64(binary.LittleEndian.Uint32(data))
		next.timestamp = replaceMarker(float64(binary.LittleEndian.Uint32(data[4:])), math.MaxUint32)
		for index := range analogCount {
			next.values[index] = format.decodeValue(data[sampleHeaderBytes+index*format.valueBytes:])
		}
		for index := range config.digitals {
			next.values[analogCount+index] = float64(data[digitalOffset+index/8] >> (index % 8) & 1)
		}
		return nil
	}
}

func isPadding(data []byte) bool { return len(bytes.TrimLeft(data, padding)) == 0 }

func newASCIIReader(input io.Reader, config *config) sampleReader {
	lines := bufio.NewScanner(input)
	lines.Buffer(make([]byte, maxLineBytes), maxLineBytes)
	lines.Split(scanLine)
	return func(next *sample) error {
		for lines.Scan() {
			if line := bytes.Trim(lines.Bytes(), padding); len(bytes.TrimLeft(line, ",")) > 0 {
				return parseASCIISample(next, line, config)
			}
		}
		if err := lines.Err(); err != nil {
			return fmt.Errorf("read a line of at most %d bytes: %w", maxLineBytes, err)
		}
		return io.EOF
	}
}

// scanLine is bufio.ScanLines for lines that can also end with only a carriage return.
func scanLine(data []byte, atEOF bool) (advance int, line []byte, err error) {
	if end := bytes.IndexAny(data, "\r\n"); end >= 0 {
		return end + 1, data[:end], nil
	}
	return bufio.ScanLines(data, atEOF)
}

func parseASCIISample(next *sample, line []byte, config *config) error {
	separator, expectedCount := []byte(","), 2+len(next.values)
	fieldCount := bytes.Count(line, separator) + 1
	if fieldCount < expectedCount || bytes.Count(bytes.TrimRight(line, ", "), separator) >= expectedCount {
		return fmt.Errorf("%w: the line has %d fields separated by commas, expected %d", errMalformed, fieldCount, expectedCount)
	}
	for index := range expectedCount {
		var field []byte
		field, line, _ = bytes.Cut(line, separator)
		field = bytes.TrimSpace(field)
		value, isValid := math.NaN(), index > 0
		if len(field) > 0 {
			value, isValid = textformat.ParseFloat(field)
		}
		switch {
		case !isValid:
			return fmt.Errorf("%w: field %d is %.64q, expected a number", errMalformed, index+1, field)
		case index == 0:
			next.number = int64(value)
		case index == 1:
			next.timestamp = value
		default:
			next.values[index-2] = value
		}
	}
	for index := range config.analogs {
		if config.isMissingMarker(next.values[index], config.analogs[index].maxSample) {
			next.values[index] = math.NaN()
		}
	}
	return nil
}

// isMissingMarker reports whether an ASCII value is the marker of 1991 or 1999. Those are ordinary values of a channel
// whose range extends beyond them. The revision of 2013 has no marker, so there the range need only include them.
func (c *config) isMissingMarker(value, maxSample float64) bool {
	if value != 999999 && value != 99999 {
		return false
	}
	return value > maxSample || value == maxSample && c.revisionYear < 2013
}
