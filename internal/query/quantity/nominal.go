package quantity

import (
	"context"
	"errors"
	"math"
	"slices"

	"github.com/phasordb/phasordb/internal/formats/textformat"
	"github.com/phasordb/phasordb/internal/platform/budget"
	"github.com/phasordb/phasordb/series"
)

const (
	// minLevelChange is the relative change between two levels below which it counts as a drift, and not as an event.
	minLevelChange = 0.05
	// maxSwitchedOffLevel is the fraction of its normal level that a line stays below while it is switched off.
	maxSwitchedOffLevel = 0.1
	// The level at an end of the interval is the median of one in edgeDivisor values, and of at least minEdgeCount, which outvote one outlier.
	edgeDivisor  = 320
	minEdgeCount = 3
	// At least minNoiseCount values are noise if over maxCrossingFraction of them are on another side of the threshold than the previous one.
	minNoiseCount       = 100
	maxCrossingFraction = 0.1
	maxPairCount        = 2048
)

var (
	errNoLevel     = errors.New("it has no positive value from which relative_to=median can estimate its level")
	errBitField    = errors.New("it has status or digital words, which have no level")
	errSwitchedOff = errors.New("its level changes more than tenfold, as that of a line that is switched off or on; set its tag nominal")
	errNoise       = errors.New("its noise keeps crossing the threshold, as that of a line that is switched off; set its tag nominal")
)

// ParseNominal returns the value of the tag "nominal", which is the base of per-unit values.
func ParseNominal(stream series.Stream) (float64, error) {
	nominal, ok := textformat.ParseFloat(stream.Tags["nominal"])
	if !ok || !isValidBase(nominal) {
		return 0, invalidf("stream %q has the tag nominal=%.32q, expected a positive number in the stream's unit",
			stream.Name, stream.Tags["nominal"])
	}
	return nominal, nil
}

func isValidBase(base float64) bool { return base > 0 && !math.IsInf(base, 0) }

// IsSwitchedOff reports whether level is that of a line without supply whose normal level is nominal.
func IsSwitchedOff(level, nominal float64) bool { return math.Abs(level) < maxSwitchedOffLevel*nominal }

// loadNominals sets s.Nominals and s.nominalErrors, and needs s.totals.
func (s *Search) loadNominals(ctx context.Context) error {
	s.Nominals, s.nominalErrors = make([]float64, len(s.Quantities)), make([]error, len(s.Quantities))
	var indexes []int
	for index, searched := range s.Quantities {
		if isBitField(searched.Stream) {
			s.nominalErrors[index] = errBitField
		} else if s.Nominals[index] = s.findSteadyLevel(index); s.Nominals[index] == 0 {
			indexes = append(indexes, index)
		}
	}
	scanCount := selectScanCount(ctx)
	return s.Reader.Source.GetScheduler().ForEach(budget.WithShortage(ctx), len(indexes), scanCount, func(ctx context.Context, position int) error {
		index := indexes[position]
		values, err := s.readLevelValues(ctx, index, max(scanCount/len(indexes), 1))
		if err == nil {
			s.Nominals[index], s.nominalErrors[index] = selectNominal(s.Quantities[index].Stream, values, s.Threshold)
		}
		return err
	})
}

// findSteadyLevel returns the mean of a quantity whose extremes are so close that no result of selectNominal
// could give it an excursion or an error. The median then appears in no result. For any other quantity, it returns 0.
func (s *Search) findSteadyLevel(index int) float64 {
	searched := s.Quantities[index]
	stored, calibration := searched.splitCalibration()
	if stored == nil || s.Reader.Resampling != nil || len(s.totals[index]) != 1 || s.Excluded.GetUpperBound(stored) > 0 {
		return 0
	}
	totals := calibration.ConvertWindows(slices.Clone(s.totals[index]))
	total := totals[0]
	if total.Count == 0 || !isValidBase(total.Min) || !isValidBase(total.Mean) {
		return 0
	}
	bases := []float64{total.Min, total.Max}
	if tagged, err := ParseNominal(searched.Stream); err == nil {
		bases = append(bases, tagged)
	}
	if slices.ContainsFunc(bases, func(base float64) bool { return hasMatch(totals, scaleThreshold(s.Threshold, base)) }) {
		return 0
	}
	return min(max(total.Mean, total.Min), total.Max)
}

// selectNominal returns the base of a relative threshold, which is the median of the positive ones of values. It modifies values, which are in time order.
// If that median is itself an excursion from the level at an end of the interval, or the levels at both ends are excursions from it, the values
// cannot show which level is normal, so the tag nominal must. That tag is also the base if the median is an excursion from it, or only an end has its level.
func selectNominal(stream series.Stream, values []float64, threshold series.Threshold) (float64, error) {
	if len(values) == 0 {
		return 0, errNoValues
	}
	// Devices send zeros as filler.
	if values = slices.DeleteFunc(values, func(value float64) bool { return !isValidBase(value) }); len(values) == 0 {
		return 0, errNoLevel
	}
	edgeCount := min(max(len(values)/edgeDivisor, minEdgeCount), len(values))
	edges := []float64{FindMedian(slices.Clone(values[:edgeCount])), FindMedian(slices.Clone(values[len(values)-edgeCount:]))}
	pairs := samplePairs(values)
	median, edge := FindMedian(values), slices.Min(edges)
	isNoise := len(values) >= minNoiseCount && float64(countCrossings(pairs, median*threshold.Value)) > maxCrossingFraction*float64(len(pairs))
	if threshold.Below {
		edge = slices.Max(edges)
	}
	differs := func(level, base float64) bool {
		return math.Abs(level/base-1) > max(math.Abs(threshold.Value-1), minLevelChange)
	}
	isExcursion := func(level, base float64) bool { return differs(level, base) && threshold.Below == (level < base) }
	isAmbiguous := isExcursion(median, edge) || isExcursion(edge, median) && !IsSwitchedOff(edge, median)
	isMostlyOff := hasMuchHigherLevel(values, edges, median, edgeCount, threshold.Below)
	tagged, tagError := ParseNominal(stream)
	limit := tagged * threshold.Value
	isNormalEdge := func(level float64) bool {
		return isExcursion(level, median) && !differs(level, tagged) && differs(median, tagged)
	}
	switch {
	case tagError == nil && slices.ContainsFunc(edges, isNormalEdge):
		return tagged, nil
	case tagError == nil && (isAmbiguous || threshold.Below && median < limit && limit <= tagged || !threshold.Below && median > limit && limit >= tagged):
		return tagged, nil
	case tagError == nil && (isNoise || isMostlyOff) && IsSwitchedOff(median, tagged):
		return tagged, nil
	case tagError != nil && isNoise:
		return 0, errNoise
	case tagError != nil && isMostlyOff:
		return 0, errSwitchedOff
	case !isAmbiguous:
		return median, nil
	case spansSwitchedOffLevel(values, edges):
		return 0, errSwitchedOff
	default:
		return 0, invalidf("stream %q has the median level %.6g, and %.6g at an end of the interval, so relative_to=median cannot tell which is normal; "+
			"set its tag nominal, or select a longer interval, or pass an absolute threshold", stream.Name, median, edge)
	}
}

// hasMuchHigherLevel reports whether median can be that of a line without supply. It can sort values. A search for sags
// would miss those of any level that edgeCount values have. Otherwise a short one within the interval is an event, such as a fault current.
func hasMuchHigherLevel(values, edges []float64, median float64, edgeCount int, isSagSearch bool) bool {
	if !IsSwitchedOff(median, slices.Max(values)) {
		return false
	}
	if slices.Sort(values); isSagSearch {
		return IsSwitchedOff(median, values[len(values)-edgeCount])
	}
	return IsSwitchedOff(median, max(slices.Max(edges), values[len(values)*3/4]))
}

// samplePairs returns up to maxPairCount pairs of consecutive values. Their offsets are pseudorandom, so that a periodic signal does not bias them.
func samplePairs(values []float64) (pairs [][2]float64) {
	step := len(values)/maxPairCount + 1
	for start := 0; start+step < len(values); start += step {
		index := start + int(hashTime(int64(start))*float64(step))
		pairs = append(pairs, [2]float64{values[index], values[index+1]})
	}
	return pairs
}

// countCrossings returns how many of pairs have one value on each side of limit.
func countCrossings(pairs [][2]float64, limit float64) (count int) {
	for _, pair := range pairs {
		if (pair[0] < limit) != (pair[1] < limit) {
			count++
		}
	}
	return count
}

// spansSwitchedOffLevel compares edges and the quartiles of values, which it sorts. The median can be between the levels of a line with and without supply.
func spansSwitchedOffLevel(values, edges []float64) bool {
	slices.Sort(values)
	return IsSwitchedOff(min(slices.Min(edges), values[len(values)/4]), max(slices.Max(edges), values[len(values)*3/4]))
}
