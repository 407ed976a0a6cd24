// Package joinrule decides which points share a row of a join with a tolerance.
package joinrule

import (
	"slices"

	"github.com/phasordb/phasordb/series"
)

// Head is the times of the next two points of a stream. Those that do not exist are series.EndOfTime.
type Head struct{ First, Second int64 }

// Rule finds the end of the next row from the Heads of all streams, which its caller updates.
type Rule struct {
	Tolerance uint64
	Heads     []Head
	times     []int64 // The reused buffer of FindRowEnd.
}

// IsDetermined reports whether no point after knownTime can change the row that starts at rowTime.
func (r *Rule) IsDetermined(rowTime, knownTime int64) bool {
	_, later := r.findConflict(rowTime)
	return later <= knownTime || rowTime <= knownTime && uint64(knownTime-rowTime)/2 >= r.Tolerance
}

// FindRowEnd returns the exclusive end of the row that starts at rowTime. The
// row must end between the two times of findConflict, and does so at the largest
// distance between consecutive points, or the last of several equal ones.
func (r *Rule) FindRowEnd(rowTime int64) int64 {
	earlier, later := r.findConflict(rowTime)
	if later == series.EndOfTime {
		return later
	}
	r.times = r.times[:0]
	last := earlier
	for _, head := range r.Heads {
		if head.First > earlier && head.First < later {
			r.times = append(r.times, head.First)
			last = max(last, head.First)
		}
	}
	if uint64(later-last) >= uint64(last-earlier) { // The last distance is the largest, so no sort is needed.
		return later
	}
	r.times = append(r.times, later)
	slices.Sort(r.times)
	rowEnd, previous, maxDistance := later, earlier, uint64(0)
	for _, current := range r.times {
		if distance := uint64(current - previous); distance >= maxDistance {
			rowEnd, maxDistance = current, distance
		}
		previous = current
	}
	return rowEnd
}

// findConflict returns the time of the first point that cannot be in the row at
// rowTime, and that of the last earlier point with which it cannot share a row:
// one of the same stream, or beyond the tolerance. If all remaining points fit
// in the row, later is series.EndOfTime.
func (r *Rule) findConflict(rowTime int64) (earlier, later int64) {
	earlier, later = rowTime, series.EndOfTime
	for _, head := range r.Heads {
		if uint64(head.First-rowTime) > r.Tolerance {
			later = min(later, head.First)
		} else {
			later = min(later, head.Second)
		}
	}
	for _, head := range r.Heads {
		if head.First < later && (head.Second == later || uint64(later-head.First) > r.Tolerance) {
			earlier = max(earlier, head.First)
		}
	}
	return earlier, later
}
