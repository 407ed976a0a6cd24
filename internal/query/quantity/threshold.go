package quantity

import (
	"math"

	"github.com/phasordb/phasordb/series"
)

// scaleThreshold returns the threshold that matches the values whose quotients by nominal match threshold.
func scaleThreshold(threshold series.Threshold, nominal float64) series.Threshold {
	if nominal == 1 {
		return threshold
	}
	return invertConversion(threshold, func(value float64) float64 { return value / nominal }, true)
}

// invertConversion returns the threshold that matches exactly the values whose conversions match threshold. convert is monotonic.
// It bisects the float64 values, because the rounded inverse of convert can be on the other side of a value that converts to the threshold.
func invertConversion(threshold series.Threshold, convert func(float64) float64, isIncreasing bool) series.Threshold {
	isMatch := func(value float64) bool {
		converted := convert(value)
		return threshold.Below && converted < threshold.Value || !threshold.Below && converted > threshold.Value
	}
	inverted := threshold
	inverted.Below = threshold.Below == isIncreasing
	// The rank of a value is its bits, with the sign that makes the lower ranks match.
	getValue := func(rank int64) float64 {
		value := math.Float64frombits(uint64(max(rank, -rank)))
		if rank < 0 == inverted.Below {
			return -value
		}
		return value
	}
	high := int64(math.Float64bits(math.Inf(1)))
	for low := -high; low < high; { // It finds the lowest rank without a match.
		if middle := low + int64(uint64(high-low)/2); isMatch(getValue(middle)) {
			low = middle + 1
		} else {
			high = middle
		}
	}
	inverted.Value = getValue(high)
	return inverted
}
