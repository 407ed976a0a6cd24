package codec

import (
	"encoding/binary"
	"math"
	"math/bits"
)

// mappingKind is a way to represent floating-point values as integers.
type mappingKind byte

const (
	// orderedMapping uses the bits of the value, arranged in numeric order.
	orderedMapping mappingKind = iota
	// signLastMapping uses the bits of the magnitude followed by the sign, so that
	// noise around zero has small deltas.
	signLastMapping
	// decimalMapping represents integer / 10^exponent.
	decimalMapping
	// scaledMapping represents integer*step + offset, plus a correction in units
	// in the last place.
	scaledMapping
)

// mapping converts between values and integers. A value that it cannot
// represent exactly is an exception. So is NaN, which would disturb the deltas.
type mapping struct {
	kind mappingKind
	// isFloat32 is set if the values are rounded to float32.
	isFloat32    bool
	exponent     byte
	step, offset float64
	// tolerance is the largest error that the encoder codes as a correction.
	tolerance float64
}

// powersOfTen holds the powers that are exact in float64.
var powersOfTen = [...]float64{
	1, 1e1, 1e2, 1e3, 1e4, 1e5, 1e6, 1e7, 1e8, 1e9, 1e10, 1e11, 1e12, 1e13, 1e14, 1e15, 1e16, 1e17, 1e18, 1e19, 1e20, 1e21, 1e22,
}

// generalize returns the next mapping that represents more values, if one exists.
func (m mapping) generalize() (mapping, bool) {
	if m.kind >= decimalMapping {
		return mapping{isFloat32: m.isFloat32}, true
	}
	return mapping{kind: m.kind}, m.isFloat32
}

func (m mapping) appendParameters(block []byte) []byte {
	switch m.kind {
	case decimalMapping:
		return append(block, m.exponent)
	case scaledMapping:
		block = binary.LittleEndian.AppendUint64(block, math.Float64bits(m.step))
		return binary.LittleEndian.AppendUint64(block, math.Float64bits(m.offset))
	default:
		return block
	}
}

func (r *reader) readMapping(header byte) mapping {
	m := mapping{kind: mappingKind(header & headerMappingMask), isFloat32: header&headerFloat32 != 0}
	switch m.kind {
	case decimalMapping:
		if m.exponent = r.readByte(); int(m.exponent) >= len(powersOfTen) {
			r.fail("decimal exponent=%d, expected at most %d", m.exponent, len(powersOfTen)-1)
		}
	case scaledMapping:
		m.step, m.offset = math.Float64frombits(r.readUint64()), math.Float64frombits(r.readUint64())
	}
	return m
}

// mapValues fills deltas with the integer column of values, and appends the
// indexes of the exceptions. Only scaledMapping fills corrections.
func (m mapping) mapValues(values []float64, deltas, corrections []int64, exceptions []uint16) []uint16 {
	var previous int64
	deltas = deltas[:len(values)]
	if m.kind == orderedMapping && m.isFloat32 {
		return mapOrderedFloat32(values, deltas, exceptions)
	}
	kind, isFloat32, power, inverseStep := m.kind, m.isFloat32, powersOfTen[m.exponent], 1/m.step
	for index, value := range values {
		var integer int64
		isMapped := applyPrecision(value, isFloat32) == value
		switch kind {
		case orderedMapping:
			integer = orderFloat(value, false)
		case signLastMapping:
			integer = moveSignLast(value, isFloat32)
		case decimalMapping:
			integer, isMapped = mapDecimal(value, power, isFloat32)
		case scaledMapping:
			integer = roundToInteger((value - m.offset) * inverseStep)
			estimate := estimateScaled(integer, m.step, m.offset)
			corrections[index] = 0
			if isMapped = isMapped && math.Abs(estimate-value) <= m.tolerance; isMapped {
				corrections[index] = orderFloat(value, isFloat32) - orderFloat(estimate, isFloat32)
			}
		}
		if !isMapped {
			integer, exceptions = previous, append(exceptions, uint16(index))
		}
		deltas[index], previous = integer-previous, integer
	}
	return exceptions
}

// restoreValues is the inverse of mapValues, apart from the exceptions.
func (m mapping) restoreValues(values []float64, deltas, corrections []int64) {
	var integer int64
	values = values[:len(deltas)]
	switch isFloat32 := m.isFloat32; m.kind {
	case orderedMapping:
		if isFloat32 {
			restoreOrderedFloat32(values, deltas)
			return
		}
		for index, delta := range deltas {
			integer += delta
			values[index] = restoreOrdered(integer, false)
		}
	case signLastMapping:
		for index, delta := range deltas {
			integer += delta
			values[index] = restoreSignLast(integer, isFloat32)
		}
	case decimalMapping:
		power := powersOfTen[m.exponent]
		for index, delta := range deltas {
			integer += delta
			values[index] = applyPrecision(float64(integer)/power, isFloat32)
		}
	case scaledMapping:
		for index, delta := range deltas {
			integer += delta
			estimate := estimateScaled(integer, m.step, m.offset)
			values[index] = restoreOrdered(orderFloat(estimate, isFloat32)+corrections[index], isFloat32)
		}
	}
}

func applyPrecision(value float64, isFloat32 bool) float64 {
	if isFloat32 {
		return float64(float32(value))
	}
	return value
}

// roundToInteger returns the nearest integer if the magnitude of value is below
// 2^51, and an arbitrary integer otherwise.
func roundToInteger(value float64) int64 {
	const bias = 3 << 51
	return int64(math.Float64bits(value+bias) - math.Float64bits(bias))
}

func mapDecimal(value, power float64, isFloat32 bool) (integer int64, isExact bool) {
	integer = roundToInteger(value * power)
	return integer, math.Float64bits(applyPrecision(float64(integer)/power, isFloat32)) == math.Float64bits(value)
}

func estimateScaled(integer int64, step, offset float64) float64 {
	// The outer conversion forbids a fused multiply-add, whose result would
	// depend on the processor.
	return float64(float64(integer)*step) + offset
}

func orderFloat32(value float32) int64 {
	signed := int32(math.Float32bits(value))
	return int64(signed ^ signed>>31&math.MaxInt32)
}

func orderFloat(value float64, isFloat32 bool) int64 {
	if isFloat32 {
		return orderFloat32(float32(value))
	}
	signed := int64(math.Float64bits(value))
	return signed ^ signed>>63&math.MaxInt64
}

func restoreOrdered(integer int64, isFloat32 bool) float64 {
	if isFloat32 {
		signed := int32(integer)
		return float64(math.Float32frombits(uint32(signed ^ signed>>31&math.MaxInt32)))
	}
	return math.Float64frombits(uint64(integer ^ integer>>63&math.MaxInt64))
}

func moveSignLast(value float64, isFloat32 bool) int64 {
	if isFloat32 {
		return int64(bits.RotateLeft32(math.Float32bits(float32(value)), 1))
	}
	return int64(bits.RotateLeft64(math.Float64bits(value), 1))
}

func restoreSignLast(integer int64, isFloat32 bool) float64 {
	if isFloat32 {
		return float64(math.Float32frombits(bits.RotateLeft32(uint32(integer), -1)))
	}
	return math.Float64frombits(bits.RotateLeft64(uint64(integer), -1))
}
