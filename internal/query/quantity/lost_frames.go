package quantity

import (
	"math"
	"slices"

	"github.com/phasordb/phasordb/internal/storage/gaprule"
	"github.com/phasordb/phasordb/internal/storage/summary"
	"github.com/phasordb/phasordb/series"
)

const (
	// maxClockError is the fraction by which a stream can be faster than a rate and still count as having it.
	maxClockError = 0.002
	// estimateBandwidth, a fraction of the result's rate, is slightly above the passband of the filter.
	estimateBandwidth = 0.36
	// The regularization of an estimate grows from minRegularization until the absolute weights sum to at most maxEstimateGain.
	minRegularization = 1e-4
	maxEstimateGain   = 8
	// Values contain a step if one change is minStepFraction of all changes, and a trend if their net change is minTrendFraction.
	minStepFraction  = 0.25
	minTrendFraction = 0.8
	// A prediction replaces the estimate of the passband if they differ by minStandardErrors.
	minStandardErrors = 3
	// maxLeakage is the share of an oscillation that an uncertain estimate may add to a row.
	maxLeakage = 0.003
)

// measurePeriod returns the sample period around the point, and whether it is certainly below limit despite rounded times.
func (n *neighborhood) measurePeriod(limit float64) (period float64, isBelow bool) {
	distances := make([]float64, 0, 2*gaprule.NeighborCount+1)
	for index := 1; index < len(n.Times); index++ {
		distances = append(distances, float64(uint64(n.Times[index]-n.Times[index-1])))
	}
	slices.Sort(distances)
	median := distances[(len(distances)-1)/2]
	regular := slices.DeleteFunc(distances, func(distance float64) bool { return math.Round(distance/median) != 1 })
	var total float64
	for _, distance := range regular {
		total += distance
	}
	// The errors of the times cancel within each sequence of regular distances.
	count, jitter := float64(len(regular)), regular[len(regular)-1]-regular[0]
	sequenceCount := float64(len(distances) - len(regular) + 1)
	upperBound := min((total+jitter*sequenceCount)/count, regular[len(regular)-1])
	return total / count, upperBound < limit*(1-maxClockError)
}

// selectEvidence returns the finite points that no gap separates from the point, with their angles unwrapped.
func (n *neighborhood) selectEvidence(period, fullTurn float64) (evidence neighborhood) {
	angles := newUnwrapper(fullTurn)
	for index, value := range n.Values {
		if index > 0 && index != n.index && float64(n.Times[index]-n.Times[index-1]) > (gaprule.GapFactor+1)*period {
			if index > n.index {
				break
			}
			evidence.Points = series.Points{}
		}
		if index == n.index {
			evidence.index = len(evidence.Times)
		}
		if summary.IsFinite(value) {
			evidence.Times, evidence.Values = append(evidence.Times, n.Times[index]), append(evidence.Values, angles.unwrapAngle(value))
		}
	}
	return evidence
}

// estimateLostFrames returns count evenly spaced points between the point and its predecessor. They continue the
// frequencies of the passband, but next to a step they stay between those two, so that they add no overshoot.
func (n *neighborhood) estimateLostFrames(count int, rate Rate) []series.Point {
	startTime, startValue, end := n.Times[n.index-1], n.Values[n.index-1], n.getPoint()
	distance := float64(end.Time - startTime)
	period, slope := distance/float64(count+1), (end.Value-startValue)/distance
	hasStep, hasTrend := n.classifyChanges(period)
	frames, distances := make([]series.Point, count), make([]float64, len(n.Times))
	for frame := range frames {
		offset := math.Round(float64(frame+1) * period)
		for index, pointTime := range n.Times {
			distances[index] = (float64(pointTime-startTime) - offset) / rate.getPeriod()
		}
		value := startValue + slope*offset
		for index, weight := range computeEstimateWeights(distances) {
			value += weight * (n.Values[index] - startValue - slope*float64(n.Times[index]-startTime))
		}
		if hasStep || hasTrend {
			value = min(max(value, min(startValue, end.Value)), max(startValue, end.Value))
		}
		frames[frame] = series.Point{Time: startTime + int64(offset), Value: value}
	}
	return frames
}

// predictLostFrames corrects frames, the result of estimateLostFrames, by the frequencies above the passband.
// history has the samples before the point. It returns false if the samples follow no predictor.
func (n *neighborhood) predictLostFrames(frames []series.Point, history series.Points, period, fullTurn float64) bool {
	samples := series.Points{Times: slices.Concat(history.Times, n.Times[n.index:]), Values: slices.Concat(history.Values, n.Values[n.index:])}
	angles := newUnwrapper(fullTurn)
	for index, value := range samples.Values {
		samples.Values[index] = angles.unwrapAngle(value)
	}
	grid, positions := newFrameGrid(samples, period)
	end := positions[len(history.Times)]
	fitted := grid.fitPredictor()
	if fitted == nil {
		return false
	}
	standardError, isConfirmed := fitted.estimateLostValues(grid, end-len(frames))
	if hasStep, _ := n.classifyChanges(period); hasStep || !isConfirmed {
		return false
	}
	for index, value := range grid.values[end-len(frames) : end] {
		value += n.getPoint().Value - grid.values[end]
		if math.Abs(value-frames[index].Value) > minStandardErrors*standardError {
			frames[index].Value = value
		}
	}
	return true
}

// measureOscillation returns the typical distance of a sample from the line through its neighbors, as a fraction of the
// amplitude around the trend. It is 0 for a step or a pulse, which changes few samples.
func (n *neighborhood) measureOscillation() float64 {
	computeDistance := func(first, index, last int) float64 {
		fraction := float64(n.Times[index]-n.Times[first]) / float64(n.Times[last]-n.Times[first])
		return n.Values[index] - n.Values[first] - fraction*(n.Values[last]-n.Values[first])
	}
	var distances []float64
	var lowest, highest float64
	last := len(n.Times) - 1
	for index := 1; index < last; index++ {
		distances = append(distances, math.Abs(computeDistance(index-1, index, index+1)))
		lowest, highest = min(lowest, computeDistance(0, index, last)), max(highest, computeDistance(0, index, last))
	}
	// Rounded times move the samples of a ramp.
	timeError := 2 * float64(maxTimeError) * math.Abs(n.Values[last]-n.Values[0]) / float64(n.Times[last]-n.Times[0])
	slices.Sort(distances)
	if len(distances) == 0 || distances[len(distances)/2] <= timeError {
		return 0
	}
	return 2 * distances[len(distances)/2] / (highest - lowest)
}

func (n *neighborhood) classifyChanges(period float64) (hasStep, hasTrend bool) {
	var total, largest float64
	for index := 1; index < len(n.Values); index++ {
		change := math.Abs(n.Values[index] - n.Values[index-1])
		total += change
		largest = max(largest, change*min(period/float64(n.Times[index]-n.Times[index-1]), 1))
	}
	return largest >= minStepFraction*total, math.Abs(n.Values[len(n.Values)-1]-n.Values[0]) >= minTrendFraction*total
}

// computeEstimateWeights returns the weights of the least-squares estimate of a band-limited signal from its samples at distances.
func computeEstimateWeights(distances []float64) []float64 {
	correlate := func(distance float64) float64 {
		if phase := 2 * math.Pi * estimateBandwidth * distance; phase != 0 {
			return math.Sin(phase) / phase
		}
		return 1
	}
	equations := make([][]float64, len(distances))
	for regularization := minRegularization; ; regularization *= 10 {
		for row, distance := range distances {
			equations[row] = slices.Grow(equations[row][:0], len(distances)+1)
			for _, other := range distances {
				equations[row] = append(equations[row], correlate(distance-other))
			}
			equations[row][row] += regularization
			equations[row] = append(equations[row], correlate(distance))
		}
		weights, gain := solveEquations(equations), 0.0
		for _, weight := range weights {
			gain += math.Abs(weight)
		}
		if gain <= maxEstimateGain {
			return weights
		}
	}
}

// solveEquations solves a positive definite system, whose rows end with their right-hand sides. It modifies them.
func solveEquations(equations [][]float64) []float64 {
	for pivot, pivotRow := range equations {
		for index, row := range equations {
			if factor := row[pivot] / pivotRow[pivot]; index != pivot {
				for column := pivot; column < len(row); column++ {
					row[column] -= factor * pivotRow[column]
				}
			}
		}
	}
	solution := make([]float64, len(equations))
	for index, row := range equations {
		solution[index] = row[len(equations)] / row[index]
	}
	return solution
}
