// Package batch encodes point blocks: the timestamps and values that one
// mutation writes to the streams of a layout. A block travels unchanged from
// the client to the journal.
//
// A block is a flags byte, the frame count as a uvarint, the first timestamp
// (8 bytes), the delta of deltas of each later timestamp as a varint, and then
// the values, frame by frame. Integers are little-endian.
package batch

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/phasordb/phasordb/series"
)

// MaxPoints is the limit on frames times columns in one block.
const MaxPoints = 1 << 18

// flagFloat32 marks a block whose values all convert to float32 and back bit
// for bit, and take 4 bytes each.
const flagFloat32 = 1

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
	block := make([]byte, 1, 16+2*len(frames.Times)+4*pointCount)
	block = binary.AppendUvarint(block, uint64(len(frames.Times)))
	block = binary.LittleEndian.AppendUint64(block, uint64(frames.Times[0]))
	var previousDelta int64
	for index := 1; index < len(frames.Times); index++ {
		delta := frames.Times[index] - frames.Times[index-1]
		block = binary.AppendVarint(block, delta-previousDelta)
		previousDelta = delta
	}
	header := len(block)
	block = slices.Grow(block, 4*pointCount)[:header+4*pointCount]
	if putFloat32s(block[header:], frames, columns) {
		block[0] = flagFloat32
		return block
	}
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
	isFloat32   bool
}

// Parse validates encoded as a block of columnCount columns, and aliases it.
func (b *Block) Parse(encoded []byte, columnCount int) error {
	if len(encoded) == 0 || encoded[0] > flagFloat32 {
		return series.Errorf(series.CodeInvalid, "point block is empty or has unknown flags")
	}
	b.isFloat32, b.columnCount = encoded[0] == flagFloat32, columnCount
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
		change, size := binary.Varint(rest)
		if size <= 0 {
			return series.Errorf(series.CodeInvalid, "point block ends at timestamp %d of %d", len(b.Times), frameCount)
		}
		delta += change
		time += delta
		b.Times, rest = append(b.Times, time), rest[size:]
	}
	expected := 8 * b.PointCount()
	if b.isFloat32 {
		expected /= 2
	}
	if len(rest) != expected {
		return series.Errorf(series.CodeInvalid, "point block has %d value bytes, expected %d for %d frames of %d columns", len(rest), expected, frameCount, columnCount)
	}
	b.values = rest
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

// Gather fills values with the values at start, start+stride and so on. The
// index of a value is frame*columnCount + column.
func (b *Block) Gather(values []float64, start, stride int) {
	encoded := b.values
	if b.isFloat32 {
		for index := range values {
			offset := 4 * (start + index*stride)
			values[index] = float64(math.Float32frombits(binary.LittleEndian.Uint32(encoded[offset : offset+4])))
		}
		return
	}
	for index := range values {
		offset := 8 * (start + index*stride)
		values[index] = math.Float64frombits(binary.LittleEndian.Uint64(encoded[offset : offset+8]))
	}
}

// Frames decodes the values. The result aliases b.Times.
func (b *Block) Frames() Frames {
	values := make([]float64, b.PointCount())
	b.Gather(values, 0, 1)
	return Frames{Times: b.Times, Values: values, ColumnCount: b.columnCount}
}
