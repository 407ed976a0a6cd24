package quantity

import (
	"context"
	"maps"
	"math"
	"slices"

	"github.com/phasordb/phasordb/internal/storage/summary"
	"github.com/phasordb/phasordb/series"
)

const (
	// The median of a quantity with up to maxExactCount points is exact. That of a longer one is the median of levelSampleCount of them.
	maxExactCount    = 1 << 19
	levelSampleCount = 1 << 17
	// A sample divides an interval into windows, and again each that has over one in minStrataCount of all points.
	minStrataCount = 16
	// A window is read in slices of about pointsPerSlice points, or whole if it has up to maxWholeCount.
	pointsPerSlice = 1024
	maxWholeCount  = 4 * pointsPerSlice
	// The points of a window are too uneven in time for slices if those have maxCountError times more or fewer than expected.
	maxCountError = 4
)

// EstimateMedianMemory returns the bytes that the medians of a search of quantityCount quantities need.
func EstimateMedianMemory(ctx context.Context, quantityCount int) int {
	return min(quantityCount, selectScanCount(ctx)) * maxExactCount * 8
}

// levelSampler draws a stratified sample of the values of a quantity, in which each point has the same weight.
type levelSampler struct {
	reader   Reader
	quantity *Quantity
	// extent starts at the first point, and ends after the last.
	extent     series.Interval
	totalCount uint64
}

// stratum is an interval with the number of its points.
type stratum struct {
	series.Interval
	count uint64
}

// readLevelValues returns the finite values of a quantity that are not excluded, or a sample of those, in time order.
func (s *Search) readLevelValues(ctx context.Context, index, scanCount int) (values []float64, err error) {
	sampler := levelSampler{reader: s.Reader, quantity: s.Quantities[index], extent: s.Interval}
	sampler.reader.Resampling, sampler.reader.excludesAsNaN = nil, true
	if sampler.quantity.needsPoints() {
		scanCount = 1 // Its kernels have state.
		strata, err := sampler.listStrata(ctx, CoverInterval(s.Interval))
		if err != nil {
			return nil, err
		}
		for _, counted := range strata {
			sampler.totalCount += counted.count
		}
	} else {
		for _, total := range s.totals[index] {
			sampler.totalCount += countPoints(total)
		}
	}
	switch {
	case sampler.totalCount == 0:
	case sampler.totalCount <= maxExactCount:
		values, err = sampler.appendValues(ctx, make([]float64, 0, sampler.totalCount), s.Interval, 2*maxExactCount)
	default:
		if err = sampler.findExtent(ctx); err == nil {
			values, err = sampler.sampleInterval(ctx, sampler.extent, scanCount)
		}
	}
	return slices.DeleteFunc(values, func(value float64) bool { return !summary.IsFinite(value) }), err
}

func (l *levelSampler) listInputIDs() (ids []series.StreamID) {
	for _, input := range l.quantity.inputs {
		ids = append(ids, input.stream.ID)
	}
	return ids
}

// findExtent narrows l.extent to the points in it.
func (l *levelSampler) findExtent(ctx context.Context) error {
	first, err := l.reader.Source.FindNearestTimes(ctx, l.listInputIDs(), l.extent.Start, series.Forward)
	if err != nil {
		return err
	}
	last, err := l.reader.Source.FindNearestTimes(ctx, l.listInputIDs(), l.extent.End, series.Backward)
	if covered := series.CoverPoints(slices.Concat(first, last)); covered.Start < l.extent.End && covered.End > l.extent.Start {
		l.extent = series.Interval{Start: max(covered.Start, l.extent.Start), End: min(covered.End, l.extent.End)}
	}
	return err
}

// listStrata returns the windows of grid that have points, with the largest count of an input.
func (l *levelSampler) listStrata(ctx context.Context, grid WindowGrid) (strata []stratum, _ error) {
	windowsByInput, err := l.reader.Source.WindowsMany(ctx, l.listInputIDs(), grid.Interval, grid.Width)
	counts := map[int64]uint64{}
	for _, window := range slices.Concat(windowsByInput...) {
		counts[window.Start] = max(counts[window.Start], countPoints(window))
	}
	for _, start := range slices.Sorted(maps.Keys(counts)) {
		strata = append(strata, stratum{grid.findWindow(start), counts[start]})
	}
	return strata, err
}

// sampleInterval returns the share of interval in the sample.
func (l *levelSampler) sampleInterval(ctx context.Context, interval series.Interval, scanCount int) ([]float64, error) {
	strata, err := l.listStrata(ctx, divideInterval(interval))
	if err != nil {
		return nil, err
	}
	samples := make([][]float64, len(strata))
	err = l.reader.Source.GetScheduler().ForEach(ctx, len(strata), scanCount, func(ctx context.Context, index int) (err error) {
		samples[index], err = l.sampleStratum(ctx, strata[index])
		return err
	})
	return slices.Concat(samples...), err
}

func (l *levelSampler) sampleStratum(ctx context.Context, sampled stratum) (values []float64, err error) {
	fraction := levelSampleCount / float64(l.totalCount)
	share := fraction * float64(sampled.count)
	switch {
	case sampled.count <= maxWholeCount:
		values, err = l.appendValues(ctx, nil, sampled.Interval, maxCountError*maxWholeCount)
	case sampled.count > l.totalCount/minStrataCount:
		return l.sampleInterval(ctx, sampled.Interval, 1)
	default:
		expectedCount := max(share, pointsPerSlice)
		maxCount := int(maxCountError * expectedCount)
		for _, slice := range l.listSlices(sampled.Interval, math.Round(expectedCount/pointsPerSlice), expectedCount/float64(sampled.count)) {
			if values, err = l.appendValues(ctx, values, slice, maxCount); err != nil {
				return nil, err
			}
		}
		if len(values) >= maxCount || float64(len(values)) < expectedCount/maxCountError {
			return l.sampleInterval(ctx, sampled.Interval, 1)
		}
	}
	if len(values) == 0 || err != nil {
		return nil, err
	}
	sample := make([]float64, int(share+hashTime(sampled.Start))) // The rounding has no bias.
	for index := range sample {
		sample[index] = values[int((float64(index)+hashTime(int64(index)))*float64(len(values))/float64(len(sample)))%len(values)]
	}
	return sample, nil
}

// listSlices returns one slice in each of count equal parts of interval, which has that fraction of the part.
// Its offset is pseudorandom, so that a periodic signal does not bias the sample. The slices at the ends of l.extent include those.
func (l *levelSampler) listSlices(interval series.Interval, count, fraction float64) (intervals []series.Interval) {
	partLength := uint64(interval.End-interval.Start) / uint64(count)
	length := uint64(math.Ceil(float64(partLength) * fraction))
	for index := range uint64(count) {
		start := interval.Start + int64(index*partLength)
		switch {
		case index == uint64(count)-1 && interval.End == l.extent.End:
			start = interval.End - int64(length)
		case start != l.extent.Start:
			start += int64(hashTime(start) * float64(partLength-length))
		}
		intervals = append(intervals, series.Interval{Start: start, End: start + int64(length)})
	}
	return intervals
}

// hashTime returns a pseudorandom number in [0, 1) that depends only on pointTime, so a repeated query has the same result.
func hashTime(pointTime int64) float64 {
	const multiplier = 0x9e3779b97f4a7c15
	hash := uint64(pointTime) * multiplier
	return float64((hash^hash>>32)*multiplier>>11) / (1 << 53)
}

// appendValues appends the values in interval, with NaN for an excluded one, until there are maxCount.
func (l *levelSampler) appendValues(ctx context.Context, values []float64, interval series.Interval, maxCount int) ([]float64, error) {
	read := l.quantity
	stored, calibration := read.splitCalibration()
	if stored != nil { // It is a copy, so scans can be concurrent.
		read = stored
	}
	for points, err := range l.reader.ScanPoints(ctx, read, interval) {
		for _, value := range points.Values[:min(len(points.Values), maxCount-len(values))] {
			values = append(values, calibration.convertValue(value))
		}
		if err != nil || len(values) == maxCount {
			return values, err
		}
	}
	return values, nil
}
