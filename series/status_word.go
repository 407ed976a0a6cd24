package series

import "math"

// BadStatusMask has the bits of the IEEE C37.118 STAT word for a data error (15 and 14) and an unsynchronized clock (13).
const BadStatusMask = 0xE000

// IsStatusWord reports whether value is an integer of up to 32 bits. It accepts a signed word too.
func IsStatusWord(value float64) bool {
	return value == math.Trunc(value) && math.Abs(value) <= math.MaxUint32
}

// IsFlagged reports whether the value of a status stream flags the samples at its time: it has a bit of mask, or is not a status word.
func IsFlagged(status float64, mask uint32) bool {
	return !IsStatusWord(status) || uint32(int64(status))&mask != 0
}
