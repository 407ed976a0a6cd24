package publisher

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/formats/c37118"
	"github.com/phasordb/phasordb/series"
)

const (
	// absentDataStatus is the STAT word of a station whose values a concentrator has replaced by markers of absent data.
	absentDataStatus = 0x8000
	// A sample belongs to a frame if their times differ by at most timeTolerance, because devices round their times.
	timeTolerance = time.Millisecond
	second        = int64(time.Second)
)

// getFrameTime returns the time of a frame. A frame's index counts the periods since the Unix epoch.
func (l *layout) getFrameTime(index int64) int64 {
	return index/l.rate*second + (index%l.rate*second+l.rate/2)/l.rate
}

// findNextFrame returns the index of the first frame that is not before timestamp, which must not be negative.
func (l *layout) findNextFrame(timestamp int64) int64 {
	index := timestamp/second*l.rate + timestamp%second*l.rate/second
	if l.getFrameTime(index) < timestamp {
		index++
	}
	return index
}

// frameBuffer assembles consecutive data frames. It is not safe for concurrent use.
type frameBuffer struct {
	layout *layout
	// nextIndex is that of the next frame to take. The frame with an index is in slots[index%len(slots)].
	nextIndex int64
	slots     []frameSlot
}

type frameSlot struct {
	body []byte
	// isPresent has one element for each column.
	isPresent []bool
}

func newFrameBuffer(l *layout, nextIndex, slotCount int64) *frameBuffer {
	b := &frameBuffer{layout: l, nextIndex: nextIndex}
	for range slotCount {
		b.slots = append(b.slots, frameSlot{slices.Clone(l.emptyBody), make([]bool, len(l.columns))})
	}
	return b
}

// findSlot returns the slot for the samples at timestamp, or nil if no frame of the buffer has that time.
func (b *frameBuffer) findSlot(timestamp int64) *frameSlot {
	if timestamp < 0 {
		return nil
	}
	index := b.layout.findNextFrame(max(timestamp-int64(timeTolerance), 0))
	if index < b.nextIndex || index >= b.nextIndex+int64(len(b.slots)) || b.layout.getFrameTime(index)-timestamp > int64(timeTolerance) {
		return nil
	}
	return &b.slots[index%int64(len(b.slots))]
}

func (b *frameBuffer) storeValue(slot *frameSlot, columnIndex int, value float64) {
	column := &b.layout.columns[columnIndex]
	switch {
	case column.kind == floatField:
		if value *= column.multiplier; column.offset != 0 { // Adding 0 would change -0.
			value += column.offset
		}
		binary.BigEndian.PutUint32(slot.body[column.position:], math.Float32bits(float32(value)))
	case series.IsStatusWord(value):
		binary.BigEndian.PutUint16(slot.body[column.position:], uint16(int64(value)))
	default:
		b.removeValue(slot, columnIndex)
		return
	}
	slot.isPresent[columnIndex] = true
}

func (b *frameBuffer) removeValue(slot *frameSlot, columnIndex int) {
	column, size := &b.layout.columns[columnIndex], 2
	if column.kind == floatField {
		size = 4
	}
	copy(slot.body[column.position:][:size], b.layout.emptyBody[column.position:])
	slot.isPresent[columnIndex] = false
}

func (b *frameBuffer) removeInterval(columnIndex int, interval series.Interval) {
	for index := b.nextIndex; index < b.nextIndex+int64(len(b.slots)); index++ {
		if frameTime := b.layout.getFrameTime(index); frameTime >= interval.Start && frameTime < interval.End {
			b.removeValue(&b.slots[index%int64(len(b.slots))], columnIndex)
		}
	}
}

// takeFrame returns the next frame. It flags each station that lacks a value, and calls reportLate, if not nil, with its index.
func (b *frameBuffer) takeFrame(reportLate func(stationIndex int)) []byte {
	l, slot, start := b.layout, &b.slots[b.nextIndex%int64(len(b.slots))], 0
	for index, end := range l.columnEnds {
		if slices.Contains(slot.isPresent[start:end], false) {
			slot.body[l.stations[index].fields[0].position] |= absentDataStatus >> 8
			if reportLate != nil {
				reportLate(index)
			}
		}
		start = end
	}
	frame := c37118.Frame{
		Type: c37118.TypeData, Version: 1, IDCode: l.idCode,
		Seconds: uint32(b.nextIndex / l.rate), Fraction: uint32(b.nextIndex % l.rate * ticksPerFrame), Body: slot.body,
	}
	encoded := frame.AppendTo(make([]byte, 0, len(slot.body)+c37118.MaxFrameBytes-c37118.MaxBodyBytes))
	copy(slot.body, l.emptyBody)
	clear(slot.isPresent)
	b.nextIndex++
	return encoded
}
