package quantity

import (
	"math"
	"slices"

	"github.com/phasordb/phasordb/internal/storage/summary"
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
	// maxDistanceRatio bounds the ratio of two distances between regular samples. Rounded times stay within it, and a lost frame exceeds it.
	maxDistanceRatio = 1.5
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
	if index+2 >= len(filterWeights) { // A sample at the rounded radius has no weight.
		return 0
	}
	return filterWeights[index] + (position-float64(index))*(filterWeights[index+1]-filterWeights[index])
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
	// These describe the distances between the samples.
	minDistance, maxDistance float64
}

func (s *filterSum) addSample(duration, distance, value float64) {
	value -= s.reference
	s.lowest, s.highest = min(s.lowest, value), max(s.highest, value)
	s.totalChange += math.Abs(value - s.previous)
	s.previous = value
	s.filtered.addSample(duration*getFilterWeight(distance), distance, value)
	if math.Abs(distance) <= slopeRadius {
		s.fitSample(distance, value)
	}
}

func (s *filterSum) fitSample(distance, value float64) {
	s.fitted.addSample(1, distance, value)
	s.squaredDistance += distance * distance
	s.distanceValue += distance * value
}

// computeValue corrects the weighted mean by the slope. With rounded times, the weights
// are not centered, which would otherwise shift a ramp such as a rotating angle.
func (s *filterSum) computeValue() float64 {
	line := s.fitted
	slope := (line.weight*s.distanceValue - line.distance*line.value) / (line.weight*s.squaredDistance - line.distance*line.distance)
	change := (s.filtered.value - slope*s.filtered.distance) / s.filtered.weight
	overshoot := maxOvershoot * s.totalChange
	change = min(max(change, s.lowest-overshoot), s.highest+overshoot)
	_, exponent := math.Frexp(s.filtered.value / s.filtered.weight)
	return s.reference + math.Ldexp(math.Round(math.Ldexp(change, sumPrecisionBits-exponent)), exponent-sumPrecisionBits)
}

// lowPassFilter emits each row whose whole window has regular, finite samples that are at most a period apart.
type lowPassFilter struct {
	rate     Rate
	fullTurn float64
	emit     func(series.Point)
	// angles is nil unless last is finite.
	angles *unwrapper
	// last is unwrapped. It is not in sums yet, because its weight depends on the time of the next sample.
	last         series.Point
	lastDistance float64
	// sums has the incomplete rows, and nextTime is the time of the one after them.
	sums     []filterSum
	nextTime int64
}

func (f *lowPassFilter) getRadius() int64 { return int64(filterRadius * f.rate.getPeriod()) }

func (f *lowPassFilter) addSample(next *neighborhood, followsGap bool) {
	point := next.getPoint()
	if !summary.IsFinite(point.Value) || point.Time > maxSampleTime-f.getRadius() {
		f.angles = nil
		return
	}
	distance := float64(uint64(point.Time - f.last.Time))
	if f.angles == nil || followsGap || distance > maxDistanceRatio*f.rate.getPeriod() {
		f.angles, f.sums, distance = newUnwrapper(f.fullTurn), f.sums[:0], 0
		f.nextTime = f.rate.findNextTime(point.Time + f.getRadius())
	} else {
		f.accumulateLast(point.Time)
	}
	f.last, f.lastDistance = series.Point{Time: point.Time, Value: f.angles.unwrapAngle(point.Value)}, distance
}

// accumulateLast weights the last sample by the trapezoidal rule, and emits the rows that the sample at nextTime completes.
func (f *lowPassFilter) accumulateLast(nextTime int64) {
	radius, period, distance := f.getRadius(), f.rate.getPeriod(), float64(nextTime-f.last.Time)
	for f.nextTime < nextTime+radius {
		f.sums = append(f.sums, filterSum{time: f.nextTime, reference: f.last.Value, minDistance: distance})
		f.nextTime = f.rate.findNextTime(f.nextTime + 1)
	}
	for index := range f.sums {
		sum := &f.sums[index]
		sum.addSample(f.lastDistance+distance, float64(f.last.Time-sum.time)/period, f.last.Value)
		sum.minDistance, sum.maxDistance = min(sum.minDistance, distance), max(sum.maxDistance, distance)
	}
	for len(f.sums) > 0 && nextTime-f.sums[0].time >= radius {
		if sum := &f.sums[0]; sum.minDistance <= math.Ceil(period) && sum.maxDistance <= maxDistanceRatio*sum.minDistance {
			f.emit(series.Point{Time: sum.time, Value: f.angles.rewrapAngle(sum.computeValue())})
		}
		f.sums = slices.Delete(f.sums, 0, 1)
	}
}

// closeRows emits nothing, because only a sample completes a window.
func (f *lowPassFilter) closeRows(int64) {}
