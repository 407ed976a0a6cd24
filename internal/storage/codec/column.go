package codec

import (
	"encoding/binary"
	"math"
)

// An integer column is passed in delta form: element 0 is the first integer,
// and each later element is the difference from its predecessor, modulo 2^64.

// appendColumn appends the integer column deltas, and overwrites it.
func appendColumn(block []byte, deltas []int64) []byte {
	block = binary.AppendVarint(block, deltas[0])
	deltas = deltas[1:]
	divisor := computeCommonDivisor(deltas)
	block = binary.AppendUvarint(block, divisor)
	if divisor == 0 {
		return block
	}
	if divisor > 1 {
		for index := range deltas {
			deltas[index] /= int64(divisor)
		}
	}
	model := fitPredictor(deltas)
	model.subtractPredictions(deltas)
	return appendResiduals(append(block, byte(model.lastWeight), byte(model.secondLastWeight)), deltas)
}

// readColumn fills deltas with an integer column.
func (r *reader) readColumn(deltas []int64) {
	deltas[0] = r.readVarint()
	deltas = deltas[1:]
	divisor := r.readUvarint()
	if divisor == 0 {
		clear(deltas)
		return
	}
	model := predictor{lastWeight: int8(r.readByte()), secondLastWeight: int8(r.readByte())}
	r.readResiduals(deltas)
	model.addPredictions(deltas)
	if divisor > 1 {
		for index := range deltas {
			deltas[index] *= int64(divisor)
		}
	}
}

// computeCommonDivisor returns the greatest common divisor of deltas, or 0 if
// all of them are 0.
func computeCommonDivisor(deltas []int64) uint64 {
	var divisor uint64
	for _, delta := range deltas {
		for remainder := uint64(max(delta, -delta)); remainder != 0; {
			if divisor == 0 {
				divisor = remainder
				break
			}
			if remainder %= divisor; remainder != 0 {
				divisor, remainder = remainder, divisor
			}
		}
		if divisor == 1 {
			break
		}
	}
	return divisor
}

// predictor estimates a delta as a weighted sum of the two previous deltas. The
// weights are in units of 2^-weightShift. The zero value predicts 0.
type predictor struct {
	lastWeight, secondLastWeight int8
}

const weightShift = 5

func predictDelta(last, lastWeight, secondLast, secondLastWeight int64) int64 {
	return (last*lastWeight + (secondLast*secondLastWeight + 1<<(weightShift-1))) >> weightShift
}

func (p predictor) subtractPredictions(deltas []int64) {
	if p == (predictor{}) {
		return
	}
	lastWeight, secondLastWeight := int64(p.lastWeight), int64(p.secondLastWeight)
	var last, secondLast int64
	for index, delta := range deltas {
		deltas[index] = delta - predictDelta(last, lastWeight, secondLast, secondLastWeight)
		last, secondLast = delta, last
	}
}

func (p predictor) addPredictions(residuals []int64) {
	if p == (predictor{}) {
		return
	}
	lastWeight, secondLastWeight := int64(p.lastWeight), int64(p.secondLastWeight)
	var last, secondLast int64
	for index, residual := range residuals {
		last, secondLast = residual+predictDelta(last, lastWeight, secondLast, secondLastWeight), last
		residuals[index] = last
	}
}

// fitPredictor returns a predictor for deltas, or the zero predictor if it
// would gain little. A small sample rejects uncorrelated deltas quickly.
func fitPredictor(deltas []int64) predictor {
	if len(deltas) < groupSize {
		return predictor{}
	}
	if _, _, explained := solveLeastSquares(deltas, 24); explained < 0.12 {
		return predictor{}
	}
	last, secondLast, explained := solveLeastSquares(deltas, 128)
	if explained < 0.12 {
		return predictor{}
	}
	// The sum of the weights extrapolates a constant slope, so it is rounded by itself.
	quantize := func(weight float64) int8 { return int8(math.Round(max(-1.95, min(weight, 1.95)) * (1 << weightShift))) }
	return predictor{quantize(last+secondLast) - quantize(secondLast), quantize(secondLast)}
}

// solveLeastSquares fits the two weights to at most sampleCount deltas, and
// returns the fraction of the energy that they explain. Each equation is scaled
// to unit energy, because outliers would otherwise determine the result.
func solveLeastSquares(deltas []int64, sampleCount int) (lastWeight, secondLastWeight, explained float64) {
	// sumIJ accumulates the product of the deltas at lags I and J.
	var sum00, sum01, sum02, sum11, sum12, sum22 float64
	for index, stride := 2, (len(deltas)/sampleCount+1)|1; index < len(deltas); index += stride {
		lag0, lag1, lag2 := float64(deltas[index]), float64(deltas[index-1]), float64(deltas[index-2])
		scale := 1 / (1 + lag0*lag0 + lag1*lag1 + lag2*lag2)
		scaled0, scaled1 := lag0*scale, lag1*scale
		sum00, sum01, sum02 = sum00+scaled0*lag0, sum01+scaled0*lag1, sum02+scaled0*lag2
		sum11, sum12, sum22 = sum11+scaled1*lag1, sum12+scaled1*lag2, sum22+lag2*scale*lag2
	}
	const ridge = 1e-6 // Keeps the system regular when the deltas are constant.
	sum00, sum11, sum22 = sum00+ridge, sum11+ridge, sum22+ridge
	determinant := sum11*sum22 - sum12*sum12
	lastWeight, secondLastWeight = (sum01*sum22-sum02*sum12)/determinant, (sum02*sum11-sum01*sum12)/determinant
	return lastWeight, secondLastWeight, (lastWeight*sum01 + secondLastWeight*sum02) / sum00
}
