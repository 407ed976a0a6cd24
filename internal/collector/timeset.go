package collector

import (
	"slices"

	"github.com/phasordb/phasordb/series"
)

const (
	// Above targetTimeSetBounds, past gaps are filled. Only wrong timestamps take a timeSet to maxTimeSetBounds, at which any gap is.
	targetTimeSetBounds = 128
	maxTimeSetBounds    = 8192
	// minFrameTime precedes the time of every frame, without an overflow of their difference.
	minFrameTime = -1 << 60
)

// timeSet holds the increasing bounds of half-open intervals: a start, its end, the next start and so on.
type timeSet []int64

func (s timeSet) isValid() bool { return len(s)%2 == 0 && slices.IsSorted(s) }

// countBounds returns the number of bounds at or before timestamp.
func (s timeSet) countBounds(timestamp int64) int {
	count, _ := slices.BinarySearch(s, timestamp+1)
	return count
}

func (s timeSet) containsTime(timestamp int64) bool { return s.countBounds(timestamp)%2 == 1 }

// isBoundary reports whether a timestamp that s contains is the first or the last of its interval.
func (s timeSet) isBoundary(timestamp int64) bool {
	return !s.containsTime(timestamp-1) || !s.containsTime(timestamp+1)
}

func (s timeSet) intersects(interval series.Interval) bool {
	return s.containsTime(interval.Start) || s.countBounds(interval.Start) < s.countBounds(interval.End-1)
}

// isPastGap reports whether the clock has passed the gap [start, end). Only a wrong timestamp can end a long one after arrivalTime.
func isPastGap(start, end, arrivalTime int64) bool {
	return end < arrivalTime || end-start < int64(maxClockStep)
}

// hasPastGapAt reports whether timestamp is in a gap that satisfies isPastGap.
func (s timeSet) hasPastGapAt(timestamp, arrivalTime int64) bool {
	index := s.countBounds(timestamp)
	return index%2 == 0 && index > 0 && index < len(s) && isPastGap(s[index-1], s[index], arrivalTime)
}

// addTime adds a timestamp that s does not contain, and the gaps of up to maxGap nanoseconds beside it.
func (s timeSet) addTime(timestamp, maxGap int64) timeSet {
	index := s.countBounds(timestamp)
	joinsPrevious := index > 0 && timestamp-s[index-1] <= maxGap
	joinsNext := index < len(s) && s[index]-timestamp <= maxGap
	switch {
	case joinsPrevious && joinsNext:
		return slices.Delete(s, index-1, index+1)
	case joinsPrevious:
		s[index-1] = timestamp + 1
	case joinsNext:
		s[index] = timestamp
	default:
		return slices.Insert(s, index, timestamp, timestamp+1).fillSmallestGaps(maxTimeSetBounds, func(_, _ int64) bool { return true })
	}
	return s
}

// fillSmallestGaps fills gaps that canFill accepts, until s has at most boundCount bounds. No time is ever removed: a
// filled gap only moves a frame to the overlap streams, whereas a forgotten time lets it overwrite.
func (s timeSet) fillSmallestGaps(boundCount int, canFill func(start, end int64) bool) timeSet {
	for len(s) > boundCount {
		smallest := 0
		for index := 1; index < len(s)-1; index += 2 {
			if (smallest == 0 || s[index+1]-s[index] < s[smallest+1]-s[smallest]) && canFill(s[index], s[index+1]) {
				smallest = index
			}
		}
		if smallest == 0 {
			break
		}
		s = slices.Delete(s, smallest, smallest+2)
	}
	return s
}

// fillPastGaps keeps the gaps of frames that can be in transit at frameTime, and those that are not past.
func (s timeSet) fillPastGaps(frameTime, arrivalTime int64) timeSet {
	return s.fillSmallestGaps(targetTimeSetBounds, func(start, end int64) bool {
		return end < frameTime-int64(maxClockStep) && isPastGap(start, end, arrivalTime)
	})
}

// extendIntervals moves the end of each interval to the result of computeEnd, if that is later.
func (s timeSet) extendIntervals(computeEnd func(end int64) int64) (extended timeSet) {
	for bounds := range slices.Chunk(s, 2) {
		end := max(bounds[1], computeEnd(bounds[1]))
		if last := len(extended) - 1; last >= 0 && bounds[0] <= extended[last] {
			extended[last] = max(extended[last], end)
		} else {
			extended = append(extended, bounds[0], end)
		}
	}
	return extended
}

// subtractTimes returns the times of s that removed does not contain.
func (s timeSet) subtractTimes(removed timeSet) (difference timeSet) {
	for _, bound := range slices.Sorted(slices.Values(slices.Concat(s, removed))) {
		if isIncluded := s.containsTime(bound) && !removed.containsTime(bound); isIncluded == (len(difference)%2 == 0) {
			difference = append(difference, bound)
		}
	}
	return difference
}

// mergeTimes returns the union of s and added, which aliases neither.
func (s timeSet) mergeTimes(added timeSet) timeSet {
	if len(added) == 0 {
		return slices.Clone(s)
	}
	bounds := slices.Concat(s, added.subtractTimes(s))
	slices.Sort(bounds)
	return bounds.extendIntervals(func(end int64) int64 { return end }) // This joins adjacent intervals.
}

// addTimesBefore adds every time before end.
func (s timeSet) addTimesBefore(end int64) timeSet {
	later := s[s.countBounds(end):]
	if s.containsTime(end) {
		return append(timeSet{minFrameTime}, later...)
	}
	return append(timeSet{minFrameTime, end}, later...)
}
