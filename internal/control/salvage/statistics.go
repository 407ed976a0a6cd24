package salvage

import (
	"iter"

	"github.com/phasordb/phasordb/internal/storage/rollup"
)

// statistic is one saved field of the rollups. Each is a series of its own, at the time of the first point of a rollup.
type statistic struct {
	directory string
	getValue  func(*rollup.Rollup) float64
}

var statistics = []statistic{
	{"statistics-count/", func(r *rollup.Rollup) float64 { return float64(r.Count) }},
	{"statistics-min/", func(r *rollup.Rollup) float64 { return r.Min }},
	{"statistics-mean/", func(r *rollup.Rollup) float64 { return r.Mean() }},
	{"statistics-max/", func(r *rollup.Rollup) float64 { return r.Max }},
	{"statistics-stddev/", func(r *rollup.Rollup) float64 { return r.StandardDeviation() }},
}

// decodeRollups is decodeLeaves for the leaves of rollups, which can share an extent with those of points.
func decodeRollups(data []byte, first, last int64) iter.Seq[*rollup.Rollup] {
	return func(yield func(*rollup.Rollup) bool) {
		for len(data) > 0 {
			var leaf []rollup.Rollup
			length := rollup.MeasureBlock(data)
			if length > 0 {
				leaf, _ = rollup.Decode(data[:length], nil)
			}
			if len(leaf) == 0 || leaf[0].First < first || leaf[len(leaf)-1].Last > last {
				leaf, length = nil, 1
			}
			for index := range leaf {
				if !yield(&leaf[index]) {
					return
				}
			}
			data = data[length:]
		}
	}
}

// addStatistics adds the rollups in data that overlap the lost intervals.
func (s *streamSaver) addStatistics(data []byte, extent *storedExtent) {
	for row := range decodeRollups(data, extent.First, extent.Last) {
		if !s.stream.overlaps(row.First, row.Last) {
			continue
		}
		for _, saved := range statistics {
			s.undecided = append(s.undecided, foundPoint{row.First, saved.getValue(row), extent, saved.directory})
		}
	}
}
