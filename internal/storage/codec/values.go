package codec

import (
	"encoding/binary"
	"math"
)

// appendValues appends the value column and returns its header flags.
func (w *workspace) appendValues(block []byte, values []float64) ([]byte, byte) {
	if isConstant(values) {
		return appendColumn(block, []int64{orderFloat(values[0], false)}), byte(orderedMapping)
	}
	start := len(block)
	current := selectMapping(values)
	block, flags := w.appendMappedValues(block, values, current)
	// The mapping was selected from a sample. If it misses many values, a more
	// general one may be shorter.
	for len(w.exceptions) > len(values)/16 {
		general, exists := current.generalize()
		if !exists {
			break
		}
		current = general
		end := len(block)
		var generalFlags byte
		if block, generalFlags = w.appendMappedValues(block, values, current); len(block)-end < end-start {
			block, flags = append(block[:start], block[end:]...), generalFlags
		} else {
			block = block[:end]
		}
	}
	return block, flags
}

func isConstant(values []float64) bool {
	firstBits := math.Float64bits(values[0])
	for _, value := range values {
		if math.Float64bits(value) != firstBits {
			return false
		}
	}
	return len(values) > 1
}

// appendMappedValues appends values under one mapping, and sets w.exceptions.
func (w *workspace) appendMappedValues(block []byte, values []float64, m mapping) ([]byte, byte) {
	deltas, corrections := w.deltas[:len(values)], w.corrections[:len(values)]
	w.exceptions = m.mapValues(values, deltas, corrections, w.exceptions[:0])
	flags := byte(m.kind)
	if m.isFloat32 {
		flags |= headerFloat32
	}

	// An exception has a delta of 0. Leading ones take the integer of the first mapped value.
	firstMapped := 0
	for firstMapped < len(w.exceptions) && int(w.exceptions[firstMapped]) == firstMapped {
		firstMapped++
	}
	if firstMapped < len(values) {
		deltas[0], deltas[firstMapped] = deltas[firstMapped], deltas[0]
	}

	block = appendColumn(m.appendParameters(block), deltas)
	if m.kind == scaledMapping {
		block = appendResiduals(block, corrections)
	}
	if len(w.exceptions) > 0 {
		block, flags = appendExceptions(block, values, w.exceptions), flags|headerExceptions
	}
	return block, flags
}

// readValues fills values from the value column.
func (w *workspace) readValues(input *reader, header byte, values []float64) {
	deltas, corrections := w.deltas[:len(values)], w.corrections[:len(values)]
	m := input.readMapping(header)
	input.readColumn(deltas)
	if m.kind == scaledMapping {
		input.readResiduals(corrections)
	}
	if input.err != nil {
		return
	}
	m.restoreValues(values, deltas, corrections)
	if header&headerExceptions != 0 {
		input.readExceptions(values)
	}
}

// appendExceptions appends the values at indexes as runs of equal bits. The runs
// extend to the end of the block.
func appendExceptions(block []byte, values []float64, indexes []uint16) []byte {
	var previousEnd int
	var previousBits uint64
	for len(indexes) > 0 {
		start, length := int(indexes[0]), 1
		valueBits := math.Float64bits(values[start])
		for length < len(indexes) && int(indexes[length]) == start+length && math.Float64bits(values[start+length]) == valueBits {
			length++
		}
		block = binary.AppendUvarint(block, uint64(start-previousEnd))
		if valueBits == previousBits {
			block = binary.AppendUvarint(block, uint64(length-1)<<1)
		} else {
			block = binary.LittleEndian.AppendUint64(binary.AppendUvarint(block, uint64(length-1)<<1|1), valueBits)
		}
		indexes, previousEnd, previousBits = indexes[length:], start+length, valueBits
	}
	return block
}

// readExceptions overwrites the elements of values that are exceptions.
func (r *reader) readExceptions(values []float64) {
	var value float64
	for isFirst := true; r.err == nil && (isFirst || r.offset < r.size); isFirst = false {
		skipCount, run := r.readUvarint(), r.readUvarint()
		if run&1 != 0 {
			value = math.Float64frombits(r.readUint64())
		}
		length := run>>1 + 1
		if skipCount > uint64(len(values)) || length > uint64(len(values))-skipCount {
			r.fail("exception run has skipCount=%d length=%d, but %d values remain", skipCount, length, len(values))
			return
		}
		for index := range length {
			values[skipCount+index] = value
		}
		values = values[skipCount+length:]
	}
}
