package quantity

import (
	"math"

	"github.com/phasordb/phasordb/internal/storage/summary"
	"github.com/phasordb/phasordb/series"
)

const (
	// Samples are faster than the result if their distance is below maxFastDistance periods.
	maxFastDistance = 0.995
	// minWeightFraction is the part of the weight of regular samples that a row needs. Less would amplify noise.
	minWeightFraction = 0.5
)

// aliasFilter is the low-pass filter of MethodAuto. Unlike lowPassFilter, it uses the samples that exist, and adds no overshoot:
// it limits each row to the range of the samples within half a period, and of the next one on each side.
// That range includes the center of any oscillation above half of the rate, so the limit does not restore one.
// On a ramp, such as a rotating angle, that range is too wide, so the row must also be near the lines of its samples.
//
// A segment is consecutive samples that are at most maxDistanceRatio periods apart. It gives the rows that are at least slopeRadius from its ends.
type aliasFilter struct {
	rate Rate
	// isAngle includes unwrapped angles. Their turns during a gap are unknown, so a gap ends their segment.
	isAngle  bool
	fullTurn float64
	emit     func(series.Point)

	angles unwrapper
	// segmentLength is the number of samples of the segment. last is its latest one, with the unwrapped value.
	segmentLength            int
	last                     series.Point
	lastStored, lastDistance float64
	// sums has the incomplete rows, and nextTime is the time of the one after them.
	sums     []aliasSum
	nextTime int64
}

type aliasSum struct {
	filterSum
	// firstTime is that of the first sample, and firstIndex its index in the segment.
	firstTime  int64
	firstIndex int
	// lowerLimit and upperLimit are the extremes of the samples next to the row.
	lowerLimit, upperLimit float64
	// angles has seen only those samples, so the range of a row depends on no other. addedTurns is what the segment has added to the first of them.
	angles     unwrapper
	addedTurns float64
	// near has those samples. before and after also have the others within slopeRadius on one side, because a slow stream has too few in near.
	before, near, after lineFit
}

func (f *aliasFilter) addSample(next *neighborhood, followsGap bool) {
	point, period := next.getPoint(), f.rate.getPeriod()
	if limit := maxSampleTime - int64(filterRadius*period); !summary.IsFinite(point.Value) || point.Time < -limit || point.Time > limit {
		if f.isAngle {
			f.endSegment()
		}
		return
	}
	distance := float64(uint64(point.Time - f.last.Time))
	if distance > maxDistanceRatio*period || min(distance, f.lastDistance) >= maxFastDistance*period || followsGap && f.isAngle {
		f.endSegment()
	}
	if f.segmentLength == 0 {
		f.angles = *newUnwrapper(f.fullTurn)
	}
	stored := point.Value
	point.Value = f.angles.unwrapAngle(stored)
	if f.segmentLength == 1 { // A stream that is not faster than the result never gets here.
		f.nextTime = f.rate.findNextTime(f.last.Time + int64(slopeRadius*period))
		f.accumulate(f.last, f.lastStored, 0)
	}
	if f.segmentLength > 0 {
		f.accumulate(point, stored, f.segmentLength)
	}
	f.segmentLength, f.last, f.lastStored, f.lastDistance = f.segmentLength+1, point, stored, distance
}

// accumulate adds point, which is f.last or follows it, to the rows within filterRadius. stored is its wrapped value.
func (f *aliasFilter) accumulate(point series.Point, stored float64, segmentIndex int) {
	period := f.rate.getPeriod()
	radius, halfPeriod := int64(filterRadius*period), int64(period/2)
	f.closeRows(point.Time - radius + 1)
	for ; f.nextTime < point.Time+radius; f.nextTime = f.rate.findNextTime(f.nextTime + 1) {
		sum := aliasSum{firstTime: point.Time, firstIndex: segmentIndex, lowerLimit: math.Inf(1), upperLimit: math.Inf(-1)}
		sum.filterSum = filterSum{time: f.nextTime, reference: point.Value, lowest: math.Inf(-1), highest: math.Inf(1)}
		f.sums = append(f.sums, sum)
	}
	for index := range f.sums {
		sum := &f.sums[index]
		distance, value := float64(point.Time-sum.time)/period, point.Value-sum.reference
		sum.filtered.addSample(getFilterWeight(distance), distance, value)
		if math.Abs(distance) > slopeRadius {
			continue
		}
		sum.fitSample(distance, value)
		isBefore, isAfter := point.Time <= sum.time-halfPeriod, f.last.Time >= sum.time+halfPeriod
		if !isBefore && !isAfter {
			if sum.near.count == 0 {
				lastDistance := float64(f.last.Time-sum.time) / period
				sum.angles, sum.addedTurns = *newUnwrapper(f.fullTurn), f.last.Value-f.lastStored
				sum.extendLimits(f.lastStored)
				sum.near.addSample(lastDistance, f.last.Value)
				sum.after.addSample(lastDistance, f.last.Value)
			}
			sum.extendLimits(stored)
			sum.near.addSample(distance, point.Value)
		}
		if !isAfter {
			sum.before.addSample(distance, point.Value)
		}
		if !isBefore {
			sum.after.addSample(distance, point.Value)
		}
	}
}

func (f *aliasFilter) endSegment() {
	f.closeRows(series.EndOfTime)
	f.segmentLength = 0
}

func (f *aliasFilter) closeRows(end int64) {
	count := 0
	for ; count < len(f.sums) && f.sums[count].time < end; count++ {
		if value := f.sums[count].computeLimitedValue(f.rate.getPeriod(), f.last.Time, f.segmentLength); summary.IsFinite(value) {
			f.emit(series.Point{Time: f.sums[count].time, Value: value})
		}
	}
	f.sums = f.sums[count:]
}

func (s *aliasSum) extendLimits(stored float64) {
	value := s.angles.unwrapAngle(stored)
	s.lowerLimit, s.upperLimit = min(s.lowerLimit, value), max(s.upperLimit, value)
}

// computeLimitedValue takes the end of the segment so far. It returns NaN if the samples end too early, are not faster than the result, or are missing near the row.
func (s *aliasSum) computeLimitedValue(period float64, lastTime int64, segmentLength int) float64 {
	span, roundingError := float64(lastTime-s.firstTime), min(float64(2*maxTimeError), period/4)
	spanAtRate := float64(segmentLength-s.firstIndex-1) * period
	if lastTime-s.time < int64(slopeRadius*period) || span+roundingError >= maxFastDistance*spanAtRate ||
		s.filtered.weight < minWeightFraction*spanAtRate/span/(2*filterCutoff) {
		return math.NaN()
	}
	value := s.near.limitValue(s.after.limitValue(s.before.limitValue(s.computeValue())))
	return s.angles.rewrapAngle(min(max(value-s.addedTurns, s.lowerLimit), s.upperLimit))
}
