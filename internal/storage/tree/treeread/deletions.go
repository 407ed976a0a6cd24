package treeread

import (
	"sort"

	"github.com/phasordb/phasordb/internal/storage/multirun"
	"github.com/phasordb/phasordb/internal/storage/summary"
	"github.com/phasordb/phasordb/internal/storage/tree/intervalset"
	"github.com/phasordb/phasordb/series"
)

// Deletion removes the points of every source with a lower priority.
type Deletion struct {
	series.Interval
	Priority int
}

// DeletionSet holds disjoint deletions in time order.
type DeletionSet []Deletion

// NewDeletionSet keeps, for each time, the deletion with the highest priority.
// The argument is ordered by priority.
func NewDeletionSet(deletions []Deletion) DeletionSet {
	if len(deletions) <= 1 {
		return deletions
	}
	older, newer := NewDeletionSet(deletions[:len(deletions)/2]), NewDeletionSet(deletions[len(deletions)/2:])
	merged := make(DeletionSet, 0, len(deletions))
	covered := series.MinTime // The end of the last element of merged.
	for _, old := range older {
		for old.Start = max(old.Start, covered); old.Start < old.End; old.Start = max(old.Start, covered) {
			if len(newer) > 0 && newer[0].Start <= old.Start {
				merged, newer = append(merged, newer[0]), newer[1:]
			} else {
				visible := old
				if len(newer) > 0 {
					visible.End = min(old.End, newer[0].Start)
				}
				merged = append(merged, visible)
			}
			covered = merged[len(merged)-1].End
		}
	}
	return append(merged, newer...)
}

// skipBefore drops the deletions that end at or before time.
func (d DeletionSet) skipBefore(time int64) DeletionSet {
	return d[sort.Search(len(d), func(index int) bool { return d[index].End > time }):]
}

// AppendCovered appends, in time order, the parts of interval that deletions with at least minPriority cover.
func (d DeletionSet) AppendCovered(covered []series.Interval, interval series.Interval, minPriority int) []series.Interval {
	for _, candidate := range d.skipBefore(interval.Start) {
		if candidate.Start >= interval.End {
			break
		}
		if candidate.Priority >= minPriority {
			covered = append(covered, intervalset.Intersect(candidate.Interval, interval))
		}
	}
	return covered
}

// FindCoverage reports whether deletions above priority cover some, and all, of
// the time span of target.
func (d DeletionSet) FindCoverage(target *summary.Summary, priority int) (some, all bool) {
	if len(d) == 0 {
		return false, false
	}
	uncovered := target.First
	for _, candidate := range d.skipBefore(target.First) {
		if candidate.Start > target.Last {
			break
		}
		if candidate.Priority > priority {
			if candidate.Start > uncovered {
				return true, false
			}
			some, uncovered = true, candidate.End
		}
	}
	return some, uncovered > target.Last
}

// filterPoints removes, in place, the points that deletions above priority cover.
func (d DeletionSet) filterPoints(points multirun.Points, priority int) multirun.Points {
	if len(d) == 0 {
		return points
	}
	return points.DeleteTimes(func(time int64) bool {
		if len(d) > 0 && d[0].End <= time {
			d = d.skipBefore(time)
		}
		return len(d) > 0 && time >= d[0].Start && d[0].Priority >= priority
	})
}
