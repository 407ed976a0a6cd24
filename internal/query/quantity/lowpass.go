package quantity

import (
	"math"
	"math/cmplx"
	"slices"

	"github.com/phasordb/phasordb/series"
)

// The filter is a sinc with a Kaiser window. Its distances are in periods of the result, and its frequencies are
// fractions of that rate. It passes frequencies up to 0.33 within 1%, and reduces those from 0.5 to below 0.5%.
const (
	filterRadius = 10
	filterCutoff = 0.4125
	windowShape  = 5.5
	// A result exceeds the range of its samples by at most this fraction of their summed changes, which limits only steps.
	// The sinc alone overshoots by up to 12% at a rate close to that of the samples.
	maxOvershoot = 0.089
	// The slope at a result is fitted to the samples within slopeRadius.
	slopeRadius         = 2
	filterStepsInPeriod = 128
	// truncationStepsInPeriod is the resolution of the distance from a result to an end of its run.
	truncationStepsInPeriod = 16
	// The lower bits of a sum are rounding errors, which would turn the 0 of a ramp into 3e-14.
	sumPrecisionBits = 40
)

// filterWeights has the impulse response from the distance 0 to filterRadius.
var filterWeights = computeFilterWeights()

func computeFilterWeights() []float64 {
	weights := []float64{1}
	for step := 1.0; step <= filterRadius*filterStepsInPeriod; step++ {
		distance := step / filterStepsInPeriod
		phase := 2 * math.Pi * filterCutoff * distance
		window := computeBesselI0(windowShape*math.Sqrt(1-distance*distance/(filterRadius*filterRadius))) / computeBesselI0(windowShape)
		weights = append(weights, math.Sin(phase)/phase*window)
	}
	return weights
}

func computeBesselI0(x float64) (sum float64) {
	for index, term := 1.0, 1.0; sum+term != sum; index++ {
		sum += term
		term *= x * x / (4 * index * index)
	}
	return sum
}

func getFilterWeight(distance float64) float64 {
	position := math.Abs(distance) * filterStepsInPeriod
	index := int(position)
	if index+1 >= len(filterWeights) {
		return 0
	}
	return filterWeights[index] + (position-float64(index))*(filterWeights[index+1]-filterWeights[index])
}

// findFilterReach returns the distance beyond which no weight exceeds maxWeight.
func findFilterReach(maxWeight float64) float64 {
	index := len(filterWeights)
	for index > 0 && math.Abs(filterWeights[index-1]) <= maxWeight {
		index--
	}
	return float64(index) / filterStepsInPeriod
}

// moments are weighted sums over samples. A distance is signed.
type moments struct{ weight, distance, value float64 }

func (m *moments) addSample(weight, distance, value float64) {
	m.weight += weight
	m.distance += weight * distance
	m.value += weight * value
}

// filterSum accumulates one result, so the memory of a filter does not depend on the ratio of the rates.
type filterSum struct {
	time int64
	// reference is subtracted from each value, so that a constant passes exactly.
	reference float64
	filtered  moments
	// These are the sums of a least-squares line.
	fitted                         moments
	squaredDistance, distanceValue float64
	// These describe the values, of which the first is the reference.
	lowest, highest, previous, totalChange float64
}

func (s *filterSum) addSample(duration, distance, value float64) {
	value -= s.reference
	s.lowest, s.highest = min(s.lowest, value), max(s.highest, value)
	s.totalChange += math.Abs(value - s.previous)
	s.previous = value
	s.filtered.addSample(duration*getFilterWeight(distance), distance, value)
	if math.Abs(distance) <= slopeRadius {
		s.fitted.addSample(1, distance, value)
		s.squaredDistance += distance * distance
		s.distanceValue += distance * value
	}
}

// computeValue corrects the weighted mean by the slope. Near the end of a run, and with irregular times,
// the weights are not centered, which would otherwise shift a ramp such as a rotating angle.
// A truncated filter amplifies oscillations and steps, so its result is limited to the range of the samples.
func (s *filterSum) computeValue(isTruncated bool) float64 {
	line := s.fitted
	slope := (line.weight*s.distanceValue - line.distance*line.value) / (line.weight*s.squaredDistance - line.distance*line.distance)
	change := (s.filtered.value - slope*s.filtered.distance) / s.filtered.weight
	overshoot := maxOvershoot * s.totalChange
	if isTruncated {
		overshoot = 0
	}
	change = min(max(change, s.lowest-overshoot), s.highest+overshoot)
	_, exponent := math.Frexp(s.filtered.value / s.filtered.weight)
	return s.reference + math.Ldexp(math.Round(math.Ldexp(change, sumPrecisionBits-exponent)), exponent-sumPrecisionBits)
}

// computeRotationError returns the relative error of the filtered parts of a steady phasor that rotates by radiansPerPeriod.
// It omits the limit to the range of the samples, which reduces the error only at some angles.
func (u *filterUse) computeRotationError(radiansPerPeriod float64) float64 {
	const stepCount = filterRadius * truncationStepsInPeriod
	realSum, imaginarySum := filterSum{reference: 1}, filterSum{}
	for step := int(u.missingBefore) - stepCount; step <= stepCount-int(u.missingAfter); step++ {
		distance := float64(step) / truncationStepsInPeriod
		sine, cosine := math.Sincos(radiansPerPeriod * distance)
		realSum.addSample(1, distance, cosine)
		imaginarySum.addSample(1, distance, sine)
	}
	return cmplx.Abs(complex(realSum.computeValue(false)-1, imaginarySum.computeValue(false)))
}

// lowPassFilter computes the results within one run of two or more finite samples that are less than a period apart.
type lowPassFilter struct {
	rate   Rate
	angles *unwrapper
	emit   func(sample)
	// startTime is that of the run's first sample.
	startTime int64
	// last is unwrapped. It is not in sums yet, because its weight depends on the time of the next sample.
	last         series.Point
	lastDistance int64
	// sums has the incomplete results, and nextTime is the time of the one after them.
	sums     []filterSum
	nextTime int64
}

func newLowPassFilter(rate Rate, fullTurn float64, first series.Point, emit func(sample)) *lowPassFilter {
	f := &lowPassFilter{rate: rate, angles: newUnwrapper(fullTurn), emit: emit, startTime: first.Time, nextTime: rate.findNextTime(first.Time)}
	f.last = series.Point{Time: first.Time, Value: f.angles.unwrapAngle(first.Value)}
	return f
}

func (f *lowPassFilter) getRadius() int64 { return int64(filterRadius * f.rate.getPeriod()) }

func (f *lowPassFilter) addSample(next series.Point) {
	f.accumulateLast(next.Time - f.last.Time)
	f.last = series.Point{Time: next.Time, Value: f.angles.unwrapAngle(next.Value)}
}

// addEstimates adds lost frames. Their angles are unwrapped such that the last sample has lastValue.
func (f *lowPassFilter) addEstimates(frames []series.Point, lastValue float64) {
	turns := f.last.Value - lastValue
	for _, frame := range frames {
		f.accumulateLast(frame.Time - f.last.Time)
		f.last = series.Point{Time: frame.Time, Value: frame.Value + turns}
	}
}

// accumulateLast weights the last sample by the trapezoidal rule, and emits the results that are complete.
func (f *lowPassFilter) accumulateLast(nextDistance int64) {
	radius := uint64(f.getRadius())
	for f.nextTime < series.EndOfTime && (f.nextTime <= f.last.Time || uint64(f.nextTime-f.last.Time) <= radius) {
		f.sums = append(f.sums, filterSum{time: f.nextTime, reference: f.last.Value})
		f.nextTime = f.rate.findNextTime(f.nextTime + 1)
	}
	duration, periodsPerNanosecond := float64(f.lastDistance+nextDistance), 1/f.rate.getPeriod()
	for index := range f.sums {
		sum := &f.sums[index]
		sum.addSample(duration, float64(f.last.Time-sum.time)*periodsPerNanosecond, f.last.Value)
	}
	f.lastDistance = nextDistance
	f.emitResults(int64(radius))
}

// emitResults emits the results that precede the last sample by at least minDistance.
func (f *lowPassFilter) emitResults(minDistance int64) {
	for len(f.sums) > 0 && f.last.Time-f.sums[0].time >= minDistance {
		sum := &f.sums[0]
		use := filterUse{isFiltered: true, missingBefore: f.countMissingSteps(f.startTime, sum.time), missingAfter: f.countMissingSteps(sum.time, f.last.Time)}
		point := series.Point{Time: sum.time, Value: f.angles.rewrapAngle(sum.computeValue(use.isTruncated()))}
		f.emit(sample{Point: point, filterUse: use})
		f.sums = slices.Delete(f.sums, 0, 1)
	}
}

// countMissingSteps returns the part of the filter's radius that exceeds the distance from start to end, rounded up to truncationStepsInPeriod.
func (f *lowPassFilter) countMissingSteps(start, end int64) uint8 {
	radius := uint64(f.getRadius())
	return uint8(math.Ceil(float64(radius-min(radius, uint64(end-start))) / float64(max(radius, 1)) * filterRadius * truncationStepsInPeriod))
}

// endRun emits the remaining results up to the last sample.
func (f *lowPassFilter) endRun() {
	f.accumulateLast(0)
	f.emitResults(0)
}
