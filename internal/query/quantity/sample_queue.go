package quantity

import (
	"math"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/storage/gaprule"
	"github.com/phasordb/phasordb/internal/storage/summary"
	"github.com/phasordb/phasordb/series"
)

const (
	// Samples are always filtered if their distance is at most this fraction of the result's period. Above it,
	// their neighbors must show that the stream is faster than the result, and does not only have rounded times.
	maxFilteredPeriods = 0.75
	// A distance of more than this many sample periods contains a lost frame.
	maxRegularPeriods = 1.5
	// Lost frames within this fraction of the result's period have too little weight to need an estimate.
	minEstimatedPeriods = 0.002
	// maxTimeError is the largest error of a time that a device has rounded.
	maxTimeError = int64(time.Millisecond / 2)
)

type sample struct {
	series.Point
	followsGap bool
	// isOmitted marks a row that depends on a lost frame without a reliable estimate.
	isOmitted bool
	filterUse
}

type filterUse struct {
	// isFiltered marks a result of the low-pass filter.
	isFiltered bool
	// missingBefore and missingAfter are the results of countMissingSteps for the start and the end of its run.
	missingBefore, missingAfter uint8
}

func (u *filterUse) isTruncated() bool { return u.missingBefore > 0 || u.missingAfter > 0 }

// isSlopeTruncated reports whether the result is within slopeRadius of an end of its run.
func (u *filterUse) isSlopeTruncated() bool {
	return max(u.missingBefore, u.missingAfter) > (filterRadius-slopeRadius)*truncationStepsInPeriod
}

// addSample ignores nil.
func (u *filterUse) addSample(source *sample) {
	if source != nil {
		u.isFiltered = u.isFiltered || source.isFiltered
		u.missingBefore, u.missingAfter = max(u.missingBefore, source.missingBefore), max(u.missingAfter, source.missingAfter)
	}
}

// sampleQueue holds the samples of one stream, from the last one that is not after the next row. It replaces
// each run of samples that are denser than the rows by its two ends, and by its filtered values at the rows.
type sampleQueue struct {
	rate          Rate
	fullTurn      float64
	holdsPrevious bool
	maxDistance   uint64
	// hasMaxGap says that only maxDistance defines a gap.
	hasMaxGap bool
	// keepsUncertainRows says that no row is omitted because of a lost frame.
	keepsUncertainRows bool

	buffer  lookaheadBuffer
	samples []sample
	head    int // The index of the first sample that is still needed.
	// last is the latest point that has left buffer, except for skipped. filter is nil unless it continues a run.
	last   series.Point
	filter *lowPassFilter
	// period is that of the samples of the run.
	period float64
	// skipped are the non-finite points after last. The run continues if a finite one follows soon.
	skipped []series.Point
	// nonFinite are the intervals between two samples of the run that have a non-finite point. Their rows are NaN.
	nonFinite []series.Interval
	// history has the latest samples of the run.
	history series.Points
	// uncertain are the intervals whose rows are omitted, and omittedCount counts those of the result.
	uncertain    []series.Interval
	omittedCount uint64
	// rotatingCount is the number of rows that a rectangularPair has omitted.
	rotatingCount uint64
}

// addCells adds the points of a batch, and removes the samples that no row from nextRowTime needs.
func (q *sampleQueue) addCells(times []int64, cells series.Cells, nextRowTime int64) {
	q.advanceHead(nextRowTime)
	q.samples = slices.Delete(q.samples, 0, q.head)
	q.head = 0
	for row, rowTime := range times {
		if cells.Present[row] {
			q.buffer.addPoint(rowTime, cells.Values[row])
		}
	}
	q.advanceTime(times[len(times)-1])
}

// advanceTime processes what no point after knownTime can change. With series.EndOfTime, that is everything.
func (q *sampleQueue) advanceTime(knownTime int64) {
	q.buffer.visitPoints(knownTime, q.addPoint)
	if knownTime == series.EndOfTime || !q.canContinueRun(min(knownTime, q.buffer.getPendingTime())) {
		q.endRun()
	}
}

// findDeterminedEnd returns the time before which no point after knownTime can change a value.
func (q *sampleQueue) findDeterminedEnd(knownTime int64) int64 {
	nextTime := min(knownTime, q.buffer.getPendingTime())
	end := max(nextTime, series.MinTime+maxTimeError) - maxTimeError
	if q.filter != nil || len(q.samples) > 0 && uint64(nextTime-q.last.Time) <= q.maxDistance {
		return min(end, q.getNewestTime())
	}
	return end
}

func (q *sampleQueue) canContinueRun(nextTime int64) bool {
	return float64(uint64(nextTime-q.last.Time)) <= (gaprule.GapFactor+1)*q.rate.getPeriod()
}

func (q *sampleQueue) addPoint(next *neighborhood) {
	point := next.getPoint()
	followsGap := next.index == 0 || uint64(point.Time-next.Times[next.index-1]) > q.maxDistance || !q.hasMaxGap && next.exceedsNeighbors()
	canFilter := !followsGap && summary.IsFinite(q.last.Value) && q.canContinueRun(point.Time)
	switch isFinite := summary.IsFinite(point.Value); {
	case q.holdsPrevious:
		q.appendSample(sample{Point: series.Point{Time: q.restoreRoundedTime(next), Value: point.Value}, followsGap: followsGap})
	case canFilter && !isFinite && q.filter != nil && len(q.skipped) < gaprule.NeighborCount:
		q.skipped = append(q.skipped, point)
		return
	case !canFilter || !isFinite || !q.filterPoint(next):
		q.endRun()
		q.appendSample(sample{Point: point, followsGap: followsGap})
	}
	q.last = point
}

// filterPoint starts or continues a run with a finite point. It returns false if the stream is not denser than the rows.
func (q *sampleQueue) filterPoint(next *neighborhood) bool {
	point, rowPeriod := next.getPoint(), q.rate.getPeriod()
	distance, lostCount := float64(point.Time-q.last.Time), 0
	if q.filter == nil && distance >= rowPeriod*(1-maxClockError) {
		return false
	}
	if q.filter == nil || distance > min(maxRegularPeriods*q.period, maxFilteredPeriods*rowPeriod) || distance < q.period/maxRegularPeriods {
		var isFaster bool
		q.period, isFaster = next.measurePeriod(rowPeriod)
		if periodCount := math.Round(distance / q.period); isFaster && periodCount <= gaprule.GapFactor {
			lostCount = int(periodCount) - 1
		} else if distance > maxFilteredPeriods*rowPeriod {
			return false
		}
	}
	if q.filter == nil {
		q.filter = newLowPassFilter(q.rate, q.fullTurn, q.last, q.appendResult)
		q.history = series.Points{Times: append(q.history.Times[:0], q.last.Time), Values: append(q.history.Values[:0], q.last.Value)}
	}
	if len(q.skipped) > 0 && q.rate.findNextTime(q.last.Time+1) < point.Time {
		q.nonFinite = append(q.nonFinite, series.Interval{Start: q.last.Time + 1, End: point.Time})
	}
	q.skipped = q.skipped[:0]
	if lostCount > 0 && distance > minEstimatedPeriods*rowPeriod {
		if evidence := next.selectEvidence(q.period, q.fullTurn); evidence.index > 0 {
			q.addLostFrames(evidence, lostCount)
		}
	}
	q.filter.addSample(point)
	if len(q.history.Times) == 2*maxHistoryCount {
		q.history.Times, q.history.Values = slices.Delete(q.history.Times, 0, maxHistoryCount), slices.Delete(q.history.Values, 0, maxHistoryCount)
	}
	q.history.Times, q.history.Values = append(q.history.Times, point.Time), append(q.history.Values, point.Value)
	return true
}

// addLostFrames adds estimates of the count frames before the point of evidence. If the samples
// oscillate unpredictably, it omits the rows in which the error of those estimates would matter.
func (q *sampleQueue) addLostFrames(evidence neighborhood, count int) {
	frames, rowPeriod := evidence.estimateLostFrames(count, q.rate), q.rate.getPeriod()
	start := max(len(q.history.Times)-maxHistoryCount, 0)
	for float64(q.last.Time-q.history.Times[start]) > maxHistoryPeriods*rowPeriod {
		start++
	}
	if !evidence.predictLostFrames(frames, q.history.Slice(start, len(q.history.Times)), q.period, q.fullTurn) {
		leakage := evidence.measureOscillation() * float64(count) * 2 * filterCutoff * q.period / rowPeriod
		if leakage > maxLeakage {
			reach := int64(findFilterReach(maxLeakage/leakage) * rowPeriod)
			q.uncertain = append(q.uncertain, series.Interval{
				Start: max(frames[0].Time, series.MinTime+reach) - reach,
				End:   min(frames[count-1].Time, series.EndOfTime-reach) + reach,
			})
		}
	}
	q.filter.addEstimates(frames, evidence.Values[evidence.index-1])
}

func (q *sampleQueue) appendResult(result sample) {
	for len(q.nonFinite) > 0 && q.nonFinite[0].End <= result.Time {
		q.nonFinite = q.nonFinite[1:]
	}
	if len(q.nonFinite) > 0 && q.nonFinite[0].Start <= result.Time {
		result.Value = math.NaN()
	}
	q.uncertain = slices.DeleteFunc(q.uncertain, func(interval series.Interval) bool { return interval.End <= result.Time })
	isOmitted := slices.ContainsFunc(q.uncertain, func(interval series.Interval) bool { return interval.Start <= result.Time })
	result.isOmitted = isOmitted && !q.keepsUncertainRows
	q.appendSample(result)
}

// restoreRoundedTime returns the time of the row to which a device has given the rounded time of next, or else that time.
// The row would otherwise hold the previous frame wherever a time was rounded up.
func (q *sampleQueue) restoreRoundedTime(next *neighborhood) int64 {
	const minResolutionsInPeriod = 4
	pointTime := next.getPoint().Time
	distance := uint64(math.MaxUint64)
	for index := max(next.index, 1); index < min(next.index+2, len(next.Times)); index++ {
		distance = min(distance, uint64(next.Times[index]-next.Times[index-1]))
	}
	resolution := 2 * maxTimeError
	for resolution > int64(time.Microsecond) && (pointTime%resolution != 0 || distance < uint64(minResolutionsInPeriod*resolution)) {
		resolution /= 10
	}
	if pointTime < -maxSampleTime || pointTime > maxSampleTime || distance < uint64(minResolutionsInPeriod*resolution) {
		return pointTime
	}
	if rowTime := q.rate.findNextTime(pointTime - resolution/2); rowTime <= pointTime+resolution/2 {
		return rowTime
	}
	return pointTime
}

func (q *sampleQueue) endRun() {
	if q.filter == nil {
		return
	}
	q.filter.endRun()
	q.filter, q.uncertain = nil, nil
	if q.getNewestTime() < q.last.Time {
		q.appendSample(sample{Point: q.last})
	}
	for _, q.last = range q.skipped {
		q.appendSample(sample{Point: q.last})
	}
	q.skipped = q.skipped[:0]
}

func (q *sampleQueue) getNewestTime() int64 { return q.samples[len(q.samples)-1].Time }

// appendSample replaces the newest sample if no row before next needs it.
func (q *sampleQueue) appendSample(next sample) {
	count := len(q.samples)
	if count > 1 && q.rate.findNextTime(min(q.samples[count-2].Time+1, q.getNewestTime())) >= next.Time {
		count--
	}
	q.samples = append(q.samples[:count], next)
}

func (q *sampleQueue) advanceHead(rowTime int64) {
	for q.head+1 < len(q.samples) && q.samples[q.head+1].Time <= rowTime {
		q.head++
	}
}

// findSample returns the sample at rowTime, or nil.
func (q *sampleQueue) findSample(rowTime int64) *sample {
	if q.advanceHead(rowTime); q.head < len(q.samples) && q.samples[q.head].Time == rowTime {
		return &q.samples[q.head]
	}
	return nil
}

// interpolateValue returns the value at rowTime, and a lower bound of the next time at which the stream has one.
func (q *sampleQueue) interpolateValue(rowTime int64) (value float64, isPresent bool, nextTime int64) {
	q.advanceHead(rowTime)
	samples := q.samples[q.head:]
	switch {
	case len(samples) > 0 && samples[0].Time == rowTime && samples[0].isOmitted:
		q.omittedCount++
		return math.NaN(), false, rowTime + 1
	case len(samples) > 0 && samples[0].Time == rowTime:
		return samples[0].Value, true, rowTime + 1
	case len(samples) > 0 && samples[0].Time > rowTime:
		return math.NaN(), false, samples[0].Time
	case len(samples) < 2:
		return math.NaN(), false, series.EndOfTime
	case samples[1].followsGap:
		return math.NaN(), false, samples[1].Time
	case q.holdsPrevious:
		return samples[0].Value, true, rowTime + 1
	}
	return interpolateLinearly(samples[0].Point, samples[1].Point, rowTime, q.fullTurn), true, rowTime + 1
}

// interpolateLinearly follows the shorter arc between angles, and keeps their range.
func interpolateLinearly(before, after series.Point, rowTime int64, fullTurn float64) float64 {
	fraction := float64(rowTime-before.Time) / float64(after.Time-before.Time)
	angles := newUnwrapper(fullTurn)
	start := angles.unwrapAngle(before.Value)
	step := angles.unwrapAngle(after.Value) - start
	return angles.rewrapAngle(start + fraction*step)
}
