package quantity

import (
	"math"
	"math/cmplx"
	"slices"

	"github.com/phasordb/phasordb/internal/storage/summary"
	"github.com/phasordb/phasordb/series"
)

const (
	// passbandRadians is the rotation within one period of the result at the edge of the filter's passband.
	passbandRadians = 0.33 * 2 * math.Pi
	// truncatedPassbandRadians is the rotation that the filter keeps within 1% however close it is to an end of its run.
	truncatedPassbandRadians = 0.03 * 2 * math.Pi
	// maxStraightRadians exceeds the weighted rotation along any straight line, which is at most the square root of 3.
	maxStraightRadians = 1.8
	// A rotation must exceed the effect of noise by minRotationStandardErrors. No more than maxRequiredCoherence is required for that.
	minRotationStandardErrors = 5
	maxRequiredCoherence      = 0.8
	// minRotatingEnergy is the fraction of a window's energy that must rotate outside the passband.
	minRotatingEnergy = 0.02
	// Without a rotation, the magnitudes of the two forms differ by less than this multiple of the largest range of the stored ones in a block.
	maxMagnitudeRanges = 2
	// maxRectangularError is the fraction of the magnitude up to which an error of the parts does not omit a row.
	maxRectangularError = 0.01
	// Below this fraction of its RMS, a phasor is too close to zero for its magnitude and its angle to be smooth.
	minPolarMagnitude = 0.5
	// A magnitude above this multiple of the RMS is a surge, such as a fault current.
	minSurgeMagnitude = 1.5
	// A row at a surge is omitted if either form can be wrong, and they differ by more than this fraction of the RMS.
	maxSurgeDifference = 0.07
)

// pathSummary describes consecutive steps, each of which is the straight line between two samples of a phasor.
type pathSummary struct {
	start, end          int64
	stepCount, duration float64
	// correlation is the sum of z[k]*conj(z[k-1]). Its argument is the rotation per step, weighted by the squared magnitude.
	correlation complex128
	// energy is the sum of the steps' mean squared magnitudes.
	energy float64
	// heldEnergy is that of the parts that a step does not change.
	heldEnergy float64
	// minMagnitude includes the lines between the samples, and minStoredMagnitude does not.
	minMagnitude, minStoredMagnitude, maxMagnitude float64
	// radians is the change of the unwrapped angle.
	radians float64
	// firstMagnitude and lastMagnitude are those at start and end.
	firstMagnitude, lastMagnitude float64
}

func summarizeStep(start, end int64, from, to complex128) pathSummary {
	first, second := cmplx.Abs(from), cmplx.Abs(to)
	step := pathSummary{
		start: start, end: end, stepCount: 1, duration: float64(end - start), correlation: to * cmplx.Conj(from), firstMagnitude: first, lastMagnitude: second,
		energy: (first*first + second*second) / 2, minMagnitude: min(first, second), maxMagnitude: max(first, second),
	}
	step.minStoredMagnitude, step.radians = step.minMagnitude, cmplx.Phase(step.correlation)
	if real(from) == real(to) {
		step.heldEnergy += real(to) * real(to)
	}
	if imag(from) == imag(to) {
		step.heldEnergy += imag(to) * imag(to)
	}
	// The line is closest to zero between its ends. The margin excludes ends that differ only by rounding.
	if real(step.correlation) < (1-maxConversionError)*step.minMagnitude*step.minMagnitude {
		step.minMagnitude = math.Abs(imag(step.correlation)) / cmplx.Abs(to-from)
	}
	return step
}

// mergePaths takes one or more paths in time order.
func mergePaths(paths ...pathSummary) pathSummary {
	total := paths[0]
	for _, next := range paths[1:] {
		total.end, total.lastMagnitude = next.end, next.lastMagnitude
		total.stepCount += next.stepCount
		total.duration += next.duration
		total.correlation += next.correlation
		total.energy += next.energy
		total.heldEnergy += next.heldEnergy
		total.radians += next.radians
		total.minStoredMagnitude = min(total.minStoredMagnitude, next.minStoredMagnitude)
		total.minMagnitude, total.maxMagnitude = min(total.minMagnitude, next.minMagnitude), max(total.maxMagnitude, next.maxMagnitude)
	}
	return total
}

// computeCoherence returns 1 for a steady rotation, and about 0 for noise, even if its parts change at different times.
func (s pathSummary) computeCoherence() float64 {
	return cmplx.Abs(s.correlation-complex(s.heldEnergy, 0)) / (s.energy - s.heldEnergy)
}

func (s pathSummary) computeRMS() float64 { return math.Sqrt(s.energy / s.stepCount) }

func (s pathSummary) computeStepRadians() float64 { return math.Abs(cmplx.Phase(s.correlation)) }

func (s pathSummary) isCoherent() bool {
	return s.computeCoherence() > min(minRotationStandardErrors/math.Sqrt(s.stepCount), maxRequiredCoherence)
}

// isArc reports whether the path rotates further than a straight line can.
func (s pathSummary) isArc() bool {
	return s.stepCount*math.Abs(imag(s.correlation)) > maxStraightRadians*s.energy
}

// computeChordDeficit returns twice the area between the path and the arc with its RMS and its change of the angle, divided by that RMS.
// It is about 0 for a sag from which the angle returns.
func (s pathSummary) computeChordDeficit() float64 {
	if s.energy == 0 {
		return 0
	}
	return math.Abs(s.radians*s.computeRMS() - imag(s.correlation)/s.computeRMS())
}

func (s pathSummary) isFarFromZero() bool { return s.minMagnitude >= minPolarMagnitude*s.computeRMS() }

// hasSurgeIn reports whether the magnitude rises within part, which is a section of s, and falls again before the end of s.
func (s pathSummary) hasSurgeIn(part pathSummary) bool {
	return part.maxMagnitude > minSurgeMagnitude*max(s.computeRMS(), s.firstMagnitude, s.lastMagnitude)
}

func (s pathSummary) exceedsPassband(rate Rate, radiansPerPeriod float64) bool {
	maxRadians := radiansPerPeriod * s.duration / rate.getPeriod()
	if s.isFarFromZero() && math.Abs(s.radians) <= maxRadians { // The weighted rotation also counts loops that do not enclose zero.
		return false
	}
	standardError := (s.energy/cmplx.Abs(s.correlation) - 1) / math.Sqrt(s.stepCount)
	return (s.computeStepRadians()-minRotationStandardErrors*standardError)*s.stepCount > maxRadians
}

// trajectory summarizes the stored samples of a phasor in blocks. A block has the steps that end within one period of the result.
type trajectory struct {
	rate Rate
	// maxDistance bounds a step, and the age of a part that is paired with a sample of the other. radius bounds a row's window.
	maxDistance, radius int64
	blocks              []pathSummary
	// head is the index of the first block that does not end before the current row, and blockEnd ends the period of the last one.
	head     int
	blockEnd int64
	// held has the latest finite sample of each column, of which the newest has heldTime. It is nil before the first sample.
	held     []series.Point
	heldTime int64
	// last is the phasor at lastTime.
	last     complex128
	lastTime int64
	hasLast  bool
}

// exceedsDistance reports whether end is more than distance after start.
func exceedsDistance(start, end, distance int64) bool {
	return end > start && uint64(end-start) > uint64(distance)
}

// addRows adds the phasor of each stored row. A column without a sample keeps its previous value for maxDistance.
func (t *trajectory) addRows(times []int64, columns []series.Cells, nextRowTime int64, computePhasor func(values []float64) complex128) {
	t.removeBlocks(nextRowTime)
	values := make([]float64, len(columns))
	for row, rowTime := range times {
		for index, cells := range columns {
			if cells.Present[row] && summary.IsFinite(cells.Values[row]) {
				if t.held == nil {
					t.held = slices.Repeat([]series.Point{{Value: math.NaN()}}, len(columns))
				}
				t.held[index], t.heldTime = series.Point{Time: rowTime, Value: cells.Values[row]}, rowTime
			}
		}
		if t.held == nil || t.heldTime != rowTime {
			continue
		}
		for index, point := range t.held {
			if values[index] = point.Value; exceedsDistance(point.Time, rowTime, t.maxDistance) {
				values[index] = math.NaN()
			}
		}
		if phasor := computePhasor(values); summary.IsFinite(real(phasor)) && summary.IsFinite(imag(phasor)) {
			t.addStep(rowTime, phasor)
		}
	}
}

func (t *trajectory) addStep(sampleTime int64, phasor complex128) {
	if t.canContinue(sampleTime) {
		step := summarizeStep(t.lastTime, sampleTime, t.last, phasor)
		if index := len(t.blocks) - 1; index >= 0 && sampleTime <= t.blockEnd {
			t.blocks[index] = mergePaths(t.blocks[index], step)
		} else {
			t.blocks, t.blockEnd = append(t.blocks, step), t.rate.findNextTime(sampleTime)
		}
	}
	t.last, t.lastTime, t.hasLast = phasor, sampleTime, true
}

func (t *trajectory) canContinue(nextTime int64) bool {
	return t.hasLast && !exceedsDistance(t.lastTime, nextTime, t.maxDistance)
}

// findDeterminedEnd returns the time before which no sample after knownTime can change a row's window.
func (t *trajectory) findDeterminedEnd(knownTime int64) int64 {
	if t.held == nil || exceedsDistance(t.heldTime, knownTime, t.radius) { // The rows since heldTime have no value.
		return knownTime
	}
	if t.canContinue(knownTime) {
		knownTime = t.lastTime
	}
	if count := len(t.blocks); count > 0 && knownTime < t.blockEnd {
		knownTime = t.blocks[count-1].start
	}
	end := max(knownTime, series.MinTime+t.radius) - t.radius
	if index := len(t.blocks) - filterRadius - 2; index >= 0 {
		return max(end, t.blocks[index].end)
	}
	return end
}

func (t *trajectory) advanceHead(rowTime int64) {
	for t.head < len(t.blocks) && t.blocks[t.head].end < rowTime {
		t.head++
	}
}

// removeBlocks removes the blocks that no row from nextRowTime needs.
func (t *trajectory) removeBlocks(nextRowTime int64) {
	t.advanceHead(nextRowTime)
	t.head = max(t.head-1, 0) // The last block can still grow to nextRowTime.
	count := max(t.head-filterRadius, 0)
	t.blocks, t.head = slices.Delete(t.blocks, 0, count), t.head-count
}

// selectWindow returns the block of rowTime and up to neighborCount on each side, of those within radius.
func (t *trajectory) selectWindow(rowTime int64, neighborCount int) []pathSummary {
	t.advanceHead(rowTime)
	window := t.blocks[max(t.head-neighborCount, 0):min(t.head+neighborCount+1, len(t.blocks))]
	for len(window) > 0 && exceedsDistance(window[0].end, rowTime, t.radius) {
		window = window[1:]
	}
	for len(window) > 0 && exceedsDistance(rowTime, window[len(window)-1].start, t.radius) {
		window = window[:len(window)-1]
	}
	return window
}

// resampledForm is the form of a phasor whose resampling gives a row.
type resampledForm int

const (
	resampledRectangular resampledForm = iota
	resampledPolar
	// resampledNone omits the row, because both forms would be wrong.
	resampledNone
)

// selectForm takes the values that the two forms have at rowTime, or NaN for an unknown one.
func (t *trajectory) selectForm(rowTime int64, use filterUse, hasPolar bool, rectangular, polar complex128) resampledForm {
	window, neighbors := t.selectWindow(rowTime, filterRadius), t.selectWindow(rowTime, 1)
	if len(neighbors) == 0 {
		return resampledRectangular
	}
	path, localPath := mergePaths(window...), mergePaths(neighbors...)
	isPolarUsable := hasPolar && path.isFarFromZero()
	var isRotating, isErrorNegligible bool
	if use.isFiltered {
		rectangularMagnitude, polarMagnitude, difference := cmplx.Abs(rectangular), cmplx.Abs(polar), cmplx.Abs(rectangular-polar)
		exceedsPassband := func(radiansPerPeriod float64) bool {
			return path.isCoherent() && t.sumRotatingEnergy(window, radiansPerPeriod) > minRotatingEnergy*path.energy
		}
		isRotating = math.Abs(rectangularMagnitude-polarMagnitude) > maxMagnitudeRanges*findMaxMagnitudeRange(window) || exceedsPassband(passbandRadians)
		if !isRotating && use.isTruncated() && exceedsPassband(truncatedPassbandRadians) {
			if isPolarUsable {
				return t.selectTruncatedForm(window, localPath, use, difference, polarMagnitude)
			}
			isRotating = true
		}
		isErrorNegligible = localPath.computeRMS() < maxRectangularError*path.maxMagnitude && !localPath.exceedsPassband(t.rate, passbandRadians) &&
			rectangularMagnitude <= maxOvershoot*path.maxMagnitude
	} else {
		isRotating = path.isCoherent() && path.isArc() || countChords(window, path) > 1
		isErrorNegligible = 1-math.Cos(path.computeStepRadians()/2) < maxRectangularError || localPath.maxMagnitude == 0
	}
	switch {
	case isRotating && isPolarUsable:
		return resampledPolar
	case isRotating && !isErrorNegligible:
		return resampledNone
	default:
		return resampledRectangular
	}
}

// selectTruncatedForm selects the form of a row whose parts rotate too fast only for a truncated filter.
// That filter causes a relative error of at most r*r/4 at r radians per period. If the difference of the two forms exceeds twice its error,
// the polar one has the larger error, as when a fault changes both the magnitude and the angle.
func (t *trajectory) selectTruncatedForm(window []pathSummary, localPath pathSummary, use filterUse, difference, polarMagnitude float64) resampledForm {
	path := mergePaths(window...)
	radians, isSteady := t.measureRotation(window)
	switch {
	case math.IsNaN(difference) || difference > radians*radians/2*polarMagnitude:
		return resampledRectangular
	case !isSteady || !path.hasSurgeIn(path): // computeRotationError omits the error that a changing rotation causes.
		return resampledPolar
	case !use.isSlopeTruncated() && difference > 2*(use.computeRotationError(radians)+maxRectangularError)*path.computeRMS():
		return resampledRectangular
	case path.hasSurgeIn(localPath) && difference > maxSurgeDifference*path.computeRMS():
		return resampledNone
	default:
		return resampledPolar
	}
}

// measureRotation returns the fastest sustained rotation in window in radians per period, and whether it varies by at most truncatedPassbandRadians.
func (t *trajectory) measureRotation(window []pathSummary) (maxRadians float64, isSteady bool) {
	const minBlockCount = 3 // The two jumps of the angle at a fault are no rotation.
	minMedian, maxMedian := math.Inf(1), math.Inf(-1)
	for index := range max(len(window)-minBlockCount+1, 1) {
		minRadians, rotations := math.Inf(1), make([]float64, 0, minBlockCount)
		for _, block := range window[index:min(index+minBlockCount, len(window))] {
			radians := block.radians * t.rate.getPeriod() / block.duration
			minRadians, rotations = min(minRadians, math.Abs(radians)), append(rotations, radians)
		}
		slices.Sort(rotations)
		median := rotations[len(rotations)/2]
		maxRadians, minMedian, maxMedian = max(maxRadians, minRadians), min(minMedian, median), max(maxMedian, median)
	}
	return maxRadians, maxMedian-minMedian <= truncatedPassbandRadians
}

// findMaxMagnitudeRange returns the largest range of the magnitudes in a block. As in the filter, a pulse counts in proportion to its duration,
// which the RMS of two consecutive blocks shows. The dip at a jump of the angle counts in full, even if it has samples.
func findMaxMagnitudeRange(window []pathSummary) float64 {
	var maxRange, maxWeightedRange float64
	for index, block := range window {
		pair := mergePaths(window[max(index-1, 0) : index+1]...)
		weightedRange := 2 * min(pair.maxMagnitude-pair.computeRMS(), pair.computeRMS()-pair.minStoredMagnitude)
		maxWeightedRange = max(maxWeightedRange, weightedRange+pair.computeChordDeficit()+block.minStoredMagnitude-block.minMagnitude)
		maxRange = max(maxRange, block.maxMagnitude-block.minMagnitude)
	}
	return min(maxRange, maxWeightedRange)
}

// countChords counts the blocks of window whose lines shorten the phasor by more than the range of the stored magnitudes of path, which is their total.
// A straight path or a single jump has at most one.
func countChords(window []pathSummary, path pathSummary) (count int) {
	for _, block := range window {
		if block.minStoredMagnitude-block.minMagnitude > path.maxMagnitude-path.minStoredMagnitude {
			count++
		}
	}
	return count
}

// sumRotatingEnergy returns the energy of window that rotates outside the passband.
// It measures each two consecutive blocks, because rotations in opposite directions would cancel in the total.
func (t *trajectory) sumRotatingEnergy(window []pathSummary, radiansPerPeriod float64) (energy float64) {
	for index := range max(len(window)-1, 1) {
		if path := mergePaths(window[index:min(index+2, len(window))]...); path.exceedsPassband(t.rate, radiansPerPeriod) {
			energy += path.energy / 2
		}
	}
	return energy
}
