package treeread

import (
	"cmp"
	"context"
	"slices"
	"sort"

	"github.com/phasordb/phasordb/internal/platform/admission"
	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/internal/storage/multirun"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/series"
)

// See journal/decisions/bounded-flush.md.
const (
	// MaxOverlapDepth is the most layers of an overlay that a cursor keeps decoded at once.
	MaxOverlapDepth = 32
	// A pass of an overlapMerger considers at least minPassChunks chunks. It keeps
	// 1/passPointsDivisor of their points, but no more than the limit of the Store.
	minPassChunks        = 64
	passPointsDivisor    = 8
	DefaultMaxPassPoints = 1 << 20
)

// prioritizedChunk is a chunk with the priority of its layer.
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
	stack     multirun.Merger
	density   float64 // The points per nanosecond in the previous pass.
}

// isDeeplyOverlapped reports whether more than MaxOverlapDepth parts of layers span one time.
func isDeeplyOverlapped(layers []Layer) bool {
	if len(layers) <= MaxOverlapDepth {
		return false
	}
	var firstTimes, lastTimes []int64
	for _, current := range layers {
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

func newOverlapMerger(layers []Layer, deletions DeletionSet, interval series.Interval) *overlapMerger {
	merger := &overlapMerger{deletions: deletions, remaining: interval}
	for _, current := range layers {
		if len(current.Points.Times) > 0 {
			tail := memtable.NewChunk(current.Points)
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

// runPass returns up to maxPoints of the next versions, or those of one time. They are valid until the next call.
func (m *overlapMerger) runPass(ctx context.Context, maxPoints int) (_ multirun.Points, err error) {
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
		interval.End = interval.Start + int64(max(uint64(expectedSpan), 1))
	}
	m.stack.Reset(interval, maxPoints)
	var decoded multirun.Points
	for _, chunk := range chunks {
		if chunk.First >= m.stack.Interval.End {
			continue
		}
		if err := admission.Yield(ctx); err != nil {
			return multirun.Points{}, err
		}
		if decoded, err = chunk.DecodeVersions(decoded, true); err != nil {
			return multirun.Points{}, err
		}
		m.stack.Add(m.deletions.filterPoints(decoded.Clip(m.stack.Interval), chunk.priority))
	}
	points := m.stack.Finish()
	m.remaining.Start = m.stack.Interval.End
	m.density = float64(len(points.Times)) / getSpan(m.stack.Interval)
	isConsumed := func(chunk prioritizedChunk) bool { return chunk.Last < m.remaining.Start }
	kept := slices.DeleteFunc(m.chunks[:chunkCount], isConsumed)
	m.chunks = m.chunks[chunkCount-len(kept):]
	copy(m.chunks, kept)
	return points, nil
}

func getSpan(interval series.Interval) float64 { return float64(uint64(interval.End - interval.Start)) }
