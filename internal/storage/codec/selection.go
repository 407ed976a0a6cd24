package codec

import "math"

// This file selects a mapping from a sample of the values. A poor selection
// costs space and never correctness, so it can change without a new format version.

const maxSampleCount = 24

// sample holds finite values from across a block, each with its successor.
type sample struct {
	values, successors []float64
	isFloat32          bool
	// maxMagnitude is the largest absolute value in values and successors.
	maxMagnitude float64
}

// getResolution returns an upper bound on the spacing of floating-point numbers in the sample.
func (s *sample) getResolution() float64 {
	if s.isFloat32 {
		return s.maxMagnitude * 0x1p-23
	}
	return s.maxMagnitude * 0x1p-52
}

func selectMapping(values []float64) mapping {
	var valueArray, successorArray [maxSampleCount]float64
	var count, float64Count, signChangeCount int
	var maxMagnitudeBits uint64
	for index, stride := 0, len(values)/maxSampleCount+1; index < len(values); index += stride {
		value, successor := values[index], values[min(index+1, len(values)-1)]
		valueBits, successorBits := math.Float64bits(value), math.Float64bits(successor)
		magnitudeBits := max(valueBits&math.MaxInt64, successorBits&math.MaxInt64)
		if magnitudeBits >= math.Float64bits(math.Inf(1)) {
			continue
		}
		if float64(float32(value)) != value {
			float64Count++
		}
		signChangeCount += int((valueBits ^ successorBits) >> 63)
		maxMagnitudeBits = max(maxMagnitudeBits, magnitudeBits)
		valueArray[count], successorArray[count] = value, successor
		count++
	}
	s := sample{valueArray[:count], successorArray[:count], float64Count <= count/16, math.Float64frombits(maxMagnitudeBits)}
	if decimal, isFound := s.findDecimalMapping(); isFound {
		return decimal
	}
	// The parameters of a scaled mapping are not worth storing for a few values.
	if len(values) >= 2*groupSize {
		if scaled, isFound := s.findScaledMapping(); isFound {
			return scaled
		}
	}
	if signChangeCount > count/8 {
		return mapping{kind: signLastMapping, isFloat32: s.isFloat32}
	}
	return mapping{kind: orderedMapping, isFloat32: s.isFloat32}
}

// findDecimalMapping returns the mapping with the smallest exponent that
// represents nearly all of the sample, if its step exceeds the resolution.
func (s *sample) findDecimalMapping() (mapping, bool) {
	minStep := 2 * s.getResolution()
	if !s.isFloat32 {
		minStep *= 16 // A smaller gain does not justify the division in the decoder.
	}
	maxExponent := -1
	for maxExponent+1 < len(powersOfTen) && powersOfTen[maxExponent+1]*minStep <= 1 {
		maxExponent++
	}
	// One more digit costs 3.3 bits for each value, and an exception about 80 bits.
	maxMissCount := len(s.values) / maxSampleCount
	if maxExponent < 0 || !s.isDecimal(maxExponent, maxMissCount) {
		return mapping{}, false
	}
	if s.isDecimal(maxExponent, 0) {
		maxMissCount = 0
	}
	exponent := 0
	for !s.isDecimal(exponent, maxMissCount) {
		exponent++
	}
	return mapping{kind: decimalMapping, isFloat32: s.isFloat32, exponent: byte(exponent)}, true
}

func (s *sample) isDecimal(exponent, maxMissCount int) bool {
	for _, value := range s.values {
		if _, isExact := mapDecimal(value, powersOfTen[exponent], s.isFloat32); !isExact {
			if maxMissCount--; maxMissCount < 0 {
				return false
			}
		}
	}
	return true
}

// measurement is a non-negative quantity with a bound on its absolute error.
type measurement struct {
	value, uncertainty float64
}

// divide returns the integer nearest to m/divisor, and the remainder.
func (m measurement) divide(divisor measurement) (quotient float64, remainder measurement) {
	quotient = math.RoundToEven(m.value / divisor.value)
	return quotient, measurement{math.Abs(m.value - quotient*divisor.value), m.uncertainty + quotient*divisor.uncertainty}
}

// findCommonStep is Euclid's algorithm with error bounds. It returns false once
// the bounds are too wide to distinguish a multiple of the step from other values.
func findCommonStep(step, multiple measurement) (measurement, bool) {
	if multiple.value <= multiple.uncertainty {
		return step, true
	}
	if step.value == 0 {
		return multiple, true
	}
	for {
		quotient, remainder := multiple.divide(step)
		if !(remainder.uncertainty < step.value/4) { // Also true for NaN.
			return step, false
		}
		if remainder.value > remainder.uncertainty {
			multiple, step = step, remainder
			continue
		}
		if multiple.uncertainty < step.uncertainty*quotient {
			step = measurement{multiple.value / quotient, multiple.uncertainty / quotient}
		}
		return step, true
	}
}

// findScaledMapping returns a mapping if the sample is on a uniform grid, as
// the scaled output of an analog-to-digital converter is.
func (s *sample) findScaledMapping() (mapping, bool) {
	resolution := s.getResolution()
	var step measurement
	var stepCount int
	// Differences between neighbors find the step, and wider ones refine it.
	for index := range 2 * len(s.values) {
		var difference float64
		if index < len(s.values) {
			difference = s.successors[index] - s.values[index]
		} else {
			difference = s.values[index-len(s.values)] - s.values[0]
		}
		var isFound bool
		if step, isFound = findCommonStep(step, measurement{math.Abs(difference), 2 * resolution}); !isFound {
			return mapping{}, false
		}
		if math.Abs(difference) > 2*resolution {
			stepCount++
		}
	}
	if stepCount < maxSampleCount/4 || step.value < 16*resolution {
		return mapping{}, false
	}
	m := mapping{kind: scaledMapping, isFloat32: s.isFloat32, step: step.value, offset: s.values[0], tolerance: step.value / 4}
	quotient, remainder := measurement{s.maxMagnitude, resolution}.divide(step)
	if remainder.value <= remainder.uncertainty && remainder.uncertainty < step.value/4 {
		m.step, m.offset = s.findExactStep(s.maxMagnitude/quotient), 0
	}
	return m, true
}

// findExactStep returns the number near step whose multiples reproduce the most
// values of the sample, so that corrections are rarely needed.
func (s *sample) findExactStep(step float64) float64 {
	if s.isFloat32 { // The mean over the sample is more precise than one float32.
		var valueSum, integerSum float64
		for _, value := range s.values {
			valueSum, integerSum = valueSum+math.Abs(value), integerSum+math.Abs(math.RoundToEven(value/step))
		}
		step = valueSum / max(integerSum, 1)
	}
	bestStep, bestCount := step, 0
	ordered := orderFloat(step, s.isFloat32)
	for _, candidate := range [...]float64{
		step, restoreOrdered(ordered, s.isFloat32), restoreOrdered(ordered-1, s.isFloat32), restoreOrdered(ordered+1, s.isFloat32),
	} {
		var exactCount int
		for _, value := range s.values {
			if applyPrecision(estimateScaled(roundToInteger(value/step), candidate, 0), s.isFloat32) == value {
				exactCount++
			}
		}
		if exactCount > bestCount {
			bestStep, bestCount = candidate, exactCount
		}
	}
	return bestStep
}
