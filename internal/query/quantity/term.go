package quantity

import "slices"

// kernel computes one value for each row from the columns of a quantity's inputs.
// Its result is valid until its next call.
type kernel[T any] func(columns [][]float64) []T

// term is a compiled part of an expression. Exactly one of its kernels is set.
type term struct {
	computeReals   kernel[float64]
	computePhasors kernel[complex128]
	unit           string
	side           side
	isUnwrapped    bool
	angleRange     angleRange
	// input is set if the term is one stream with its calibration, and constant if it is a number.
	input    *input
	constant *float64
	// derived is set if a product or a quotient has determined the unit.
	derived *derivedUnit
	// summands are the streams that the term adds or subtracts, and that therefore have its unit.
	summands []*input
	// unwrapper is set if the term is a call of unwrap().
	unwrapper *unwrapper
}

func newConstant(value float64) term {
	getFirstColumn := func(columns [][]float64) []float64 { return columns[0] }
	computeReals := mapKernel(getFirstColumn, func(float64) float64 { return value })
	return term{constant: &value, angleRange: angleRange{shift: value, extraTurns: -1}, computeReals: computeReals}
}

func mapKernel[T, Result any](operand kernel[T], apply func(T) Result) kernel[Result] {
	var results []Result
	return func(columns [][]float64) []Result {
		values := operand(columns)
		results = slices.Grow(results[:0], len(values))
		for _, value := range values {
			results = append(results, apply(value))
		}
		return results
	}
}

func combineKernels[T, Result any](left, right kernel[T], apply func(T, T) Result) kernel[Result] {
	var results []Result
	return func(columns [][]float64) []Result {
		leftValues, rightValues := left(columns), right(columns)
		results = slices.Grow(results[:0], len(leftValues))
		for row, value := range leftValues {
			results = append(results, apply(value, rightValues[row]))
		}
		return results
	}
}
