package quantity

import (
	"slices"

	"github.com/phasordb/phasordb/internal/storage/gaprule"
	"github.com/phasordb/phasordb/series"
)

// neighborhood is a point with the consecutive points around it.
type neighborhood struct {
	series.Points
	index int
}

func (n *neighborhood) getPoint() series.Point {
	return series.Point{Time: n.Times[n.index], Value: n.Values[n.index]}
}

// exceedsNeighbors reports whether the distances around the one before the point show that to be a gap.
func (n *neighborhood) exceedsNeighbors() bool {
	return n.index == 0 || gaprule.ExceedsNeighbors(n.Times[:n.index], n.Times[n.index:])
}

// lookaheadBuffer delays each point of a stream until its neighborhood is known, so that no result depends on the batches.
type lookaheadBuffer struct {
	// maxDistance bounds the distance between a point and each of its neighbors.
	maxDistance uint64
	points      series.Points
	next        int // The index of the first point that was not visited.
}

func (b *lookaheadBuffer) addPoint(pointTime int64, value float64) {
	b.points.Times, b.points.Values = append(b.points.Times, pointTime), append(b.points.Values, value)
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
	for times := b.points.Times; b.next < len(times); b.next++ {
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
		current = neighborhood{b.points.Slice(start, end), b.next - start}
		visit(&current)
	}
	count := max(b.next-gaprule.NeighborCount-1, 0)
	b.points.Times, b.points.Values = slices.Delete(b.points.Times, 0, count), slices.Delete(b.points.Values, 0, count)
	b.next -= count
}
