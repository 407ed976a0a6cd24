package codec

import (
	"encoding/binary"
	"slices"
)

// Sampled times have few distinct deltas, in a pattern that repeats every second
// or faster and that gaps interrupt. They are coded as LZ77 tokens over the
// deltas. A token is a varint: an argument above a kind of tokenKindBits bits.
const (
	// tokenNear is one delta: the nominal delta plus the zigzag argument.
	tokenNear = iota
	// tokenMultiple is one delta: the nominal delta times the argument, plus a signed varint.
	tokenMultiple
	// tokenCopy repeats earlier deltas. The argument is their count, and a varint distance follows.
	tokenCopy

	tokenKindBits = 2
)

const (
	// maxSearchDistance covers a pattern of one second at up to 256 frames a second.
	maxSearchDistance = 256
	// After fullSearchTokens tokens, the search is limited to shortSearchDistance,
	// which bounds the encoding time of a block with many gaps.
	fullSearchTokens    = 64
	shortSearchDistance = 24
	minCopyLength       = 3
)

// timeColumn is a column and its encoding.
type timeColumn struct {
	times   []int64
	encoded []byte
	flags   byte
}

// appendTimes appends the time column and returns its header flags. The streams of a device
// are encoded one after another and have the same times, so it reuses the previous result.
func (w *workspace) appendTimes(block []byte, times []int64) ([]byte, byte) {
	previous := &w.timeColumn
	if !slices.Equal(previous.times, times) {
		previous.encoded, previous.flags = w.encodeTimes(previous.encoded[:0], times)
		previous.times = append(previous.times[:0], times...)
	}
	return append(block, previous.encoded...), previous.flags
}

func (w *workspace) encodeTimes(block []byte, times []int64) ([]byte, byte) {
	start := len(block)
	block, isComplete := appendTimeTokens(block, times)
	if !isComplete {
		block = block[:start]
	} else if len(block)-start < 32+len(times)/4 {
		return block, 0
	}
	tokensEnd := len(block)
	deltas := w.deltas[:len(times)]
	var previous int64
	for index, time := range times {
		deltas[index], previous = time-previous, time
	}
	block = appendColumn(block, deltas)
	if isComplete && tokensEnd-start <= len(block)-tokensEnd {
		return block[:tokensEnd], 0
	}
	return append(block[:start], block[tokensEnd:]...), headerIrregularTime
}

// appendTimeTokens appends times as tokens. It stops early and returns false if
// the deltas do not repeat.
func appendTimeTokens(block []byte, times []int64) (_ []byte, isComplete bool) {
	block = binary.LittleEndian.AppendUint64(block, uint64(times[0]))
	if len(times) == 1 {
		return block, true
	}
	nominal := times[1] - times[0]
	for index := 2; index < min(len(times), 8); index++ {
		nominal = min(nominal, times[index]-times[index-1])
	}
	block = binary.AppendUvarint(block, uint64(nominal))
	for index, tokenCount := 1, 0; index < len(times); tokenCount++ {
		searchDistance := maxSearchDistance
		if tokenCount >= fullSearchTokens {
			if index < tokenCount+tokenCount/8 {
				return block, false
			}
			searchDistance = shortSearchDistance
		}
		if length, distance := findMatch(times, index, searchDistance, nominal+nominal/2); length >= minCopyLength {
			block = binary.AppendUvarint(block, uint64(length)<<tokenKindBits+tokenCopy)
			block = binary.AppendUvarint(block, uint64(distance))
			index += length
		} else {
			block = appendDeltaToken(block, times[index]-times[index-1], nominal)
			index++
		}
	}
	return block, true
}

func appendDeltaToken(block []byte, delta, nominal int64) []byte {
	const maxArgument = 1 << 40
	var multiple uint64
	if nominal > 0 {
		multiple = uint64((delta+nominal/2)/nominal) % maxArgument
	}
	if difference := encodeZigzag(delta - nominal); multiple == 1 && difference < maxArgument {
		return binary.AppendUvarint(block, difference<<tokenKindBits+tokenNear)
	}
	block = binary.AppendUvarint(block, multiple<<tokenKindBits+tokenMultiple)
	return binary.AppendVarint(block, delta-int64(multiple)*nominal)
}

// findMatch returns a long sequence of deltas that starts with the delta of
// times[start] and that also starts distance deltas earlier. A delta above
// gapDelta is a gap, which is not expected to repeat.
func findMatch(times []int64, start, maxDistance int, gapDelta int64) (bestLength, bestDistance int) {
	target := times[start:]
	// A longer match must contain the delta that ended the best one.
	nextDelta := times[start] - times[start-1]
	for distance := min(start-1, maxDistance); distance > 0 && nextDelta <= gapDelta; distance-- {
		source := times[start-distance-1:]
		if source[bestLength+1]-source[bestLength] != nextDelta {
			continue
		}
		length := countShiftedTimes(target, source[1:], times[start-1]-source[0])
		if length == len(target) {
			return length, distance
		}
		if length > bestLength {
			bestLength, bestDistance, nextDelta = length, distance, target[length]-target[length-1]
		}
		if source[length+1]-source[length] > gapDelta {
			distance -= length // The sources in between reach this gap sooner.
		}
	}
	return bestLength, bestDistance
}

// countShiftedTimes returns the length of the prefix of target that equals source plus shift.
func countShiftedTimes(target, source []int64, shift int64) int {
	source = source[:len(target)]
	index := 0
	for ; index < len(target)-3; index += 4 {
		if target[index]-source[index] != shift || target[index+1]-source[index+1] != shift ||
			target[index+2]-source[index+2] != shift || target[index+3]-source[index+3] != shift {
			break
		}
	}
	for index < len(target) && target[index]-source[index] == shift {
		index++
	}
	return index
}

// readTimes fills times from the time column.
func (r *reader) readTimes(header byte, times []int64) {
	if header&headerIrregularTime == 0 {
		r.readTimeTokens(times)
		return
	}
	r.readColumn(times)
	var time int64
	for index, delta := range times {
		time += delta
		times[index] = time
	}
}

func (r *reader) readTimeTokens(times []int64) {
	times[0] = int64(r.readUint64())
	if len(times) == 1 {
		return
	}
	nominal := int64(r.readUvarint())
	for index := 1; index < len(times) && r.err == nil; {
		token := r.readUvarint()
		switch kind, argument := token&(1<<tokenKindBits-1), token>>tokenKindBits; kind {
		case tokenNear:
			times[index] = times[index-1] + nominal + decodeZigzag(argument)
			index++
		case tokenMultiple:
			times[index] = times[index-1] + nominal*int64(argument) + r.readVarint()
			index++
		case tokenCopy:
			distance := r.readUvarint()
			if argument == 0 || argument > uint64(len(times)-index) || distance == 0 || distance >= uint64(index) {
				r.fail("time copy at index=%d has length=%d distance=%d", index, argument, distance)
				return
			}
			copyDeltas(times[:index+int(argument)], index, int(distance))
			index += int(argument)
		default:
			r.fail("time token has kind=%d", kind)
		}
	}
}

// copyDeltas fills times from start with the deltas that are distance earlier.
func copyDeltas(times []int64, start, distance int) {
	// Doubling the distance keeps a load from waiting for a recent store.
	for ; start < len(times); start, distance = start+distance, 2*distance {
		target := times[start:min(start+distance, len(times))]
		source := times[start-distance:][:len(target)]
		shift := times[start-1] - times[start-1-distance]
		index := 0
		for ; index < len(target)-3; index += 4 {
			target[index], target[index+1] = source[index]+shift, source[index+1]+shift
			target[index+2], target[index+3] = source[index+2]+shift, source[index+3]+shift
		}
		for ; index < len(target); index++ {
			target[index] = source[index] + shift
		}
	}
}
