// Package gaprule decides which distances between the points of a stream without a known sample rate are gaps.
package gaprule

import "time"

// A distance between two points is a gap if it exceeds GapFactor times most of the NeighborCount distances on each side.
const (
	GapFactor     = 10
	NeighborCount = 8
	// MaxSamplePeriod is the distance above which no neighbor is needed as evidence.
	MaxSamplePeriod = uint64(7 * 24 * time.Hour)
)

// CountComparable returns the number of distances in times that distance exceeds by at most GapFactor times.
func CountComparable(times []int64, distance uint64) (count int) {
	minDistance := (distance + GapFactor - 1) / GapFactor
	for index := 1; index < len(times); index++ {
		if uint64(times[index]-times[index-1]) >= minDistance {
			count++
		}
	}
	return count
}

// ExceedsNeighbors reports whether the distance between before and after is a gap by the evidence of their distances.
// Each has the times of 1 to NeighborCount+1 consecutive points.
func ExceedsNeighbors(before, after []int64) bool {
	distance := uint64(after[0] - before[len(before)-1])
	return 2*(CountComparable(before, distance)+CountComparable(after, distance)) < len(before)+len(after)-2
}

// ContinuesRun reports whether distance is no gap, whatever its neighbors are, in a run whose largest distance is maxDistance.
func ContinuesRun(distance, maxDistance uint64) bool {
	return distance <= min(2*maxDistance, MaxSamplePeriod)
}
