package batch

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"

	"github.com/phasordb/phasordb/series"
)

// The packed form of float32 values has one width byte for each column, then
// the columns, then packedPadding zero bytes. A column is the bits of its first
// value (4 bytes), and the zigzag difference of each later value's bits from its
// predecessor's, in width bits each, filled up to a whole byte. It halves the
// bytes of sensor data on the network and in the journal. See
// journal/decisions/point-block-encoding.md.
const (
	minPackedFrames = 4
	// The padding lets both directions access 8 bytes at any bit position.
	packedPadding = 8
)

func getColumnBytes(frameCount int, width byte) int { return 4 + ((frameCount-1)*int(width)+7)/8 }

// appendPacked returns false if a value is not an exact float32.
func appendPacked(block []byte, frames Frames, columns []int32) ([]byte, bool) {
	frameCount, widths := len(frames.Times), len(block)
	block = append(block, make([]byte, len(columns))...)
	differences := make([]uint32, frameCount)
	for position, column := range columns {
		var first, previous, union uint32
		var inexact uint64
		for frame := range differences {
			value := frames.Values[frame*frames.ColumnCount+int(column)]
			inexact |= math.Float64bits(float64(float32(value))) ^ math.Float64bits(value)
			current := math.Float32bits(float32(value))
			if frame == 0 {
				first, previous = current, current
			}
			difference := int32(current - previous)
			differences[frame] = uint32(difference<<1 ^ difference>>31)
			union, previous = union|differences[frame], current
		}
		if inexact != 0 {
			return block, false
		}
		width := byte(bits.Len32(union))
		block[widths+position] = width
		start, size := len(block), getColumnBytes(frameCount, width)
		block = slices.Grow(block, size+packedPadding)[:start+size]
		binary.LittleEndian.PutUint32(block[start:], first)
		packBits(block[start+4:cap(block)], differences[1:], uint(width))
	}
	return append(block, make([]byte, packedPadding)...), true
}

func packBits(output []byte, values []uint32, width uint) {
	var pending uint64
	var pendingBits, offset uint
	for _, value := range values {
		pending |= uint64(value) << (pendingBits & 7)
		binary.LittleEndian.PutUint64(output[offset:offset+8], pending)
		pendingBits += width
		offset, pending, pendingBits = offset+pendingBits/8, pending>>(pendingBits&56), pendingBits&7
	}
}

// locateColumns sets the offset of each packed column, and returns the size that the values must have.
func (b *Block) locateColumns() (int, error) {
	offset := b.columnCount
	for _, width := range b.values[:min(b.columnCount, len(b.values))] {
		if width > 32 {
			return 0, series.Errorf(series.CodeInvalid, "point block has a column of width %d, limit is 32", width)
		}
		b.offsets = append(b.offsets, uint32(offset))
		offset += getColumnBytes(len(b.Times), width)
	}
	return offset + packedPadding, nil
}

// maxQuadWidth is the width up to which one load covers four differences, at any bit position.
const maxQuadWidth = 14

func (b *Block) unpackColumn(values []float64, column int) {
	input, width := b.values[b.offsets[column]:], uint(b.values[column])&63
	current, mask, position := binary.LittleEndian.Uint32(input), uint64(1)<<width-1, uint(32)
	addDifference := func(word uint64) float64 {
		zigzag := uint32(word & mask)
		current += zigzag>>1 ^ -(zigzag & 1)
		return float64(math.Float32frombits(current))
	}
	loadWord := func() uint64 { return binary.LittleEndian.Uint64(input[position/8:position/8+8]) >> (position & 7) }
	values[0] = addDifference(0)
	values = values[1:]
	for ; width <= maxQuadWidth && len(values) >= 4; values = values[4:] {
		word0 := loadWord()
		word1 := word0 >> width
		word2 := word1 >> width
		word3 := word2 >> width
		values[0], values[1], values[2], values[3] = addDifference(word0), addDifference(word1), addDifference(word2), addDifference(word3)
		position += 4 * width
	}
	for frame := range values {
		values[frame] = addDifference(loadWord())
		position += width
	}
}
