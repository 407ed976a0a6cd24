package quantity

import "math"

const (
	// A value may be maxDeviations standard deviations from the line of its samples. The center of an oscillation that has half a cycle among them is within 2.1.
	maxDeviations = 3
	// Three samples of a fast oscillation can be on one line.
	minFitCount = 4
	// minResidualFraction is the part of the variance of the values that covers the rounding errors of the sums.
	minResidualFraction = 1e-14
)

// lineFit has the sums of a least-squares line through samples. Their values are relative to reference, which is the first.
type lineFit struct {
	reference, count, distance, value            float64
	squaredDistance, distanceValue, squaredValue float64
}

func (l *lineFit) addSample(distance, value float64) {
	if l.count == 0 {
		l.reference = value
	}
	value -= l.reference
	l.count++
	l.distance += distance
	l.value += value
	l.squaredDistance += distance * distance
	l.distanceValue += distance * value
	l.squaredValue += value * value
}

// limitValue limits value, which belongs to the distance 0, to the scatter of the samples around their line.
func (l *lineFit) limitValue(value float64) float64 {
	meanDistance, mean := l.distance/l.count, l.value/l.count
	covariance, variance := l.distanceValue/l.count-meanDistance*mean, l.squaredValue/l.count-mean*mean
	slope := covariance / (l.squaredDistance/l.count - meanDistance*meanDistance)
	center, margin := l.reference+(mean-slope*meanDistance), maxDeviations*math.Sqrt(max(variance-slope*covariance, minResidualFraction*variance))
	if l.count >= minFitCount && math.Abs(value-center) > margin { // Sums that have overflowed limit nothing.
		return center + math.Copysign(margin, value-center)
	}
	return value
}
