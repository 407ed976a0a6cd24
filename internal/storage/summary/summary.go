// Package summary computes and merges the statistics of consecutive points.
package summary

import "math"

// If a value reaches largeMagnitude, Sum and SquaredDeviation describe the
// values multiplied by largeScale, so that neither can overflow.
const (
	largeMagnitude = 0x1p470
	largeScale     = 0x1p-560
)

// Summary describes consecutive points of one stream. The zero value describes
// no points.
type Summary struct {
	First, Last int64  // The times of the first and the last point.
	MaxGap      uint64 // The largest difference between consecutive times.
	Count       uint64 // All points.
	NonFinite   uint64 // The NaN and infinite points, which the fields below omit.
	// Conflicts counts the points at whose times runs have different values. All other fields describe the preferred ones.
	Conflicts uint64
	// TimeDigest is set by a flush, from format version 5.
	TimeDigest TimeDigest
	Min, Max   float64
	// Sum and SquaredDeviation (the sum of squared differences from the mean)
	// are scaled for very large values: use Mean and StandardDeviation.
	Sum, SquaredDeviation float64
}

// Compute summarizes one or more points with strictly increasing times.
func Compute(times []int64, values []float64) Summary {
	s := summarizeValues(values)
	if isLarge(s.Min, s.Max) || math.IsNaN(s.Sum) {
		s = summarizeExtremeValues(values)
	}
	s.First, s.Last, s.MaxGap, s.Count = times[0], times[len(times)-1], FindMaxGap(times), uint64(len(times))
	return s
}

// FindMaxGap returns the largest difference between consecutive times.
func FindMaxGap(times []int64) uint64 {
	previous, maxGap := times[0], uint64(0)
	for ; len(times) >= 4; times = times[4:] {
		a, b, c, d := uint64(times[0]-previous), uint64(times[1]-times[0]), uint64(times[2]-times[1]), uint64(times[3]-times[2])
		if a > maxGap || b > maxGap || c > maxGap || d > maxGap { // It is rare, so branches beat conditional moves.
			maxGap = max(a, b, c, d)
		}
		previous = times[3]
	}
	for _, time := range times {
		maxGap, previous = max(maxGap, uint64(time-previous)), time
	}
	return maxGap
}

// summarizeValues needs one pass. Deviations are taken from the first value,
// which bounds the relative error of SquaredDeviation by len(values) roundings.
func summarizeValues(values []float64) Summary {
	origin := values[0]
	minimum, maximum := int64(math.MaxInt64), int64(math.MinInt64)
	var sum, offsetSum, squareSum float64
	for _, value := range values {
		key := flipNegative(int64(math.Float64bits(value))) // Integer comparisons need no branch.
		minimum, maximum = min(minimum, key), max(maximum, key)
		offset := value - origin
		sum += value
		offsetSum += offset
		squareSum += offset * offset
	}
	deviation := squareSum - offsetSum*(offsetSum/float64(len(values)))
	return Summary{Sum: sum, SquaredDeviation: max(deviation, 0),
		Min: math.Float64frombits(uint64(flipNegative(minimum))), Max: math.Float64frombits(uint64(flipNegative(maximum)))}
}

// flipNegative maps the bits of a float64 to an integer with the same order, and back.
func flipNegative(bits int64) int64 { return bits ^ int64(uint64(bits>>63)>>1) }

// summarizeExtremeValues handles NaN, infinities and values that need scaling.
func summarizeExtremeValues(values []float64) Summary {
	finite := make([]float64, 0, len(values))
	for _, value := range values {
		if IsFinite(value) {
			finite = append(finite, value)
		}
	}
	var s Summary
	if len(finite) > 0 {
		s = summarizeValues(finite)
	}
	if isLarge(s.Min, s.Max) {
		for index := range finite {
			finite[index] *= largeScale
		}
		scaled := summarizeValues(finite)
		s.Sum, s.SquaredDeviation = scaled.Sum, scaled.SquaredDeviation
	}
	s.NonFinite = uint64(len(values) - len(finite))
	return s
}

// IsFinite reports whether value is neither NaN nor infinite.
func IsFinite(value float64) bool { return math.Abs(value) <= math.MaxFloat64 }

func isLarge(minimum, maximum float64) bool {
	return minimum <= -largeMagnitude || maximum >= largeMagnitude
}

// FiniteCount returns the number of points that Min, Max and Mean describe.
func (s *Summary) FiniteCount() uint64 { return s.Count - s.NonFinite }

// Extend adds the points of next, which must all be later than s.Last.
func (s *Summary) Extend(next *Summary) {
	if s.Count == 0 {
		*s = *next
		return
	}
	switch {
	case next.FiniteCount() == 0:
	case s.FiniteCount() == 0:
		s.Min, s.Max, s.Sum, s.SquaredDeviation = next.Min, next.Max, next.Sum, next.SquaredDeviation
	default:
		s.mergeValues(next)
	}
	s.MaxGap = max(s.MaxGap, next.MaxGap, uint64(next.First-s.Last))
	s.Last = next.Last
	s.Count += next.Count
	s.NonFinite += next.NonFinite
	s.Conflicts += next.Conflicts
	s.TimeDigest = s.TimeDigest.Add(next.TimeDigest)
}

// mergeValues is the pairwise variance update of Chan, Golub and LeVeque.
func (s *Summary) mergeValues(next *Summary) {
	nextSum, nextDeviation := next.Sum, next.SquaredDeviation
	if large, nextLarge := isLarge(s.Min, s.Max), isLarge(next.Min, next.Max); large && !nextLarge {
		nextSum, nextDeviation = nextSum*largeScale, nextDeviation*largeScale*largeScale
	} else if nextLarge && !large {
		s.Sum, s.SquaredDeviation = s.Sum*largeScale, s.SquaredDeviation*largeScale*largeScale
	}
	count, nextCount := float64(s.FiniteCount()), float64(next.FiniteCount())
	difference := nextSum/nextCount - s.Sum/count
	s.SquaredDeviation += nextDeviation + difference*difference*(count*nextCount/(count+nextCount))
	s.Sum += nextSum
	s.Min, s.Max = min(s.Min, next.Min), max(s.Max, next.Max)
}

func (s *Summary) removeScale(value float64) float64 {
	if isLarge(s.Min, s.Max) {
		return value / largeScale
	}
	return value
}

// Mean returns the mean of the finite values, or NaN if there are none.
func (s *Summary) Mean() float64 {
	return min(max(s.removeScale(s.Sum/float64(s.FiniteCount())), s.Min), s.Max)
}

// StandardDeviation returns the population standard deviation of the finite
// values, or NaN if there are none.
func (s *Summary) StandardDeviation() float64 {
	// Half of the range is an upper bound, and removes rounding error from constants.
	return min(s.removeScale(math.Sqrt(s.SquaredDeviation/float64(s.FiniteCount()))), s.Max/2-s.Min/2)
}
