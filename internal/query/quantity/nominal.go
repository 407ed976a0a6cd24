package quantity

import (
	"math"
	"slices"

	"github.com/phasordb/phasordb/internal/formats/textformat"
	"github.com/phasordb/phasordb/series"
)

// minLevelChange is the relative change between two levels below which it counts as a drift, and not as an event.
const minLevelChange = 0.05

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

func findMedian(levels []float64) float64 { return slices.Sorted(slices.Values(levels))[len(levels)/2] }

// estimateNominal returns the normal level of a magnitude. That is its median level, unless an excursion beyond the relative
// threshold lasts for over half of the interval. The level at one of its edges, or the tag nominal, then replaces the median.
func estimateNominal(stream series.Stream, median float64, edges [2]float64, threshold series.Threshold) float64 {
	estimate := median
	minChange := max(math.Abs(threshold.Value-1), minLevelChange)
	tagged, tagError := ParseNominal(stream)
	for index, level := range edges {
		var isNormal bool
		switch {
		case math.Abs(estimate/level-1) <= minChange:
		case tagError == nil:
			isNormal = math.Abs(level-tagged) < math.Abs(estimate-tagged)
		case threshold.Below:
			isNormal = level > estimate
		default: // A lower level at the end is more often an outage than the end of a swell.
			isNormal = level < estimate && index == 0
		}
		if isNormal {
			estimate = level
		}
	}
	limit := tagged * threshold.Value
	if tagError == nil && (threshold.Below && estimate < limit && limit <= tagged || !threshold.Below && estimate > limit && limit >= tagged) {
		return tagged // The excursion covers the whole interval.
	}
	return estimate
}

// listLevels returns the mean of each window, or its maximum if it may contain the zeros that devices send as filler.
func listLevels(windows []series.Window) (levels []float64) {
	for _, window := range windows {
		if window.Min > 0 {
			levels = append(levels, window.Mean)
		} else if window.Max > 0 {
			levels = append(levels, window.Max)
		}
	}
	return levels
}
