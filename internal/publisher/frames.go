package publisher

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/formats/c37118"
	"github.com/phasordb/phasordb/internal/storage/angle"
	"github.com/phasordb/phasordb/series"
)

const (
	// absentDataStatus is the STAT word of a station whose values a concentrator has replaced by markers of absent data.
	absentDataStatus = 0x8000
	// configChangeStatus is the bit of STAT that tells a receiver to request the configuration again.
	configChangeStatus = 0x0400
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
	// samples has one element for each column.
	samples []sample
}

// sample is the stored point that is nearest to the time of a frame.
type sample struct {
	// timeOffset is its time minus that of the frame, in nanoseconds. It applies if exists is set.
	timeOffset int32
	exists     bool
	// isValid says that the body has its value.
	isValid bool
}

// isPreferredTo reports whether s is nearer to the frame than a point at timeOffset, or as near and earlier.
func (s sample) isPreferredTo(timeOffset int32) bool {
	distance, otherDistance := max(s.timeOffset, -s.timeOffset), max(timeOffset, -timeOffset)
	return s.exists && (distance < otherDistance || distance == otherDistance && s.timeOffset < timeOffset)
}

// slotTime is the time of a point relative to a frame. slot is nil if the point belongs to no frame of the buffer.
type slotTime struct {
	slot       *frameSlot
	timeOffset int32
}

func newFrameBuffer(l *layout, nextIndex, slotCount int64) *frameBuffer {
	b := &frameBuffer{layout: l, nextIndex: nextIndex}
	for range slotCount {
		b.slots = append(b.slots, frameSlot{slices.Clone(l.emptyBody), make([]sample, len(l.columns))})
	}
	return b
}

func (b *frameBuffer) findSlot(timestamp int64) slotTime {
	if timestamp < 0 {
		return slotTime{}
	}
	index := b.layout.findNextFrame(max(timestamp-int64(timeTolerance), 0))
	if index < b.nextIndex || index >= b.nextIndex+int64(len(b.slots)) || b.layout.getFrameTime(index)-timestamp > int64(timeTolerance) {
		return slotTime{}
	}
	return slotTime{&b.slots[index%int64(len(b.slots))], int32(timestamp - b.layout.getFrameTime(index))}
}

// storeValue keeps the nearest point of each column, in any order of arrival. A value that its field cannot represent is absent.
func (b *frameBuffer) storeValue(target slotTime, columnIndex int, value float64) {
	slot, column := target.slot, &b.layout.columns[columnIndex]
	if slot == nil || slot.samples[columnIndex].isPreferredTo(target.timeOffset) {
		return
	}
	isValid := column.encodeValue(slot.body[column.position:], value)
	if !isValid {
		b.removeValue(slot, columnIndex)
	}
	slot.samples[columnIndex] = sample{timeOffset: target.timeOffset, exists: true, isValid: isValid}
}

// encodeValue writes the converted value to the start of buffer, and reports whether f can represent it.
func (f *field) encodeValue(buffer []byte, stored float64) bool {
	if f.kind != floatField {
		binary.BigEndian.PutUint16(buffer, uint16(int64(stored)))
		// STAT is the lower half of a longer status word, but each bit of a digital word is a value.
		return series.IsStatusWord(stored) && (f.kind == statusField || stored >= math.MinInt16 && stored <= math.MaxUint16)
	}
	value := stored * f.multiplier
	if f.offset != 0 { // Adding 0 would change -0.
		value += f.offset
	}
	if f.isAngle && float32(math.Abs(value)) > math.Pi {
		value = angle.Wrap(value, angle.RadiansPerTurn)
	}
	binary.BigEndian.PutUint32(buffer, math.Float32bits(float32(value)))
	return !math.IsInf(float64(float32(value)), 0) || math.IsInf(stored, 0)
}

func (b *frameBuffer) removeValue(slot *frameSlot, columnIndex int) {
	column, size := &b.layout.columns[columnIndex], 2
	if column.kind == floatField {
		size = 4
	}
	copy(slot.body[column.position:][:size], b.layout.emptyBody[column.position:])
	slot.samples[columnIndex] = sample{}
}

func (b *frameBuffer) removeInterval(columnIndex int, interval series.Interval) {
	for index := b.nextIndex; index < b.nextIndex+int64(len(b.slots)); index++ {
		slot := &b.slots[index%int64(len(b.slots))]
		if timestamp := b.layout.getFrameTime(index) + int64(slot.samples[columnIndex].timeOffset); timestamp >= interval.Start && timestamp < interval.End {
			b.removeValue(slot, columnIndex)
		}
	}
}

// takeFrame returns the next frame. It flags each station that lacks a value, and calls reportLate, if not nil, with its index.
func (b *frameBuffer) takeFrame(reportLate func(stationIndex int)) []byte {
	l, slot, start := b.layout, &b.slots[b.nextIndex%int64(len(b.slots))], 0
	announcesChange := time.Now().Before(l.announcementEnd)
	for index, end := range l.columnEnds {
		status := &slot.body[l.stations[index].fields[0].position]
		if announcesChange {
			*status |= configChangeStatus >> 8
		}
		if slices.ContainsFunc(slot.samples[start:end], func(s sample) bool { return !s.isValid }) {
			*status |= absentDataStatus >> 8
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
	clear(slot.samples)
	b.nextIndex++
	return encoded
}
