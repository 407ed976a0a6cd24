package quantity

import (
	"math"
	"slices"

	"github.com/phasordb/phasordb/internal/storage/gaprule"
	"github.com/phasordb/phasordb/series"
)

// neighborhood is a point with the consecutive points around it.
type neighborhood struct {
	series.Points
	index int
	// isRegular says that no distance in the neighborhood is a gap by the evidence of the others.
	isRegular bool
}

func (n *neighborhood) getPoint() series.Point {
	return series.Point{Time: n.Times[n.index], Value: n.Values[n.index]}
}

// exceedsNeighbors reports whether the distances around the one before the point show that to be a gap.
func (n *neighborhood) exceedsNeighbors() bool {
	return n.index == 0 || !n.isRegular && gaprule.ExceedsNeighbors(n.Times[:n.index], n.Times[n.index:])
}

// lookaheadBuffer delays each point of a stream until its neighborhood is known, so that no result depends on the batches.
type lookaheadBuffer struct {
	// maxDistance bounds the distance between a point and each of its neighbors.
	maxDistance uint64
	points      series.Points
	next        int // The index of the first point that was not visited.
}

func (b *lookaheadBuffer) addPoints(points series.Points) {
	b.points.Times, b.points.Values = append(b.points.Times, points.Times...), append(b.points.Values, points.Values...)
}

// regularBlockPoints is the number of points whose distances visitRegularBlock checks together.
const regularBlockPoints = 256

// visitRegularBlock visits the next points if all distances around them are similar, as they are outside of gaps. It reports whether it did.
func (b *lookaheadBuffer) visitRegularBlock(visit func(*neighborhood)) bool {
	const reach = gaprule.NeighborCount + 1
	if b.next < reach || b.next+regularBlockPoints+reach > len(b.points.Times) {
		return false
	}
	block := b.points.Slice(b.next-reach, b.next+regularBlockPoints+reach)
	shortest, longest := uint64(math.MaxUint64), uint64(0)
	for index := 1; index < len(block.Times); index++ {
		distance := uint64(block.Times[index] - block.Times[index-1])
		shortest, longest = min(shortest, distance), max(longest, distance)
	}
	if longest > b.maxDistance/reach || longest/gaprule.GapFactor >= shortest {
		return false
	}
	current := &neighborhood{block, reach, true}
	for ; current.index < reach+regularBlockPoints; current.index++ {
		visit(current)
	}
	b.next += regularBlockPoints
	return true
}

// getPendingTime returns the time of the first point that was not visited, or series.EndOfTime.
func (b *lookaheadBuffer) getPendingTime() int64 {
	if b.next == len(b.points.Times) {
		return series.EndOfTime
	}
	return b.points.Times[b.next]
}

// visitPoints visits the points whose neighborhoods no point after knownTime can change. With series.EndOfTime, those are all.
func (b *lookaheadBuffer) visitPoints(knownTime int64, visit func(*neighborhood)) {
	var current neighborhood
	for times, blockStart := b.points.Times, 0; b.next < len(times); b.next++ {
		if b.next >= max(blockStart, gaprule.NeighborCount+1) {
			for b.visitRegularBlock(visit) {
			}
			blockStart = b.next + regularBlockPoints
		}
		start, end := max(b.next-gaprule.NeighborCount-1, 0), b.next+gaprule.NeighborCount+1
		if end > len(times) && knownTime != series.EndOfTime && uint64(knownTime-times[b.next]) < b.maxDistance {
			break
		}
		for end = min(end, len(times)); uint64(times[end-1]-times[b.next]) > b.maxDistance; {
			end--
		}
		for uint64(times[b.next]-times[start]) > b.maxDistance {
			start++
		}
		current = neighborhood{Points: b.points.Slice(start, end), index: b.next - start}
		visit(&current)
	}
	count := max(b.next-gaprule.NeighborCount-1, 0)
	b.points.Times, b.points.Values = slices.Delete(b.points.Times, 0, count), slices.Delete(b.points.Values, 0, count)
	b.next -= count
}
