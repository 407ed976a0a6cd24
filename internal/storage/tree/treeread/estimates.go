package treeread

import (
	"github.com/phasordb/phasordb/internal/storage/summary"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/series"
)

// Band is the values from Min to Max.
type Band struct{ Min, Max float64 }

// WithEstimatedBand returns a reader whose Windows do not read a subtree at a bound of their interval if all of its values
// are in band. The count of such a window is a positive lower bound. Its other statistics can include values of band
// from outside the interval, and are exact only about the values outside band. A nil band changes nothing.
func (r *Reader) WithEstimatedBand(band *Band) *Reader {
	estimating := *r
	estimating.estimatedBand = band
	return &estimating
}

// newEstimateTest returns descent.acceptsPartial for windows. b may be nil.
func (b *Band) newEstimateTest(interval series.Interval, grid windowGrid) func(*treeformat.Entry) bool {
	if b == nil {
		return nil
	}
	return func(entry *treeformat.Entry) bool {
		if entry.NonFinite > 0 || entry.Conflicts > 0 || !(entry.Min >= b.Min && entry.Max <= b.Max) {
			return false
		}
		clipped := treeformat.Entry{Summary: clipSummary(entry.Summary, interval)}
		return clipped.Count > 0 && grid.fitsInWindow(&clipped)
	}
}

// clipSummary estimates the part in interval of a summary that overlaps it. The count is a lower bound.
func clipSummary(s summary.Summary, interval series.Interval) summary.Summary {
	first, last := max(s.First, interval.Start), min(s.Last, interval.End-1)
	if first == s.First && last == s.Last {
		return s
	}
	var count uint64
	if first <= last {
		count = (uint64(last-first) + 1) / s.MaxGap // Any MaxGap consecutive times have a point.
	}
	fraction := float64(count) / float64(s.Count)
	s.First, s.Last, s.Count, s.Sum, s.SquaredDeviation = first, last, count, s.Sum*fraction, s.SquaredDeviation*fraction
	return s
}
