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
	// isAngle includes unwrapped angles. With isAuto, the filter leaves some rows to interpolation, and centers the means of angles.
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
	// The offset of a sample is its time minus that of the row, in seconds. These are the weighted sums for a least-squares line.
	offsetTotal, squareTotal, productTotal float64
	firstOffset, lastOffset                float64
	// containsGap says that a gap is between two of the samples, and touchesGap that one is next to any of them.
	containsGap, touchesGap bool
}

func (s *meanSum) addPoint(weight float64, point series.Point) {
	if !summary.IsFinite(point.Value) { // For an angle, it is a gap.
		s.containsGap, s.touchesGap = true, true
		return
	}
	value, offset := s.angles.unwrapAngle(point.Value), float64(point.Time-s.time)*1e-9
	if s.weight == 0 {
		s.first, s.lowest, s.highest, s.firstOffset = value, value, value, offset
	}
	s.lowest, s.highest, s.lastOffset = min(s.lowest, value), max(s.highest, value), offset
	term := weight * (value*sumScale - s.first*sumScale)
	s.weight += weight
	s.total += term
	s.offsetTotal += weight * offset
	s.squareTotal += weight * offset * offset
	s.productTotal += term * offset
}

// computeMean with isCentered returns the value of the least-squares line at the time of the row. That equals the mean if the
// samples are symmetric around the row. Otherwise, as with a lost frame, the mean of a rotating angle would belong to another time.
func (s *meanSum) computeMean(isCentered bool) float64 {
	difference := s.total / s.weight
	if meanOffset := s.offsetTotal / s.weight; isCentered {
		difference -= meanOffset * (s.productTotal - meanOffset*s.total) / (s.squareTotal - meanOffset*s.offsetTotal)
	}
	mean := (s.first*sumScale + difference) / sumScale
	return s.angles.rewrapAngle(min(max(mean, s.lowest), s.highest))
}

func (f *meanFilter) addSample(next *neighborhood, followsGap bool) {
	point := next.getPoint()
	if !followsGap && point.Time >= f.interior.Start && point.Time < f.interior.End && len(f.sums) == 1 {
		f.sums[0].addPoint(1, point)
		return
	}
	for index := range f.sums {
		f.sums[index].touchesGap = f.sums[index].touchesGap || followsGap
	}
	rowTimes := f.appendRowTimes(make([]int64, 0, 2), next)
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
		f.sums[index].addPoint(1/float64(len(rowTimes)), point)
	}
	lastTime, reach := f.sums[len(f.sums)-1].time, int64(f.rate.getPeriod()/2)-maxTimeError-2
	f.interior = series.Interval{Start: lastTime - reach, End: lastTime + reach}
}

// appendRowTimes appends the row of a point, or both rows if it is midway. It appends none at the limits of the times.
func (f *meanFilter) appendRowTimes(rowTimes []int64, next *neighborhood) []int64 {
	if pointTime := next.Times[next.index]; len(f.sums) > 0 && pointTime >= f.interior.Start && pointTime < f.interior.End {
		return append(rowTimes, f.sums[len(f.sums)-1].time)
	}
	halfPeriods, period := f.rate.doubleRate(), f.rate.getPeriod()
	pointTime := next.restoreRoundedTime(halfPeriods)
	if limit := maxSampleTime - 2*int64(period); pointTime < -limit || pointTime > limit {
		return rowTimes
	}
	after, gridTime := f.rate.findNextTime(pointTime), halfPeriods.findNextTime(pointTime)
	if gridTime == after {
		return append(rowTimes, after)
	}
	before := f.rate.findNextTime(after - int64(1.5*period))
	if gridTime == pointTime {
		return append(rowTimes, before, after)
	}
	return append(rowTimes, before)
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
		case f.isAuto && sum.weight < minAutoWeight:
		case f.isAuto && f.isAngle && (sum.touchesGap || sum.firstOffset > 0 || sum.lastOffset < 0): // Centering would extrapolate.
		case f.fullTurn != 0 && sum.containsGap: // The turns during the gap are unknown.
		case sum.weight == 0:
			f.emit(series.Point{Time: sum.time, Value: math.NaN()})
		default:
			f.emit(series.Point{Time: sum.time, Value: sum.computeMean(f.isAuto && f.isAngle)})
		}
		f.sums = slices.Delete(f.sums, 0, 1)
	}
}
