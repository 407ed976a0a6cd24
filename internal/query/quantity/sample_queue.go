package quantity

import (
	"math"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/storage/summary"
	"github.com/phasordb/phasordb/series"
)

// maxTimeError is the largest error of a time that a device has rounded.
const maxTimeError = int64(time.Millisecond / 2)

type sample struct {
	series.Point
	followsGap bool
}

// rowFilter combines many samples into each row. It emits the rows in time order.
type rowFilter interface {
	addSample(next *neighborhood, followsGap bool)
	// closeRows emits the remaining rows before end, which no further sample can change.
	closeRows(end int64)
}

// sampleQueue resamples one quantity. Rows between two samples are computed on demand, so its memory does not depend on the rate.
type sampleQueue struct {
	rate        Rate
	method      Method
	fullTurn    float64
	radius      int64
	maxDistance uint64
	// hasMaxGap says that only maxDistance defines a gap.
	hasMaxGap bool

	buffer lookaheadBuffer
	// samples are those next to a row, from the last one that is not after the next row.
	samples []sample
	// filter is nil for MethodLinear and MethodPrevious. filtered has its results.
	filter   rowFilter
	filtered []series.Point
	// aliasFilter is set for MethodAuto. Its results, which are in smoothed, replace the finite values of the other rules.
	aliasFilter rowFilter
	smoothed    []series.Point
	// unreadStart is the time before which the queue has received all samples.
	unreadStart int64
	// determinedEnd is the time before which no further sample can change a row.
	determinedEnd int64
	// unfilteredCount is the number of rows outside gaps that MethodLowPass has omitted.
	unfilteredCount uint64
	// Each time from rowSearchStart to rowSearchResult has the latter as its next row.
	rowSearchStart, rowSearchResult int64
}

func (r *Resampling) newSampleQueue(resampled *Quantity, method Method) *sampleQueue {
	q := &sampleQueue{
		rowSearchStart: series.EndOfTime, rowSearchResult: series.MinTime, rate: r.Rate, method: method, fullTurn: resampled.GetFullTurn(), radius: r.getRadius(),
		unreadStart: series.MinTime, maxDistance: uint64(r.getMaxDistance()), hasMaxGap: r.MaxGap > 0, buffer: lookaheadBuffer{maxDistance: uint64(r.getNeighborDistance())},
	}
	emit := func(row series.Point) { q.filtered = append(q.filtered, row) }
	switch method {
	case MethodAuto, MethodMean:
		isAngle := q.fullTurn != 0 || resampled.result.isUnwrapped
		q.filter = &meanFilter{rate: r.Rate, fullTurn: q.fullTurn, isAngle: isAngle, isAuto: method == MethodAuto, emit: emit}
		if method == MethodAuto {
			q.aliasFilter = &aliasFilter{rate: r.Rate, fullTurn: q.fullTurn, isAngle: isAngle, emit: func(row series.Point) { q.smoothed = append(q.smoothed, row) }}
		}
	case MethodLowPass:
		q.filter = &lowPassFilter{rate: r.Rate, fullTurn: q.fullTurn, emit: emit}
	}
	return q
}

// addCells adds the points of a batch from q.unreadStart on, and removes the samples that no row from nextRowTime needs.
func (q *sampleQueue) addCells(times []int64, cells series.Cells, nextRowTime int64) {
	q.discardBefore(nextRowTime)
	start, _ := slices.BinarySearch(times, q.unreadStart)
	if start == len(times) {
		return
	}
	for start < len(times) {
		count := slices.Index(cells.Present[start:len(times)], false)
		if count < 0 {
			count = len(times) - start
		}
		q.buffer.addPoints(series.Points{Times: times, Values: cells.Values}.Slice(start, start+count))
		start += count + 1
	}
	q.advanceTime(times[len(times)-1])
}

// advanceTime processes what no point after knownTime can change. With series.EndOfTime, that is everything.
func (q *sampleQueue) advanceTime(knownTime int64) {
	q.unreadStart = min(knownTime, series.EndOfTime-1) + 1
	q.buffer.visitPoints(knownTime, q.addPoint)
	end := min(knownTime, q.buffer.getPendingTime())
	if count := len(q.samples); count > 0 && knownTime != series.EndOfTime {
		if newest := q.samples[count-1].Time; end < newest || uint64(end-newest) <= q.maxDistance+uint64(maxTimeError) {
			end = min(end, newest) // The next sample may continue it without a gap.
		}
	}
	if q.determinedEnd = end; knownTime != series.EndOfTime {
		q.determinedEnd = max(end, series.MinTime+q.radius) - q.radius
	}
	if q.filter != nil {
		q.filter.closeRows(q.determinedEnd)
	}
	if q.aliasFilter != nil {
		q.aliasFilter.closeRows(q.determinedEnd)
	}
}

func (q *sampleQueue) addPoint(next *neighborhood) {
	point := next.getPoint()
	followsGap := next.index == 0 || uint64(point.Time-next.Times[next.index-1]) > q.maxDistance || !q.hasMaxGap && next.exceedsNeighbors()
	if q.filter != nil {
		q.filter.addSample(next, followsGap)
	}
	if q.aliasFilter != nil {
		q.aliasFilter.addSample(next, followsGap)
	}
	if q.method == MethodPrevious { // A row would otherwise hold the previous frame wherever a time was rounded up.
		point.Time = next.restoreRoundedTime(q.rate)
	}
	count := len(q.samples)
	if count > 1 && q.findNextRowTime(min(q.samples[count-2].Time+1, q.samples[count-1].Time)) >= point.Time {
		count-- // No row before point needs the newest sample.
	}
	q.samples = append(q.samples[:count], sample{point, followsGap})
}

// findNextRowTime is rate.findNextTime, which it calls only once for all samples between two rows.
func (q *sampleQueue) findNextRowTime(earliest int64) int64 {
	if earliest < q.rowSearchStart || earliest > q.rowSearchResult {
		q.rowSearchStart, q.rowSearchResult = earliest, q.rate.findNextTime(earliest)
	}
	return q.rowSearchResult
}

// restoreRoundedTime returns the time of grid that a device has rounded to the time of the point, or else that time.
func (n *neighborhood) restoreRoundedTime(grid Rate) int64 {
	const minResolutionsInPeriod = 4
	pointTime, distance := n.getPoint().Time, uint64(grid.getPeriod())
	for index := max(n.index, 1); index < min(n.index+2, len(n.Times)); index++ {
		distance = min(distance, uint64(n.Times[index]-n.Times[index-1]))
	}
	resolution := 2 * maxTimeError
	for resolution > int64(time.Microsecond) && (pointTime%resolution != 0 || distance < uint64(minResolutionsInPeriod*resolution)) {
		resolution /= 10
	}
	if pointTime < -maxSampleTime || pointTime > maxSampleTime || distance < uint64(minResolutionsInPeriod*resolution) {
		return pointTime
	}
	if gridTime := grid.findNextTime(pointTime - resolution/2); gridTime <= pointTime+resolution/2 {
		return gridTime
	}
	return pointTime
}

// discardBefore removes what no row from rowTime needs.
func (q *sampleQueue) discardBefore(rowTime int64) {
	for len(q.samples) > 1 && q.samples[1].Time <= rowTime {
		q.samples = q.samples[1:]
	}
	q.filtered, q.smoothed = discardRowsBefore(q.filtered, rowTime), discardRowsBefore(q.smoothed, rowTime)
}

func discardRowsBefore(rows []series.Point, rowTime int64) []series.Point {
	for len(rows) > 0 && rows[0].Time < rowTime {
		rows = rows[1:]
	}
	return rows
}

// takeValue returns the value at rowTime, and a lower bound of the next time at which the quantity has one.
func (q *sampleQueue) takeValue(rowTime int64) (value float64, isPresent bool, nextTime int64) {
	q.discardBefore(rowTime)
	value, isPresent, nextTime = q.selectValue(rowTime)
	if len(q.smoothed) > 0 && q.smoothed[0].Time == rowTime && summary.IsFinite(value) {
		value = q.smoothed[0].Value
	}
	return value, isPresent, nextTime
}

// selectValue is takeValue without q.aliasFilter.
func (q *sampleQueue) selectValue(rowTime int64) (value float64, isPresent bool, nextTime int64) {
	filteredTime := series.EndOfTime
	if len(q.filtered) > 0 {
		if filteredTime = q.filtered[0].Time; filteredTime == rowTime {
			return q.filtered[0].Value, true, rowTime + 1
		}
	}
	if q.method == MethodMean {
		return math.NaN(), false, filteredTime
	}
	value, isPresent, nextTime = q.interpolateValue(rowTime)
	if q.method == MethodLowPass && isPresent {
		q.unfilteredCount++
		value, isPresent = math.NaN(), false
	}
	return value, isPresent, min(nextTime, filteredTime)
}

// interpolateValue is takeValue from the two samples next to rowTime.
func (q *sampleQueue) interpolateValue(rowTime int64) (value float64, isPresent bool, nextTime int64) {
	switch samples := q.samples; {
	case len(samples) > 0 && samples[0].Time == rowTime:
		return samples[0].Value, true, rowTime + 1
	case len(samples) > 0 && samples[0].Time > rowTime:
		return math.NaN(), false, samples[0].Time
	case len(samples) < 2:
		return math.NaN(), false, series.EndOfTime
	case samples[1].followsGap:
		return math.NaN(), false, samples[1].Time
	case q.method == MethodPrevious:
		return samples[0].Value, true, rowTime + 1
	default:
		return interpolateLinearly(samples[0].Point, samples[1].Point, rowTime, q.fullTurn), true, rowTime + 1
	}
}

// interpolateLinearly follows the shorter arc between angles, and keeps their range.
func interpolateLinearly(before, after series.Point, rowTime int64, fullTurn float64) float64 {
	if !summary.IsFinite(before.Value) || !summary.IsFinite(after.Value) {
		return math.NaN()
	}
	fraction, angles := float64(rowTime-before.Time)/float64(after.Time-before.Time), newUnwrapper(fullTurn)
	start, end := angles.unwrapAngle(before.Value), angles.unwrapAngle(after.Value)
	value := (1-fraction)*start + fraction*end
	return angles.rewrapAngle(min(max(value, min(start, end)), max(start, end)))
}
