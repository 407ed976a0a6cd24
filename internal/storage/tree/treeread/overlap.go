package treeread

import (
	"cmp"
	"context"
	"slices"
	"sort"

	"github.com/phasordb/phasordb/internal/platform/admission"
	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/series"
)

// See journal/decisions/bounded-flush.md.
const (
	// MaxOverlapDepth is the most runs of an overlay that a cursor keeps decoded at once.
	MaxOverlapDepth = 32
	// A pass of an overlapMerger considers at least minPassChunks chunks. It keeps
	// 1/passPointsDivisor of their points, but no more than the limit of the Store.
	minPassChunks        = 64
	passPointsDivisor    = 8
	DefaultMaxPassPoints = 1 << 20
)

// prioritizedChunk is a chunk with the priority of its run.
type prioritizedChunk struct {
	Part
	priority int
}

// overlapMerger merges any number of overlapping chunks in bounded memory. Each
// pass decodes them one at a time and keeps only the earliest points, so a chunk
// is decoded once for each pass that its span intersects.
type overlapMerger struct {
	chunks    []prioritizedChunk // Those that intersect remaining, ordered by First.
	deletions DeletionSet
	remaining series.Interval
	stack     mergeStack
	density   float64 // The points per nanosecond in the previous pass.
}

// isDeeplyOverlapped reports whether more than MaxOverlapDepth parts of runs span one time.
func isDeeplyOverlapped(runs []Run) bool {
	if len(runs) <= MaxOverlapDepth {
		return false
	}
	var firstTimes, lastTimes []int64
	for _, current := range runs {
		for _, chunk := range current.Parts {
			firstTimes, lastTimes = append(firstTimes, chunk.First), append(lastTimes, chunk.Last)
		}
	}
	slices.Sort(firstTimes)
	slices.Sort(lastTimes)
	for index := MaxOverlapDepth; index < len(firstTimes); index++ {
		if firstTimes[index] <= lastTimes[index-MaxOverlapDepth] {
			return true
		}
	}
	return false
}

func newOverlapMerger(runs []Run, deletions DeletionSet, interval series.Interval) *overlapMerger {
	merger := &overlapMerger{deletions: deletions, remaining: interval}
	for _, current := range runs {
		if len(current.Points.Times) > 0 {
			tail := memtable.NewChunk(current.Points.Times, current.Points.Values)
			current.Parts = []Part{{&treeformat.Entry{Summary: tail.Summary}, tail.Block}}
		}
		for _, chunk := range current.Parts {
			merger.chunks = append(merger.chunks, prioritizedChunk{chunk, current.priority})
		}
	}
	slices.SortFunc(merger.chunks, func(a, b prioritizedChunk) int { return cmp.Compare(a.First, b.First) })
	return merger
}

// getNextTime returns a lower bound of the remaining times, or false if there are none.
func (m *overlapMerger) getNextTime() (int64, bool) {
	if len(m.chunks) == 0 || m.remaining.Start >= m.remaining.End {
		return 0, false
	}
	return max(m.remaining.Start, m.chunks[0].First), true
}

// planPass returns the number of chunks that the next pass considers, and the
// interval in which no other chunk has a point. At least half of them are new, so
// that repeated decoding is amortized.
func (m *overlapMerger) planPass() (chunkCount int, interval series.Interval) {
	interval = m.remaining
	interval.Start, _ = m.getNextTime()
	startedCount := sort.Search(len(m.chunks), func(index int) bool { return m.chunks[index].First > interval.Start })
	chunkCount = min(max(2*startedCount, minPassChunks), len(m.chunks))
	if chunkCount < len(m.chunks) {
		interval.End = min(interval.End, m.chunks[chunkCount].First)
	}
	return chunkCount, interval
}

// runPass returns the next 0 to maxPoints points. They are valid until the next call.
func (m *overlapMerger) runPass(ctx context.Context, maxPoints int) (_ series.Points, err error) {
	chunkCount, interval := m.planPass()
	chunks := slices.Clone(m.chunks[:chunkCount])
	slices.SortFunc(chunks, func(a, b prioritizedChunk) int {
		return cmp.Or(cmp.Compare(a.priority, b.priority), cmp.Compare(a.First, b.First))
	})
	pointCount := 0
	for _, chunk := range chunks {
		pointCount += int(chunk.Count)
	}
	maxPoints = min(maxPoints, 1+pointCount/passPointsDivisor)
	// Without this estimate, most of the points that a pass merges would be discarded.
	if expectedSpan := float64(maxPoints) / m.density; expectedSpan < getSpan(interval) {
		interval.End = interval.Start + int64(uint64(expectedSpan))
	}
	m.stack.reset(interval, maxPoints)
	var decoded series.Points
	for _, chunk := range chunks {
		if chunk.First >= m.stack.interval.End {
			continue
		}
		if err := admission.Yield(ctx); err != nil {
			return series.Points{}, err
		}
		if decoded, err = chunk.Decode(decoded); err != nil {
			return series.Points{}, err
		}
		m.stack.pushRun(m.deletions.filterPoints(ClipPoints(decoded, m.stack.interval), chunk.priority))
	}
	points := m.stack.mergeAll()
	m.remaining.Start = m.stack.interval.End
	m.density = float64(len(points.Times)) / getSpan(m.stack.interval)
	isConsumed := func(chunk prioritizedChunk) bool { return chunk.Last < m.remaining.Start }
	kept := slices.DeleteFunc(m.chunks[:chunkCount], isConsumed)
	m.chunks = m.chunks[chunkCount-len(kept):]
	copy(m.chunks, kept)
	return points, nil
}

func getSpan(interval series.Interval) float64 { return float64(uint64(interval.End - interval.Start)) }

// mergeStack merges sorted runs of points. For one time, the later run wins. It
// lowers interval.End as far as needed for a result of at most maxPoints.
type mergeStack struct {
	interval  series.Interval
	maxPoints int
	points    series.Points // The runs, of which each is over twice as long as the next.
	starts    []int         // The index in points of each run.
	spare     series.Points // The reusable memory of mergeTopRuns.
}

func (s *mergeStack) reset(interval series.Interval, maxPoints int) {
	s.interval, s.maxPoints = interval, maxPoints
	s.points, s.starts = s.points.Slice(0, 0), s.starts[:0]
}

func (s *mergeStack) pushRun(points series.Points) {
	s.starts = append(s.starts, len(s.points.Times))
	AppendPoints(&s.points, points)
	for top := len(s.starts) - 1; top > 0; top-- {
		if s.starts[top]-s.starts[top-1] > 2*(len(s.points.Times)-s.starts[top]) {
			return
		}
		s.mergeTopRuns()
	}
}

func (s *mergeStack) mergeAll() series.Points {
	for len(s.starts) > 1 {
		s.mergeTopRuns()
	}
	return s.points
}

// mergeTopRuns replaces the last two runs by one.
func (s *mergeStack) mergeTopRuns() {
	top := len(s.starts) - 1
	start, middle := s.starts[top-1], s.starts[top]
	s.spare = s.spare.Slice(0, 0)
	AppendPoints(&s.spare, ClipPoints(s.points.Slice(start, middle), s.interval))
	newer := ClipPoints(s.points.Slice(middle, len(s.points.Times)), s.interval)
	count := mergePoints(s.points.Slice(start, len(s.points.Times)), s.spare, newer)
	if count > s.maxPoints {
		count, s.interval.End = s.maxPoints, s.points.Times[start+s.maxPoints]
	}
	s.points, s.starts = s.points.Slice(0, start+count), s.starts[:top]
}

// mergePoints writes the union of older and newer to output, and returns its
// length. newer may be a part of output that starts at or after len(older.Times).
func mergePoints(output, older, newer series.Points) (count int) {
	olderIndex, newerIndex := 0, 0
	for ; olderIndex < len(older.Times) && newerIndex < len(newer.Times); count++ {
		olderTime, newerTime := older.Times[olderIndex], newer.Times[newerIndex]
		if olderTime <= newerTime {
			output.Times[count], output.Values[count] = olderTime, older.Values[olderIndex]
			olderIndex++
		}
		if newerTime <= olderTime {
			output.Times[count], output.Values[count] = newerTime, newer.Values[newerIndex]
			newerIndex++
		}
	}
	rest := older.Slice(olderIndex, len(older.Times))
	if len(rest.Times) == 0 {
		rest = newer.Slice(newerIndex, len(newer.Times))
	}
	copy(output.Times[count:], rest.Times)
	copy(output.Values[count:], rest.Values)
	return count + len(rest.Times)
}
