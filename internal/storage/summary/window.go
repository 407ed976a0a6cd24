package summary

import (
	"math"

	"github.com/phasordb/phasordb/series"
)

// ToWindow returns the statistics as those of the window that begins at start.
func (s *Summary) ToWindow(start int64) series.Window {
	window := series.Window{Start: start, Count: s.FiniteCount(), NonFinite: s.NonFinite,
		Min: s.Min, Mean: s.Mean(), Max: s.Max, StdDev: s.StandardDeviation()}
	if window.Count == 0 {
		window.Min, window.Max = math.NaN(), math.NaN()
	}
	return window
}
