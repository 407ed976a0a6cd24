package rules

import (
	"cmp"
	"slices"
	"time"

	"github.com/phasordb/phasordb/series"
)

const (
	// An intervalSet joins intervals that are up to joinedGap apart, and more distant ones to stay within maxIntervalCount.
	joinedGap        = time.Second
	maxIntervalCount = 32
)

// intervalSet covers the added intervals, and can cover more. Its elements are disjoint and in time order.
type intervalSet []series.Interval

func (s *intervalSet) add(intervals ...series.Interval) {
	for _, added := range intervals {
		if added.Start >= added.End {
			continue
		}
		widened := widenInterval(added, joinedGap)
		first, _ := slices.BinarySearchFunc(*s, widened.Start, func(element series.Interval, start int64) int { return cmp.Compare(element.End, start) })
		end := first
		for ; end < len(*s) && (*s)[end].Start <= widened.End; end++ {
			added = uniteIntervals(added, (*s)[end])
		}
		if *s = slices.Replace(*s, first, end, added); len(*s) > maxIntervalCount {
			s.joinNearestPair()
		}
	}
}

func (s *intervalSet) joinNearestPair() {
	measureGap := func(index int) uint64 { return uint64((*s)[index+1].Start - (*s)[index].End) }
	nearest := 0
	for index := range len(*s) - 1 {
		if measureGap(index) < measureGap(nearest) {
			nearest = index
		}
	}
	*s = slices.Replace(*s, nearest, nearest+2, uniteIntervals((*s)[nearest], (*s)[nearest+1]))
}

func (s *intervalSet) remove(removed series.Interval) {
	var kept intervalSet
	for _, element := range *s {
		for _, side := range []series.Interval{{Start: series.MinTime, End: removed.Start}, {Start: removed.End, End: series.EndOfTime}} {
			if part := intersectIntervals(element, side); part.Start < part.End {
				kept = append(kept, part)
			}
		}
	}
	*s = kept
}

func uniteIntervals(first, second series.Interval) series.Interval {
	return series.Interval{Start: min(first.Start, second.Start), End: max(first.End, second.End)}
}

// intersectIntervals returns an empty or an inverted interval if its arguments are disjoint.
func intersectIntervals(first, second series.Interval) series.Interval {
	return series.Interval{Start: max(first.Start, second.Start), End: min(first.End, second.End)}
}

func widenInterval(interval series.Interval, margin time.Duration) series.Interval {
	width := int64(margin)
	return series.Interval{Start: max(interval.Start, series.MinTime+width) - width, End: min(interval.End, series.EndOfTime-width) + width}
}

func measureInterval(interval series.Interval) uint64 { return uint64(interval.End - interval.Start) }
