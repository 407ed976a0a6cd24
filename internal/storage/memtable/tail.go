package memtable

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/phasordb/phasordb/internal/platform/wire"
	"github.com/phasordb/phasordb/series"
)

// A tail is an in-memory log of points in arrival order, never stored. A point
// starts with 40 bits: a 5-bit tag and the high 35 bits of the value, which are
// all that a float32 sets. The low 4 bits of the tag are the change of the time
// difference plus changeBias, or an escape to a field that follows. tagLowBits
// adds a last field with the other 29 bits of the value.
const (
	tagBits           = 5
	tagLowBits        = 16
	changeBias        = 7
	escapeInt32       = 14
	escapeInt64       = 15
	lowValueBits      = 29
	lowValueMask      = 1<<lowValueBits - 1
	minPointBytes     = 5
	maxTailPointBytes = minPointBytes + 8 + 4
)

// encodeTail writes points that follow one with lastTime and lastDifference, while output has maxTailPointBytes left.
func encodeTail(output []byte, times []int64, values []float64, lastTime, lastDifference int64) (sizeBytes, pointCount int) {
	values = values[:len(times)]
	for index, time := range times {
		if sizeBytes > len(output)-maxTailPointBytes {
			return sizeBytes, index
		}
		point := (*[maxTailPointBytes]byte)(output[sizeBytes:])
		change, valueBits := time-lastTime-lastDifference, math.Float64bits(values[index])
		lastTime, lastDifference = time, time-lastTime
		code, size := uint64(change+changeBias), minPointBytes
		if code|valueBits&lowValueMask<<tagBits < escapeInt32 {
			binary.LittleEndian.PutUint64(point[:], valueBits>>(lowValueBits-tagBits)|code)
			sizeBytes += minPointBytes
			continue
		}
		switch {
		case code < escapeInt32:
		case change == int64(int32(change)):
			code, size = escapeInt32, size+4
		default:
			code, size = escapeInt64, size+8
		}
		lowBits := uint32(valueBits & lowValueMask)
		if lowBits != 0 {
			code |= tagLowBits
		}
		binary.LittleEndian.PutUint64(point[:], valueBits>>lowValueBits<<tagBits|code)
		binary.LittleEndian.PutUint64(point[minPointBytes:], uint64(change))
		if lowBits != 0 {
			binary.LittleEndian.PutUint32(point[size:], lowBits)
			size += 4
		}
		sizeBytes += size
	}
	return sizeBytes, len(times)
}

// decodeTail fills times and values, whose length is the point count of tail.
func decodeTail(tail []byte, times []int64, values []float64) {
	var time, difference int64
	values = values[:len(times)]
	wire.Prefetch(tail)
	offset := 0
	for index := range times {
		point := (*[minPointBytes]byte)(tail[offset : offset+minPointBytes])
		tag := int64(point[0] & (1<<tagBits - 1))
		valueBits := uint64(binary.LittleEndian.Uint32(point[1:]))<<32 | uint64(point[0]>>tagBits)<<lowValueBits
		offset += minPointBytes
		if tag < escapeInt32 {
			difference += tag - changeBias
		} else {
			switch code := tag & (tagLowBits - 1); code {
			case escapeInt32:
				difference += int64(int32(binary.LittleEndian.Uint32(tail[offset:])))
				offset += 4
			case escapeInt64:
				difference += int64(binary.LittleEndian.Uint64(tail[offset:]))
				offset += 8
			default:
				difference += code - changeBias
			}
			if tag&tagLowBits != 0 {
				valueBits |= uint64(binary.LittleEndian.Uint32(tail[offset:]))
				offset += 4
			}
		}
		time += difference
		times[index], values[index] = time, math.Float64frombits(valueBits)
	}
}

// countAscending returns the length of the strictly increasing prefix of times.
func countAscending(times []int64) int {
	index := 1
	for ; index < len(times)-3; index += 4 {
		if t := (*[5]int64)(times[index-1:]); t[1] <= t[0] || t[2] <= t[1] || t[3] <= t[2] || t[4] <= t[3] {
			break
		}
	}
	for ; index < len(times); index++ {
		if times[index] <= times[index-1] {
			return index
		}
	}
	return len(times)
}

// countLate returns the number of times that do not exceed all earlier ones. times must not be empty.
func countLate(times []int64) (lateCount int) {
	latest := times[0]
	for _, time := range times[1:] {
		if time <= latest {
			lateCount++
		}
		latest = max(latest, time)
	}
	return lateCount
}

// sortPoints sorts in place and keeps the last value for each time. It sorts
// only the points that arrived out of order, and merges them into the others.
func sortPoints(times []int64, values []float64) series.Points {
	orderedCount := countAscending(times)
	if orderedCount == len(times) {
		return series.Points{Times: times, Values: values}
	}
	type latePoint struct {
		time    int64
		value   float64
		arrival int
	}
	late := slices.Grow(make([]latePoint, 0, 32), countLate(times[orderedCount-1:]))
	// Each ascending sequence is reversed. Batches that arrive from the newest to the oldest are then sorted already.
	sequenceStart := 0
	for index := orderedCount; index < len(times); index++ {
		if times[index] > times[orderedCount-1] {
			times[orderedCount], values[orderedCount] = times[index], values[index]
			orderedCount++
			continue
		}
		if len(late) > 0 && times[index] <= late[len(late)-1].time {
			slices.Reverse(late[sequenceStart:])
			sequenceStart = len(late)
		}
		late = append(late, latePoint{times[index], values[index], index})
	}
	slices.Reverse(late[sequenceStart:])
	slices.SortFunc(late, func(a, b latePoint) int { return cmp.Or(cmp.Compare(b.time, a.time), b.arrival-a.arrival) })
	late = slices.CompactFunc(late, func(a, b latePoint) bool { return a.time == b.time })
	// Merge from the end. A late point is always newer than an ordered one with its time.
	start := len(times)
	for _, point := range late {
		position, found := slices.BinarySearch(times[:orderedCount], point.time)
		next := position
		if found {
			next++
		}
		start -= orderedCount - next + 1
		copy(times[start+1:], times[next:orderedCount])
		copy(values[start+1:], values[next:orderedCount])
		times[start], values[start], orderedCount = point.time, point.value, position
	}
	start -= orderedCount
	copy(times[start:], times[:orderedCount])
	copy(values[start:], values[:orderedCount])
	return series.Points{Times: times[start:], Values: values[start:]}
}
