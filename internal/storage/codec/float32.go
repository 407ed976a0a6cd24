package codec

import "math"

// Nearly all sensor values use the ordered float32 mapping, so it has its own
// loops. For a positive value from 2^-63 to 2^65, the bits of the float64 form
// are those of the float32 form, shifted and offset. The loops test four values
// at a time for that case, and then need no floating-point conversion.
const (
	mantissaShift = 52 - 23
	// The bits of 2^-63 in both forms, and the number of float32 values below 2^65 from there.
	usualBase32 = (127 - 63) << 23
	usualBase64 = (1023 - 63) << 52
	usualCount  = 128 << 23
)

// mapOrderedFloat32 is mapValues for the ordered float32 mapping.
func mapOrderedFloat32(values []float64, deltas []int64, exceptions []uint16) []uint16 {
	deltas = deltas[:len(values)]
	var previous int64
	for index := 0; index < len(values); {
		usualLength, last := mapUsualFloat32(values[index:], deltas[index:], previous)
		index, previous = index+usualLength, last
		for end := min(index+2*groupSize, len(values)); index < end; index++ {
			if value := values[index]; float64(float32(value)) == value {
				integer := orderFloat32(float32(value))
				deltas[index], previous = integer-previous, integer
			} else {
				deltas[index], exceptions = 0, append(exceptions, uint16(index))
			}
		}
	}
	return exceptions
}

// mapUsualFloat32 maps a prefix of values, and returns its length and its last integer.
func mapUsualFloat32(values []float64, deltas []int64, previous int64) (length int, last int64) {
	deltas = deltas[:len(values)]
	previous = (previous - usualBase32) << mantissaShift
	index := 0
	for ; index < len(values)-3; index += 4 {
		a, b := int64(math.Float64bits(values[index]))-usualBase64, int64(math.Float64bits(values[index+1]))-usualBase64
		c, d := int64(math.Float64bits(values[index+2]))-usualBase64, int64(math.Float64bits(values[index+3]))-usualBase64
		if (a|b|c|d)&^((usualCount-1)<<mantissaShift) != 0 {
			break
		}
		deltas[index], deltas[index+1] = (a-previous)>>mantissaShift, (b-a)>>mantissaShift
		deltas[index+2], deltas[index+3] = (c-b)>>mantissaShift, (d-c)>>mantissaShift
		previous = d
	}
	return index, previous>>mantissaShift + usualBase32
}

// restoreOrderedFloat32 is restoreValues for the ordered float32 mapping.
func restoreOrderedFloat32(values []float64, deltas []int64) {
	values = values[:len(deltas)]
	restoreUsual := func(offset int64) float64 { return math.Float64frombits(uint64(offset<<mantissaShift + usualBase64)) }
	offset, index := int64(-usualBase32), 0
	for ; index < len(deltas)-3; index += 4 {
		a := offset + deltas[index]
		b := a + deltas[index+1]
		c := b + deltas[index+2]
		offset = c + deltas[index+3]
		if uint64(a|b|c|offset) < usualCount {
			values[index], values[index+1] = restoreUsual(a), restoreUsual(b)
			values[index+2], values[index+3] = restoreUsual(c), restoreUsual(offset)
		} else {
			values[index], values[index+1] = restoreOrdered(a+usualBase32, true), restoreOrdered(b+usualBase32, true)
			values[index+2], values[index+3] = restoreOrdered(c+usualBase32, true), restoreOrdered(offset+usualBase32, true)
		}
	}
	for ; index < len(deltas); index++ {
		offset += deltas[index]
		values[index] = restoreOrdered(offset+usualBase32, true)
	}
}
