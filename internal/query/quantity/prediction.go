package quantity

import (
	"math"
	"slices"

	"github.com/phasordb/phasordb/series"
)

const (
	// A predictor is fitted to at most maxHistoryCount samples before a lost frame, of those within maxHistoryPeriods
	// periods of the result. With filterRadius, that is within the margins of a scan.
	maxHistoryCount   = 96
	maxHistoryPeriods = 28
	// Each tone needs two coefficients of a predictor, and a ramp needs one.
	maxPredictorOrder = 12
	minPredictorOrder = 5
	// minEquationCount is the number of equations that a fit needs for each coefficient.
	minEquationCount = 3
	// The samples around a lost frame confirm a predictor if they give minSpareCount more errors than there are
	// lost frames, and those errors are at most maxErrorRatio times the errors of its fit.
	minSpareCount = 3
	maxErrorRatio = 5
	// ridgeFraction regularizes equations, relative to their diagonal. Its square root is the precision of a predictor.
	ridgeFraction = 1e-12
)

// frameGrid has a value for each sample period. That of a lost frame is an estimate.
type frameGrid struct {
	values []float64
	isLost []bool
}

// newFrameGrid interpolates the lost frames of points linearly. It also returns the position of each point.
func newFrameGrid(points series.Points, period float64) (grid frameGrid, positions []int) {
	for index, value := range points.Values {
		if index > 0 {
			previous, count := points.Values[index-1], math.Round(float64(points.Times[index]-points.Times[index-1])/period)
			for step := 1.0; step < count; step++ {
				grid.values, grid.isLost = append(grid.values, previous+(value-previous)*step/count), append(grid.isLost, true)
			}
		}
		positions = append(positions, len(grid.values))
		grid.values, grid.isLost = append(grid.values, value), append(grid.isLost, false)
	}
	return grid, positions
}

// predictor computes each sample from the preceding ones. It is exact for a few tones of any frequency.
type predictor struct {
	// weights turn consecutive samples into the error of the prediction of the last one.
	weights []float64
	// variance is that of the errors of the fit.
	variance float64
}

// fitPredictor returns the least-squares predictor of the highest order that the samples of g determine, or nil.
func (g frameGrid) fitPredictor() *predictor {
	for order := maxPredictorOrder; order >= minPredictorOrder; order-- {
		if sequences := g.listChanges(order + 1); len(sequences) >= minEquationCount*order {
			return fitChanges(sequences, order)
		}
	}
	return nil
}

// listChanges returns each sequence of count changes between stored samples, both forward and backward in time.
func (g frameGrid) listChanges(count int) (sequences [][]float64) {
	forward, backward := make([]float64, len(g.values)-1), make([]float64, len(g.values)-1)
	for index := range forward {
		forward[index] = g.values[index+1] - g.values[index]
		backward[len(backward)-1-index] = forward[index]
	}
	for start := 0; start+count < len(g.values); start++ {
		if !slices.Contains(g.isLost[start:start+count+1], true) {
			sequences = append(sequences, forward[start:start+count], backward[len(backward)-start-count:][:count])
		}
	}
	return sequences
}

// fitChanges predicts the last element of each of sequences from the others.
func fitChanges(sequences [][]float64, order int) *predictor {
	coefficients, squaredError := solveLeastSquares(sequences, order)
	p := &predictor{weights: make([]float64, order+2), variance: squaredError / float64(len(sequences)-order)}
	for index, coefficient := range append(coefficients, -1) {
		p.weights[index] += coefficient
		p.weights[index+1] -= coefficient
	}
	return p
}

// estimateLostValues replaces the lost values of g around position by those with the least errors of p.
// It returns their standard error, and whether the stored samples there confirm p.
func (p *predictor) estimateLostValues(g frameGrid, position int) (standardError float64, isConfirmed bool) {
	start := max(position-2*len(p.weights), 0)
	values := g.values[start:]
	var lost []int
	for index, isLost := range g.isLost[start:] {
		if isLost {
			lost = append(lost, index)
		}
	}
	var equations [][]float64
	for first := 0; first+len(p.weights) <= len(values); first++ {
		equation := make([]float64, len(lost)+1)
		for column, index := range lost {
			if index >= first && index < first+len(p.weights) {
				equation[column] = p.weights[index-first]
			}
		}
		for offset, weight := range p.weights {
			equation[len(lost)] -= weight * (values[first+offset] - values[first])
		}
		equations = append(equations, equation)
	}
	if len(equations) < len(lost)+minSpareCount {
		return 0, false
	}
	corrections, squaredError := solveLeastSquares(equations, len(lost))
	for column, index := range lost {
		values[index] += corrections[column]
	}
	roundingError := math.Sqrt(ridgeFraction) * (slices.Max(values) - slices.Min(values))
	deviation := math.Sqrt(p.variance) + roundingError
	var squaredWeights float64
	for _, weight := range p.weights {
		squaredWeights += weight * weight
	}
	return deviation / math.Sqrt(squaredWeights), math.Sqrt(squaredError/float64(len(equations)-len(lost))) <= maxErrorRatio*deviation
}

// solveLeastSquares takes equations with unknownCount coefficients, each followed by its right-hand side.
func solveLeastSquares(equations [][]float64, unknownCount int) (solution []float64, squaredError float64) {
	normal, trace := make([][]float64, unknownCount), 0.0
	for row := range normal {
		normal[row] = make([]float64, unknownCount+1)
		for _, equation := range equations {
			for column, coefficient := range equation {
				normal[row][column] += equation[row] * coefficient
			}
		}
		trace += normal[row][row]
	}
	for row := range normal {
		normal[row][row] += max(ridgeFraction*trace/float64(unknownCount), math.SmallestNonzeroFloat64)
	}
	solution = solveEquations(normal)
	for _, equation := range equations {
		difference := equation[unknownCount]
		for column, value := range solution {
			difference -= equation[column] * value
		}
		squaredError += difference * difference
	}
	return solution, squaredError
}
