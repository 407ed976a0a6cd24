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

// selectNominal returns the base of a relative threshold, which is the median level. If that is itself an excursion from the level
// at an edge of the interval, the values cannot show which level is normal, so the tag nominal must. That tag is also
// the base if the median is an excursion from it.
func selectNominal(stream series.Stream, median float64, edges [2]float64, threshold series.Threshold) (float64, error) {
	tagged, tagError := ParseNominal(stream)
	minChange := max(math.Abs(threshold.Value-1), minLevelChange)
	for _, level := range edges {
		if math.Abs(median/level-1) > minChange && threshold.Below == (level > median) {
			if tagError != nil {
				return 0, invalidf("stream %q has the median level %.6g, and %.6g at an end of the interval, so relative_to=median cannot tell which is normal; "+
					"set its tag nominal, or select a longer interval, or pass an absolute threshold", stream.Name, median, level)
			}
			return tagged, nil
		}
	}
	limit := tagged * threshold.Value
	if tagError == nil && (threshold.Below && median < limit && limit <= tagged || !threshold.Below && median > limit && limit >= tagged) {
		return tagged, nil
	}
	return median, nil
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
