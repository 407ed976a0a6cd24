// Package codec compresses a block of points losslessly, bit for bit.
package codec

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"math/bits"
)

// MaxPoints is the largest number of points in a block.
const MaxPoints = 8192

// ErrCorrupt is matched by every error of Decode.
var ErrCorrupt = errors.New("corrupt block")

// Append appends the encoding of 1 to MaxPoints points to buffer and returns
// the extended slice. The times must be strictly increasing.
func Append(buffer []byte, times []int64, values []float64) []byte {
	if len(times) == 0 || len(times) > MaxPoints || len(times) != len(values) {
		panic(fmt.Sprintf("codec.Append: len(times)=%d len(values)=%d, expected equal lengths from 1 to %d", len(times), len(values), MaxPoints))
	}
	buffer = binary.AppendUvarint(buffer, uint64(len(times)))
	var previousTime, previousDelta int64
	var previousBits uint64
	for index, time := range times {
		delta, valueBits := time-previousTime, math.Float64bits(values[index])
		buffer = binary.AppendVarint(buffer, delta-previousDelta)
		buffer = binary.AppendUvarint(buffer, bits.RotateLeft64(valueBits^previousBits, -29))
		previousTime, previousDelta, previousBits = time, delta, valueBits
	}
	return buffer
}

// Decode appends the points of block to times and values.
func Decode(block []byte, times []int64, values []float64) ([]int64, []float64, error) {
	pointCount, size := binary.Uvarint(block)
	if size <= 0 || pointCount == 0 || pointCount > MaxPoints {
		return times, values, fmt.Errorf("decode block: pointCount=%d: %w", pointCount, ErrCorrupt)
	}
	block = block[size:]
	var time, delta int64
	var valueBits uint64
	for range pointCount {
		deltaChange, timeSize := binary.Varint(block)
		difference, valueSize := binary.Uvarint(block[max(timeSize, 0):])
		if timeSize <= 0 || valueSize <= 0 {
			return times, values, fmt.Errorf("decode block: truncated: %w", ErrCorrupt)
		}
		block = block[timeSize+valueSize:]
		delta += deltaChange
		time += delta
		valueBits ^= bits.RotateLeft64(difference, 29)
		times, values = append(times, time), append(values, math.Float64frombits(valueBits))
	}
	return times, values, nil
}
