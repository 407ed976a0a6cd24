package treeread

import (
	"context"
	"errors"
	"slices"

	"github.com/phasordb/phasordb/internal/storage/gaprule"
	"github.com/phasordb/phasordb/internal/storage/summary"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/series"
)

// The parameters of the rule for gaps, which package gaprule describes.
const (
	GapFactor       = gaprule.GapFactor
	NeighborCount   = gaprule.NeighborCount
	MaxSamplePeriod = gaprule.MaxSamplePeriod
)

// neighborhood holds the times of consecutive points on each side of one
// distance. Each side has 1 to NeighborCount+1 of them.
type neighborhood struct{ before, after []int64 }

func newNeighborhood(before, after []int64) neighborhood {
	return neighborhood{before[max(len(before)-NeighborCount-1, 0):], after[:min(len(after), NeighborCount+1)]}
}

func (n neighborhood) getDistance() uint64 { return uint64(n.after[0] - n.before[len(n.before)-1]) }

// isGap reports whether the distance of known is a gap. It reads further
// neighbors only if the known ones do not decide, and regardless of the query's
// interval, so that the answer depends on neither its pages nor the tree's shape.
func (r *Reader) isGap(ctx context.Context, known neighborhood) (bool, error) {
	distance := known.getDistance()
	if distance > MaxSamplePeriod {
		return true, nil
	}
	countBefore := gaprule.CountComparable(known.before, distance)
	if countBefore == NeighborCount || countBefore+gaprule.CountComparable(known.after, distance) >= NeighborCount {
		return false, nil
	}
	after, err := r.extendForward(ctx, known.after)
	countAfter := gaprule.CountComparable(after, distance)
	if err != nil || countBefore+countAfter >= NeighborCount {
		return false, err
	}
	before, err := r.extendBackward(ctx, known.before)
	return gaprule.ExceedsNeighbors(before, after), err
}

// extendForward returns times with those of the next points, up to a full side of a neighborhood.
func (r *Reader) extendForward(ctx context.Context, times []int64) ([]int64, error) {
	if len(times) > NeighborCount {
		return times, nil
	}
	times = slices.Clone(times)
	interval := series.Interval{Start: times[len(times)-1] + 1, End: series.EndOfTime}
	c := r.newCursor(ctx, interval, func(*treeformat.Entry) bool { return false })
	c.readAhead.pointCount = NeighborCount
	err := c.VisitPieces(interval.End, func(next *Piece) error {
		missingCount := NeighborCount + 1 - len(times)
		times = append(times, next.Points.Times[:min(len(next.Points.Times), missingCount)]...)
		if len(times) > NeighborCount {
			return ErrStopped
		}
		return nil
	})
	if errors.Is(err, ErrStopped) {
		err = nil
	}
	return times, err
}

// extendBackward is extendForward for the previous points.
func (r *Reader) extendBackward(ctx context.Context, times []int64) ([]int64, error) {
	for len(times) <= NeighborCount {
		previous, found, err := r.findTimeBefore(ctx, times[0])
		if !found || err != nil {
			return times, err
		}
		times = append([]int64{previous}, times...)
	}
	return times, nil
}

// isEvenlySampled reports whether s alone proves that isGap is false for all its distances.
func isEvenlySampled(s *summary.Summary) bool {
	// No distance is below MaxGap by more than all of them are together.
	deficit := float64(s.MaxGap)*float64(s.Count-1) - float64(uint64(s.Last-s.First))
	return s.Count-1 > NeighborCount && s.MaxGap <= MaxSamplePeriod && deficit <= float64(s.MaxGap)/2
}

// suggestsGap estimates whether isGap is true for a distance of s.
func suggestsGap(s *summary.Summary) bool {
	return s.Count > 1 && s.MaxGap/GapFactor > uint64(s.Last-s.First)/(s.Count-1)
}
