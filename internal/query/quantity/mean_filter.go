package quantity

import (
	"math"
	"slices"

	"github.com/phasordb/phasordb/internal/storage/summary"
	"github.com/phasordb/phasordb/series"
)

const (
	// minAutoWeight is the number of samples from which MethodAuto uses their mean.
	minAutoWeight = 2
	// sumScale keeps a sum of the largest values finite. As a power of two, it adds no rounding error.
	sumScale = 0x1p-52
)

// meanFilter emits the mean of the finite samples within half a period of each row.
// A sample midway between two rows counts half in each, so that the mean has no delay.
type meanFilter struct {
	rate     Rate
	fullTurn float64
	// isAngle includes unwrapped angles. With isAuto, the filter leaves some rows to interpolation.
	isAngle, isAuto bool
	emit            func(series.Point)
	// sums has the rows of the latest sample.
	sums []meanSum
	// interior has the times that belong only to the last of sums, however they were rounded.
	interior series.Interval
}

type meanSum struct {
	time   int64
	angles unwrapper
	// total is the sum of the differences from the first sample, times sumScale. lowest and highest are the extreme samples.
	weight, first, total, lowest, highest float64
	// containsGap says that a gap is between two of the samples, and touchesGap that one is next to any of them.
	containsGap, touchesGap bool
}

func (s *meanSum) addValue(weight, value float64) {
	if !summary.IsFinite(value) { // For an angle, it is a gap.
		s.containsGap, s.touchesGap = true, true
		return
	}
	value = s.angles.unwrapAngle(value)
	if s.weight == 0 {
		s.first, s.lowest, s.highest = value, value, value
	}
	s.lowest, s.highest = min(s.lowest, value), max(s.highest, value)
	s.weight += weight
	s.total += weight * (value*sumScale - s.first*sumScale)
}

func (s *meanSum) computeMean() float64 {
	mean := (s.first*sumScale + s.total/s.weight) / sumScale
	return s.angles.rewrapAngle(min(max(mean, s.lowest), s.highest))
}

func (f *meanFilter) addSample(next *neighborhood, followsGap bool) {
	point := next.getPoint()
	if !followsGap && point.Time >= f.interior.Start && point.Time < f.interior.End && len(f.sums) == 1 {
		f.sums[0].addValue(1, point.Value)
		return
	}
	for index := range f.sums {
		f.sums[index].touchesGap = f.sums[index].touchesGap || followsGap
	}
	rowTimes := f.findRowTimes(next)
	if len(rowTimes) == 0 {
		return
	}
	f.emitRows(rowTimes[0])
	for index, rowTime := range rowTimes {
		if index < len(f.sums) {
			f.sums[index].containsGap = f.sums[index].containsGap || followsGap
		} else {
			f.sums = append(f.sums, meanSum{time: rowTime, angles: *newUnwrapper(f.fullTurn), touchesGap: followsGap})
		}
		f.sums[index].addValue(1/float64(len(rowTimes)), point.Value)
	}
	lastTime, reach := f.sums[len(f.sums)-1].time, int64(f.rate.getPeriod()/2)-maxTimeError-2
	f.interior = series.Interval{Start: lastTime - reach, End: lastTime + reach}
}

// findRowTimes returns the row of a point, or both rows if it is midway. It returns none at the limits of the times.
func (f *meanFilter) findRowTimes(next *neighborhood) []int64 {
	halfPeriods, period := f.rate.doubleRate(), f.rate.getPeriod()
	pointTime := next.restoreRoundedTime(halfPeriods)
	if limit := maxSampleTime - 2*int64(period); pointTime < -limit || pointTime > limit {
		return nil
	}
	after, gridTime := f.rate.findNextTime(pointTime), halfPeriods.findNextTime(pointTime)
	if gridTime == after {
		return []int64{after}
	}
	before := f.rate.findNextTime(after - int64(1.5*period))
	if gridTime == pointTime {
		return []int64{before, after}
	}
	return []int64{before}
}

// closeRows is called for a row of the latest sample only if a gap follows that.
func (f *meanFilter) closeRows(end int64) {
	for index := range f.sums {
		f.sums[index].touchesGap = f.sums[index].touchesGap || f.sums[index].time < end
	}
	f.emitRows(end)
}

func (f *meanFilter) emitRows(end int64) {
	for len(f.sums) > 0 && f.sums[0].time < end {
		switch sum := &f.sums[0]; {
		case f.isAuto && (sum.weight < minAutoWeight || f.isAngle && sum.touchesGap): // The mean of a rotating angle would belong to another time.
		case f.fullTurn != 0 && sum.containsGap: // The turns during the gap are unknown.
		case sum.weight == 0:
			f.emit(series.Point{Time: sum.time, Value: math.NaN()})
		default:
			f.emit(series.Point{Time: sum.time, Value: sum.computeMean()})
		}
		f.sums = slices.Delete(f.sums, 0, 1)
	}
}
