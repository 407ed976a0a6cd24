// Package codec compresses a block of points losslessly, bit for bit.
//
// Times and values are separate columns. Values are mapped to integers, whose
// deltas are predicted, and the residuals are coded in small adaptive groups.
// docs/internals/formats/leaf.md specifies the format. A block has no checksum: the
// structure that contains it has one.
package codec

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
)

// MaxPoints is the largest number of points in a block.
const MaxPoints = 8192

// ErrCorrupt is matched by every error of Decode.
var ErrCorrupt = errors.New("corrupt block")

// The fields of the first byte of a block.
const (
	headerMappingMask   = 0b11
	headerFloat32       = 1 << 2
	headerExceptions    = 1 << 3
	headerIrregularTime = 1 << 4
	headerVersionShift  = 5
	formatVersion       = 1
)

// workspace is the temporary memory of one call of Append or Decode.
type workspace struct {
	deltas      [MaxPoints]int64
	corrections [MaxPoints]int64
	// exceptions holds the indexes of the values that the mapping cannot represent.
	exceptions []uint16
	// block is the encoder's output or the decoder's padded input.
	block      []byte
	timeColumn timeColumn
	// part has the values of DecodePart.
	part []float64
}

var workspaces = sync.Pool{New: func() any { return new(workspace) }}

// Append appends the encoding of the points to buffer and returns the extended
// slice. It panics unless times and values have the same length, from 1 to
// MaxPoints. Any times are stored exactly, but increasing ones compress best.
// It retains no argument, and allocates only to extend buffer.
func Append(buffer []byte, times []int64, values []float64) []byte {
	if len(times) == 0 || len(times) > MaxPoints || len(times) != len(values) {
		panic(fmt.Sprintf("codec.Append: len(times)=%d len(values)=%d, expected equal lengths from 1 to %d",
			len(times), len(values), MaxPoints))
	}
	work := workspaces.Get().(*workspace)
	defer workspaces.Put(work)
	block := binary.AppendUvarint(append(work.block[:0], 0), uint64(len(times)))
	block, timeFlags := work.appendTimes(block, times)
	block, valueFlags := work.appendValues(block, values)
	block[0] = formatVersion<<headerVersionShift | timeFlags | valueFlags
	work.block = block
	return append(buffer, block...)
}

// Decode appends the points of block to times and values, and returns the
// extended slices. After an error, it returns them with their original lengths.
// It never panics, and allocates only to extend times and values.
func Decode(block []byte, times []int64, values []float64) ([]int64, []float64, error) {
	work := workspaces.Get().(*workspace)
	defer workspaces.Put(work)
	input, header, count := work.openBlock(block)
	if input.err != nil {
		return times, values, input.err
	}
	times, values = slices.Grow(times, count), slices.Grow(values, count)
	input.readTimes(header, times[len(times):][:count])
	work.readValues(&input, header, values[len(values):][:count])
	if input.offset != input.size {
		input.fail("%d trailing bytes", input.size-input.offset)
	}
	if input.err != nil {
		return times, values, input.err
	}
	return times[:len(times)+count], values[:len(values)+count], nil
}

// DecodePart fills times and values, which have equal lengths, with the points of block that follow its first skipCount.
// It can stop before the end of block, and so need not notice damage there. It returns the number of all points.
func DecodePart(block []byte, skipCount int, times []int64, values []float64) (pointCount int, _ error) {
	return decodePart(block, 0, skipCount, times, values)
}

// DecodeValues is DecodePart without the times. prefixBytes is the length of the result of VisitTimesWithPrefix.
func DecodeValues(block []byte, prefixBytes, skipCount int, values []float64) (pointCount int, _ error) {
	return decodePart(block, prefixBytes, skipCount, nil, values)
}

func decodePart(block []byte, prefixBytes, skipCount int, times []int64, values []float64) (pointCount int, _ error) {
	work := workspaces.Get().(*workspace)
	defer workspaces.Put(work)
	input, header, count := work.openBlock(block)
	end := skipCount + len(values)
	if end > count {
		input.fail("pointCount=%d, expected at least %d", count, end)
	}
	if input.err != nil {
		return 0, input.err
	}
	if prefixBytes > input.offset {
		input.advance(prefixBytes - input.offset)
	} else {
		input.readTimes(header, work.deltas[:count])
		copy(times, work.deltas[skipCount:end])
	}
	decodedCount := count
	if header&headerExceptions == 0 && mappingKind(header&headerMappingMask) != scaledMapping { // No field follows the residuals.
		decodedCount = min(count, 1+(end+groupSize-2)/groupSize*groupSize)
	}
	if decodedCount == len(values) {
		work.readValues(&input, header, values)
		return count, input.err
	}
	work.part = slices.Grow(work.part[:0], decodedCount)[:decodedCount]
	work.readValues(&input, header, work.part)
	copy(values, work.part[skipCount:])
	return count, input.err
}

// VisitTimes calls visit with the times of block, which are valid only during that call. It does not check the values.
func VisitTimes(block []byte, visit func(times []int64)) error {
	_, err := VisitTimesWithPrefix(block, visit)
	return err
}

// openBlock returns a reader at the time column of block.
func (w *workspace) openBlock(block []byte) (input reader, header byte, count int) {
	w.block = append(append(w.block[:0], block...), make([]byte, windowBytes)...)
	input = reader{padded: w.block, size: len(block)}
	header, pointCount := input.readByte(), input.readUvarint()
	if version := header >> headerVersionShift; version != formatVersion {
		input.fail("version=%d, expected %d", version, formatVersion)
	}
	if pointCount == 0 || pointCount > MaxPoints {
		input.fail("pointCount=%d, expected 1 to %d", pointCount, MaxPoints)
	}
	return input, header, int(pointCount)
}
