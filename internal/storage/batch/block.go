// Package batch encodes point blocks: the timestamps and values that one
// mutation writes to the streams of a layout. A block travels unchanged from
// the client to the journal.
//
// A block is a format byte, the frame count as a uvarint, the first timestamp
// (8 bytes), the delta of deltas of each later timestamp as a varint, and then
// the values in that format. Integers are little-endian.
package batch

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/phasordb/phasordb/series"
)

// MaxPoints is the limit on frames times columns in one block.
const MaxPoints = 1 << 18

// The formats of values. The last two require that all values convert to
// float32 and back bit for bit.
const (
	formatFloat64 = iota // Frame by frame, 8 bytes each.
	formatFloat32        // Frame by frame, 4 bytes each.
	formatPacked         // Column by column, as differences.
)

// Frames is a matrix of values with one timestamp for each row.
type Frames struct {
	Times []int64
	// Values[frame*ColumnCount+column] is a value.
	Values      []float64
	ColumnCount int
}

// Slice returns the frames [start, end).
func (f Frames) Slice(start, end int) Frames {
	return Frames{f.Times[start:end], f.Values[start*f.ColumnCount : end*f.ColumnCount], f.ColumnCount}
}

// Encode returns the block that holds the given columns of frames, which must
// not be empty.
func Encode(frames Frames, columns []int32) []byte {
	pointCount := len(frames.Times) * len(columns)
	isPacked, valueBytes := len(frames.Times) >= minPackedFrames, 4*pointCount
	if isPacked {
		valueBytes = 3*len(columns) + 2*pointCount + packedPadding
	}
	block := make([]byte, 1, 16+2*len(frames.Times)+valueBytes)
	block = binary.AppendUvarint(block, uint64(len(frames.Times)))
	block = binary.LittleEndian.AppendUint64(block, uint64(frames.Times[0]))
	var previousDelta int64
	for index := 1; index < len(frames.Times); index++ {
		delta := frames.Times[index] - frames.Times[index-1]
		block = binary.AppendVarint(block, delta-previousDelta)
		previousDelta = delta
	}
	header := len(block)
	var isExact bool
	if isPacked {
		block[0] = formatPacked
		block, isExact = appendPacked(block, frames, columns)
	} else {
		block[0] = formatFloat32
		block = slices.Grow(block, valueBytes)[:header+valueBytes]
		isExact = putFloat32s(block[header:], frames, columns)
	}
	if isExact {
		return block
	}
	block[0] = formatFloat64
	block = slices.Grow(block[:header], 8*pointCount)
	for row := range slices.Chunk(frames.Values, frames.ColumnCount) {
		for _, column := range columns {
			block = binary.LittleEndian.AppendUint64(block, math.Float64bits(row[column]))
		}
	}
	return block
}

// putFloat32s returns false as soon as a frame has a value that is not exact.
// NaN counts as exact only if its bits survive the conversion.
func putFloat32s(destination []byte, frames Frames, columns []int32) bool {
	for start := 0; start < len(frames.Values); start += frames.ColumnCount {
		row := frames.Values[start : start+frames.ColumnCount]
		var difference uint64
		for index, column := range columns {
			narrow := float32(row[column])
			difference |= math.Float64bits(float64(narrow)) ^ math.Float64bits(row[column])
			binary.LittleEndian.PutUint32(destination[4*index:], math.Float32bits(narrow))
		}
		if difference != 0 {
			return false
		}
		destination = destination[4*len(columns):]
	}
	return true
}

// Block is a parsed block. The zero value is ready for Parse, which reuses its memory.
type Block struct {
	Times       []int64
	values      []byte
	columnCount int
	format      byte
	offsets     []uint32 // Of each packed column in values.
}

// Parse validates encoded as a block of columnCount columns, and aliases it.
func (b *Block) Parse(encoded []byte, columnCount int) error {
	if err := b.ParseTimes(encoded, columnCount); err != nil {
		return err
	}
	expected := 8 * b.PointCount()
	switch b.format {
	case formatFloat32:
		expected /= 2
	case formatPacked:
		var err error
		if expected, err = b.locateColumns(); err != nil {
			return err
		}
	}
	if len(b.values) != expected {
		return series.Errorf(series.CodeInvalid, "point block has %d value bytes, expected %d for %d frames of %d columns", len(b.values), expected, len(b.Times), columnCount)
	}
	return nil
}

// ParseTimes is Parse for a caller that reads no values, which it does not validate.
func (b *Block) ParseTimes(encoded []byte, columnCount int) error {
	if len(encoded) == 0 || encoded[0] > formatPacked {
		return series.Errorf(series.CodeInvalid, "point block is empty or has an unknown format")
	}
	b.format, b.columnCount = encoded[0], columnCount
	frameCount, size := binary.Uvarint(encoded[1:])
	if size <= 0 || frameCount == 0 || len(encoded) < 1+size+8 {
		return series.Errorf(series.CodeInvalid, "point block of %d bytes has no complete frame", len(encoded))
	}
	if frameCount > uint64(MaxPoints/columnCount) {
		return series.Errorf(series.CodeTooLarge, "point block has %d frames of %d columns, limit is %d points", frameCount, columnCount, MaxPoints)
	}
	time, rest := int64(binary.LittleEndian.Uint64(encoded[1+size:])), encoded[1+size+8:]
	b.Times = append(b.Times[:0], time)
	for delta := int64(0); uint64(len(b.Times)) < frameCount; {
		var change int64
		if len(rest) > 0 && rest[0] < 0x80 { // Regular times need no call.
			change, size = int64(rest[0]>>1)^-int64(rest[0]&1), 1
		} else {
			change, size = binary.Varint(rest)
		}
		if size <= 0 {
			return series.Errorf(series.CodeInvalid, "point block ends at timestamp %d of %d", len(b.Times), frameCount)
		}
		delta += change
		time += delta
		b.Times, rest = append(b.Times, time), rest[size:]
	}
	b.values, b.offsets = rest, b.offsets[:0]
	return ValidateTimes(b.Times)
}

// ValidateTimes returns an error with CodeInvalid if a timestamp cannot be stored.
func ValidateTimes(times []int64) error {
	if index := slices.Index(times, series.EndOfTime); index >= 0 {
		return series.Errorf(series.CodeInvalid, "times[%d]=%d is outside every half-open interval", index, series.EndOfTime)
	}
	return nil
}

// PointCount returns frames times columns.
func (b *Block) PointCount() int { return len(b.Times) * b.columnCount }

// Measure reads only the header of a valid block. It returns the points in
// columnCount columns, and the memory that Clone takes from an Arena.
func Measure(encoded []byte, columnCount int) (pointCount, cloneBytes int64) {
	if len(encoded) == 0 {
		return 0, 0
	}
	frameCount, _ := binary.Uvarint(encoded[1:])
	cloneBytes = 8 * int64(frameCount)
	if encoded[0] == formatPacked {
		cloneBytes += 4 * int64(columnCount)
	}
	return int64(frameCount) * int64(columnCount), cloneBytes
}

// getValue returns one of values, which are not packed.
func getValue(values []byte, index int, isFloat32 bool) float64 {
	if isFloat32 {
		return float64(math.Float32frombits(binary.LittleEndian.Uint32(values[4*index : 4*index+4])))
	}
	return math.Float64frombits(binary.LittleEndian.Uint64(values[8*index : 8*index+8]))
}

// AppendColumn appends the points of one column.
func (b *Block) AppendColumn(times []int64, values []float64, column int) ([]int64, []float64) {
	start := len(values)
	values = slices.Grow(values, len(b.Times))[:start+len(b.Times)]
	b.DecodeColumns(values[start:], 0, column, column+1)
	return append(times, b.Times...), values
}

// DecodeColumns decodes the columns [start, end). It stores a value at values[(column-start)*stride+frame].
func (b *Block) DecodeColumns(values []float64, stride, start, end int) {
	if b.format == formatPacked {
		for column := start; column < end; column++ {
			b.unpackColumn(values[(column-start)*stride:][:len(b.Times)], column)
		}
		return
	}
	for frame := range b.Times {
		first, position := frame*b.columnCount, frame
		for index := first + start; index < first+end; index++ {
			values[position] = getValue(b.values, index, b.format == formatFloat32)
			position += stride
		}
	}
}

// Frames decodes the given columns, or all if none is given. The result aliases b.Times.
func (b *Block) Frames(columns ...int) Frames {
	if len(columns) == 0 && b.format != formatPacked {
		values := make([]float64, b.PointCount())
		for index := range values {
			values[index] = getValue(b.values, index, b.format == formatFloat32)
		}
		return Frames{Times: b.Times, Values: values, ColumnCount: b.columnCount}
	}
	if len(columns) == 0 {
		for column := range b.columnCount {
			columns = append(columns, column)
		}
	}
	frames := Frames{Times: b.Times, Values: make([]float64, len(b.Times)*len(columns)), ColumnCount: len(columns)}
	var times []int64
	var values []float64
	for index, column := range columns {
		times, values = b.AppendColumn(times[:0], values[:0], column)
		for frame, value := range values {
			frames.Values[frame*len(columns)+index] = value
		}
	}
	return frames
}
