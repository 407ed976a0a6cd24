package treeread

import (
	"container/heap"
	"math"
	"slices"
	"sync"

	"github.com/phasordb/phasordb/internal/platform/admission"
	"github.com/phasordb/phasordb/internal/storage/multirun"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/internal/storage/tree/treeload"
	"github.com/phasordb/phasordb/series"
)

// source is the unread remainder of a layer or of a stored tree: its decoded
// points, then its parts, then the lists of suspended from last to first. A source
// with a merger stands for all layers of an overlay, and has no parts.
type source struct {
	Layer
	suspended [][]Part
	merger    *overlapMerger
	buffer    multirun.Points // The memory of points, if the cursor decoded them.
	head      int64           // No remaining time is earlier.
	heapIndex int
}

// updateHead returns false if the source is exhausted.
func (s *source) updateHead() (hasData bool) {
	if len(s.Points.Times) > 0 {
		s.head = s.Points.Times[0]
		return true
	}
	if s.merger != nil {
		s.head, hasData = s.merger.getNextTime()
		return hasData
	}
	for len(s.Parts) == 0 {
		last := len(s.suspended) - 1
		if last < 0 {
			return false
		}
		s.Parts = s.suspended[last]
		s.suspended = slices.Delete(s.suspended, last, last+1)
	}
	s.head = s.Parts[0].First
	return true
}

func (s *source) dropPoints(count int) { s.Points = s.Points.Slice(count, len(s.Points.Times)) }

// sourceHeap orders by head. At an equal head, a source that is not decoded
// comes first, and then the highest priority.
type sourceHeap []*source

func (h sourceHeap) Len() int { return len(h) }

func (h sourceHeap) Less(i, j int) bool {
	a, b := h[i], h[j]
	if a.head != b.head {
		return a.head < b.head
	}
	if isDecoded := len(b.Points.Times) > 0; isDecoded != (len(a.Points.Times) > 0) {
		return isDecoded
	}
	return a.priority > b.priority
}

func (h sourceHeap) Swap(i, j int) {
	h[i], h[j] = h[j], h[i]
	h[i].heapIndex, h[j].heapIndex = i, j
}

func (h *sourceHeap) Push(value any) {
	value.(*source).heapIndex = len(*h)
	*h = append(*h, value.(*source))
}

func (h *sourceHeap) Pop() any {
	*h = slices.Delete(*h, len(*h)-1, len(*h))
	return nil
}

// getSecond returns the source that follows the first, or nil.
func (h sourceHeap) getSecond() *source {
	switch {
	case len(h) < 2:
		return nil
	case len(h) > 2 && h.Less(2, 1):
		return h[2]
	default:
		return h[1]
	}
}

// Piece is a step of a cursor: an intact part, or points if part.entry is nil.
// The points are valid until the next step.
type Piece struct {
	Part
	// Points has the preferred versions. With Cursor.YieldsVersions, Versions is set instead.
	Points   series.Points
	Versions multirun.Points
}

// Cursor merges trees and an overlay in time order. It yields a subtree or a
// chunk intact if no other mutation falls in its span and acceptsIntact agrees.
// Otherwise it descends, down to points. Queries and Flush both use it.
type Cursor struct {
	Loader *treeload.Loader
	descent
	Deletions     DeletionSet
	isScan        bool // The leaves of large reads stay out of the cache.
	AcceptsBlocks bool // A leaf in memory is yielded intact, whatever acceptsIntact says.
	// acceptsCrossingBlocks also yields such a leaf if it crosses a bound of the interval, unless it has a conflict.
	acceptsCrossingBlocks bool
	YieldsVersions        bool
	conflicts             *conflictWatch // It may be nil.
	// LoadLeaf, if not nil, replaces loadBatch. The cursor must then have no stored nodes.
	LoadLeaf    func(*treeformat.Entry) (treeload.Content, error)
	sources     sourceHeap
	freeBuffers []multirun.Points
	// overlapping, overlapMerge and preferred are the reusable memory of a step.
	overlapping  []*source
	overlapMerge multirun.Merger
	preferred    series.Points
	// pending, if not nil, replaces sources.
	pending *pendingStream
}

func NewCursor(loader *treeload.Loader, changes *Overlay, interval series.Interval, acceptsIntact func(*treeformat.Entry) bool) *Cursor {
	c := &Cursor{Loader: loader, descent: descent{interval: interval, acceptsIntact: acceptsIntact}, Deletions: changes.Deletions}
	layers := changes.SelectLayers(interval)
	if isDeeplyOverlapped(layers) {
		c.addSource(&source{Layer: Layer{priority: TreePriority + 1}, merger: newOverlapMerger(layers, c.Deletions, interval)})
		return c
	}
	for _, current := range layers {
		c.addSource(&source{Layer: current})
	}
	return c
}

// AddEntries adds stored subtrees.
func (c *Cursor) AddEntries(entries []treeformat.Entry) {
	c.addSource(&source{Layer: Layer{priority: TreePriority, Parts: c.appendParts(nil, entries)}})
}

func (c *Cursor) addSource(added *source) {
	if added.updateHead() {
		heap.Push(&c.sources, added)
	} else {
		c.releaseBuffer(added)
	}
}

// releaseBuffer takes an exhausted source.
func (c *Cursor) releaseBuffer(s *source) {
	if s.buffer.Times != nil {
		c.freeBuffers = append(c.freeBuffers, s.buffer)
	}
}

var decodingBuffers = sync.Pool{New: func() any { return new(multirun.Points) }}

// Close lets other cursors reuse the memory of c, and of the pieces that it has yielded. Calling it is optional.
func (c *Cursor) Close() {
	for index := range c.freeBuffers {
		decodingBuffers.Put(&c.freeBuffers[index])
	}
	c.freeBuffers = nil
}

// appendParts appends the entries that intersect the interval.
func (c *Cursor) appendParts(parts []Part, entries []treeformat.Entry) []Part {
	for index := range entries {
		if current := &entries[index]; current.Overlaps(c.interval) {
			parts = append(parts, Part{Entry: current})
		}
	}
	return parts
}

// HasDataBefore reports whether a source may have a point before end.
func (c *Cursor) HasDataBefore(end int64) bool { return len(c.sources) > 0 && c.sources[0].head < end }

// reorder restores the heap after s advanced.
func (c *Cursor) reorder(s *source) {
	if !s.updateHead() {
		heap.Remove(&c.sources, s.heapIndex)
		c.releaseBuffer(s)
	} else if len(c.sources) > 1 {
		heap.Fix(&c.sources, s.heapIndex)
	}
}

// VisitPieces calls visit with the remaining pieces before end, in time order.
func (c *Cursor) VisitPieces(end int64, visit func(*Piece) error) error {
	if c.pending != nil {
		return c.visitPendingPieces(end, visit)
	}
	var current Piece
	for c.HasDataBefore(end) {
		first, second, limit := c.sources[0], c.sources.getSecond(), end
		if second != nil {
			limit = min(limit, second.head)
		}
		var err error
		switch {
		case len(first.Points.Times) == 0 && first.merger != nil:
			first.Points, err = first.merger.runPass(c.Loader.Ctx, c.Loader.Store.MaxPassPoints)
		case len(first.Points.Times) == 0:
			next := first.Parts[0]
			someDeleted, allDeleted := c.Deletions.FindCoverage(&next.Summary, first.priority)
			isAlone := second == nil || second.head > next.Last
			if allDeleted || c.skipsAgreement && next.Conflicts == 0 && isAlone {
				first.Parts = first.Parts[1:]
			} else if !someDeleted && (isAlone && c.acceptsCrossingBlocks && next.Block != nil && next.Conflicts == 0 ||
				next.First >= c.interval.Start && next.Last < limit && (c.AcceptsBlocks && next.Block != nil || c.acceptsIntact(next.Entry))) {
				first.Parts, current = first.Parts[1:], Piece{Part: next}
				c.conflicts.addEntry(next.Entry)
				err = visit(&current)
			} else if !someDeleted && isAlone && c.findSummaries(next.Entry) {
				first.Parts = first.Parts[1:]
				err = c.visitSummaries(visit)
			} else {
				err = c.descend(first)
			}
		case first.head == limit && (first.Points.HasRuns() || second.Points.HasRuns()):
			current = c.makePiece(c.mergeDecodedSources(end))
			if err := visit(&current); err != nil {
				return err
			}
			continue
		case first.head == limit: // The points of first replace those of second.
			times, replaced := first.Points.Times, second.Points.Times
			count := 1
			for count < min(len(times), len(replaced)) && times[count] == replaced[count] {
				count++
			}
			second.dropPoints(count)
			first = second
		default:
			count := first.Points.CountBefore(limit)
			current = c.makePiece(first.Points.Slice(0, count))
			first.dropPoints(count)
			err = visit(&current)
		}
		if err != nil {
			return err
		}
		c.reorder(first)
	}
	return nil
}

func (c *Cursor) makePiece(versions multirun.Points) Piece {
	c.conflicts.addVersions(versions)
	if c.YieldsVersions {
		return Piece{Versions: versions}
	}
	return Piece{Points: versions.SelectPreferred(&c.preferred)}
}

// mergeDecodedSources consumes the versions before end, up to the first time for which a source would need further decoding.
func (c *Cursor) mergeDecodedSources(end int64) multirun.Points {
	sources := c.overlapping[:0]
	for c.HasDataBefore(end) {
		next := c.sources[0]
		if len(next.Points.Times) == 0 {
			end = next.head
			break
		}
		end = min(end, next.Points.Times[len(next.Points.Times)-1]+1)
		heap.Pop(&c.sources)
		sources = append(sources, next)
	}
	slices.SortFunc(sources, func(a, b *source) int { return a.priority - b.priority })
	c.overlapMerge.Reset(series.Interval{Start: series.MinTime, End: end}, math.MaxInt)
	for _, s := range sources {
		c.overlapMerge.Add(s.Points)
		s.dropPoints(s.Points.CountBefore(end))
		c.addSource(s)
	}
	c.overlapping = sources
	return c.overlapMerge.Finish()
}

// descend replaces the first part of s, the first source, by its content.
func (c *Cursor) descend(s *source) (err error) {
	if err := admission.Yield(c.Loader.Ctx); err != nil {
		return err
	}
	next := s.Parts[0]
	if next.IsStored() && next.Block == nil {
		if c.LoadLeaf == nil {
			return c.loadBatch(s)
		}
		leaf, err := c.LoadLeaf(next.Entry)
		if err != nil {
			return err
		}
		next.Block = leaf.Block
	}
	if last := len(c.freeBuffers) - 1; s.buffer.Times == nil && last >= 0 {
		s.buffer, c.freeBuffers = c.freeBuffers[last], c.freeBuffers[:last]
	} else if s.buffer.Times == nil {
		s.buffer = *decodingBuffers.Get().(*multirun.Points)
	}
	// The runs cannot change the result if they agree, and no other write overlaps them.
	second := c.sources.getSecond()
	includesRuns := c.YieldsVersions || next.Conflicts > 0 || second != nil && second.head <= next.Last
	if s.buffer, err = next.DecodeVersions(s.buffer, includesRuns); err != nil {
		return err
	}
	if next.IsStored() {
		s.Parts[0].Block = nil // The list outlives the batch that holds this block.
	}
	s.Parts, s.Points = s.Parts[1:], c.Deletions.filterPoints(s.buffer.Clip(c.interval), s.priority)
	return nil
}

var PointBuffers = sync.Pool{New: func() any { return new(series.Points) }}

// GetPointBuffer returns an empty buffer from PointBuffers.
func GetPointBuffer() *series.Points {
	buffer := PointBuffers.Get().(*series.Points)
	*buffer = buffer.Slice(0, 0)
	return buffer
}

func AppendPoints(buffer *series.Points, points series.Points) {
	buffer.Times, buffer.Values = append(buffer.Times, points.Times...), append(buffer.Values, points.Values...)
}
