package memtable

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/phasordb/phasordb/series"
)

// A tail is an in-memory log of points in arrival order, never stored. A point
// is a tag byte, an optional time field and a value: 5 bytes for a regularly
// sampled float32. Bit 0 of the tag selects a float64 value. The other bits are
// the change of the time difference plus changeBias, or one of the two escapes.
const (
	tagFloat64    = 1
	changeBias    = 63
	escapeInt32   = 126
	escapeInt64   = 127
	maxPointBytes = 17
)

// appendTailPoint needs maxPointBytes of capacity in tail.
func appendTailPoint(tail []byte, change int64, value float64) []byte {
	tagIndex := len(tail)
	switch {
	case uint64(change+changeBias) < escapeInt32:
		tail = append(tail, byte(change+changeBias)<<1)
	case change == int64(int32(change)):
		tail = binary.LittleEndian.AppendUint32(append(tail, escapeInt32<<1), uint32(change))
	default:
		tail = binary.LittleEndian.AppendUint64(append(tail, escapeInt64<<1), uint64(change))
	}
	if narrow := float32(value); math.Float64bits(float64(narrow)) == math.Float64bits(value) {
		return binary.LittleEndian.AppendUint32(tail, math.Float32bits(narrow))
	}
	tail[tagIndex] |= tagFloat64
	return binary.LittleEndian.AppendUint64(tail, math.Float64bits(value))
}

// decodeTail fills times and values, whose length is the point count of tail.
func decodeTail(tail []byte, times []int64, values []float64) {
	var time, difference int64
	values = values[:len(times)]
	offset := 0
	for index := range times {
		tag := tail[offset]
		offset++
		switch {
		case tag>>1 < escapeInt32:
			difference += int64(tag>>1) - changeBias
		case tag>>1 == escapeInt32:
			difference += int64(int32(binary.LittleEndian.Uint32(tail[offset:])))
			offset += 4
		default:
			difference += int64(binary.LittleEndian.Uint64(tail[offset:]))
			offset += 8
		}
		time += difference
		times[index] = time
		if tag&tagFloat64 == 0 {
			values[index] = float64(math.Float32frombits(binary.LittleEndian.Uint32(tail[offset : offset+4])))
			offset += 4
		} else {
			values[index] = math.Float64frombits(binary.LittleEndian.Uint64(tail[offset : offset+8]))
			offset += 8
		}
	}
}

// countAscending returns the length of the strictly increasing prefix of times.
func countAscending(times []int64) int {
	for index := 1; index < len(times); index++ {
		if times[index] <= times[index-1] {
			return index
		}
	}
	return len(times)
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
	late := make([]latePoint, 0, 32)
	for index := orderedCount; index < len(times); index++ {
		if times[index] > times[orderedCount-1] {
			times[orderedCount], values[orderedCount] = times[index], values[index]
			orderedCount++
		} else {
			late = append(late, latePoint{times[index], values[index], index})
		}
	}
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
