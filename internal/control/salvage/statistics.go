package salvage

import (
	"iter"

	"github.com/phasordb/phasordb/internal/storage/rollup"
	"github.com/phasordb/phasordb/series"
)

// listStatistics returns the directory and the value of each statistic of totals, which is a field of row.
// Each is saved as a series of its own, at the time of the first point of a rollup.
func listStatistics(row *rollup.Rollup, totals *rollup.Totals) map[string]float64 {
	values := map[string]float64{"count/": float64(totals.Count)}
	if totals.Count > 0 {
		values["min/"], values["mean/"], values["max/"], values["stddev/"] = totals.Min, totals.Mean(), totals.Max, totals.StandardDeviation()
	}
	if totals.Vectors.Count > 0 {
		window := series.Window{Min: totals.Min}
		totals.Vectors.SetStatistics(&window, row.FullTurn)
		values["circular-mean/"], values["circular-stddev/"] = window.Mean, window.StdDev
	}
	return values
}

// decodeRollups is decodeLeaves for the leaves of rollups, which can share an extent with those of points.
func decodeRollups(data []byte, first, last int64) iter.Seq[*rollup.Rollup] {
	return func(yield func(*rollup.Rollup) bool) {
		for len(data) > 0 {
			leaf, length := decodeFirstRollups(data, first, last)
			for index := range leaf {
				if !yield(&leaf[index]) {
					return
				}
			}
			data = data[max(length, 1):]
		}
	}
}

// decodeFirstRollups returns the length 0 unless data starts with a leaf of rollups.
func decodeFirstRollups(data []byte, first, last int64) (leaf []rollup.Rollup, length int) {
	if length = rollup.MeasureBlock(data); length > 0 {
		leaf, _ = rollup.Decode(data[:length], nil)
	}
	if len(leaf) == 0 || leaf[0].First < first || leaf[len(leaf)-1].Last > last {
		return nil, 0
	}
	return leaf, length
}

// addStatistics adds the rollups in data that overlap the lost intervals.
func (s *streamSaver) addStatistics(data []byte, extent *storedExtent) {
	addTotals := func(prefix string, row *rollup.Rollup, totals *rollup.Totals) {
		for directory, value := range listStatistics(row, totals) {
			s.undecided = append(s.undecided, foundPoint{row.First, value, extent, prefix + directory})
		}
	}
	for row := range decodeRollups(data, extent.First, extent.Last) {
		if !s.stream.overlaps(row.First, row.Last) {
			continue
		}
		if addTotals("statistics-", row, &row.Totals); row.HasStatus {
			addTotals("statistics-unflagged-", row, &row.Unflagged)
		}
	}
}
