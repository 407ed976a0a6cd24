package treeread

import (
	"slices"
	"sort"

	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/internal/storage/multirun"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/series"
)

// TreePriority is lower than the priority of every mutation in an overlay.
const TreePriority = 0

// identityChange is the effect of deltas on the existence and the metadata of a stream.
type identityChange struct {
	DeletesStream bool           // The stored stream is discarded first.
	CreatesStream bool           // The stream exists afterwards, whether or not it was stored.
	Stream        *series.Stream // The metadata, unless the stored stream remains and has some.
	// TagChanges apply to the resulting metadata, in their order.
	TagChanges []map[string]string
}

// ResolveIdentity also returns the deltas that follow the last stream deletion.
func ResolveIdentity(deltas []memtable.Delta) (change identityChange, effective []memtable.Delta) {
	effective = deltas
	for index := range deltas {
		delta := &deltas[index]
		if delta.DeletesStream() {
			change, effective = identityChange{DeletesStream: true}, deltas[index:]
		}
		if change.Stream == nil {
			change.Stream = delta.Stream()
		}
		if changes := delta.TagChanges(); changes != nil {
			change.TagChanges = append(change.TagChanges, changes)
		}
		change.CreatesStream = change.CreatesStream || change.Stream != nil || delta.HasPoints()
	}
	return change, effective
}

// ApplyToMetadata returns the metadata after the change. stored is nil, and the
// result is false, for a stream that does not exist.
func (c identityChange) ApplyToMetadata(id series.StreamID, stored *series.Stream) (series.Stream, bool) {
	exists := stored != nil && !c.DeletesStream
	stream := series.Stream{ID: id}
	switch {
	case exists && (stored.Name != "" || c.Stream == nil):
		stream = *stored
	case c.Stream != nil:
		stream.Name, stream.Tags = c.Stream.Name, c.Stream.Tags
	}
	stream.Tags = series.ApplyTagChanges(stream.Tags, c.TagChanges...)
	return stream, exists || c.CreatesStream
}

// Part is a subtree or a chunk. The block is set if the part is a leaf in memory.
type Part struct {
	*treeformat.Entry
	Block []byte
}

// DecodeVersions is memtable.Chunk.DecodeVersions.
func (p Part) DecodeVersions(reuse multirun.Points, includesRuns bool) (multirun.Points, error) {
	chunk := memtable.Chunk{Summary: p.Summary, Block: p.Block}
	return chunk.DecodeVersions(reuse, includesRuns)
}

// Decode is memtable.Chunk.Decode.
func (p Part) Decode(reuse series.Points) (series.Points, error) {
	chunk := memtable.Chunk{Summary: p.Summary, Block: p.Block}
	return chunk.Decode(reuse)
}

// Layer is a sequence of writes with increasing times: either parts or points.
type Layer struct {
	priority int // A higher priority is a later write.
	Parts    []Part
	Points   multirun.Points
}

// Overlay is the immutable, indexed form of the deltas of a stream.
type Overlay struct {
	identityChange
	Layers    []Layer
	Deletions DeletionSet
}

// NewOverlay indexes deltas.
func NewOverlay(deltas []memtable.Delta) *Overlay { return NewOverlayIn(new(multirun.Points), deltas) }

// emptyOverlay is shared, which saves an allocation for each flushed stream of a query.
var emptyOverlay = NewOverlay(nil)

// newClippedOverlay is NewOverlay without the points that are irrelevant to interval.
func newClippedOverlay(deltas []memtable.Delta, interval series.Interval) *Overlay {
	if len(deltas) == 0 {
		return emptyOverlay
	}
	tailBuffer := decodingBuffers.Get().(*multirun.Points)
	overlay := indexDeltas(tailBuffer, deltas, interval)
	if !slices.ContainsFunc(overlay.Layers, func(layer Layer) bool { return len(layer.Parts) == 0 }) {
		decodingBuffers.Put(tailBuffer)
	}
	return overlay
}

// NewOverlayIn returns an overlay that is valid until the next use of tailBuffer.
func NewOverlayIn(tailBuffer *multirun.Points, deltas []memtable.Delta) *Overlay {
	return indexDeltas(tailBuffer, deltas, series.AllTime)
}

// indexDeltas omits the chunks and the points of tails that are outside interval.
func indexDeltas(tailBuffer *multirun.Points, deltas []memtable.Delta, interval series.Interval) *Overlay {
	isRelevant := func(chunk *memtable.Chunk) bool { return chunk.Last >= interval.Start && chunk.First < interval.End }
	result := new(Overlay)
	result.identityChange, deltas = ResolveIdentity(deltas)
	var deletions []Deletion
	priority := TreePriority
	for _, delta := range deltas {
		chunks, pending := delta.Chunks(), delta.Deletions()
		relevantCount := 0
		for index := range chunks {
			if isRelevant(&chunks[index]) {
				relevantCount++
			}
		}
		entries := make([]treeformat.Entry, relevantCount)
		for index := 0; ; index++ {
			for ; len(pending) > 0 && pending[0].ChunkCount <= index; pending = pending[1:] {
				priority++
				deletions = append(deletions, Deletion{pending[0].Interval, priority})
			}
			if index == len(chunks) {
				break
			}
			if !isRelevant(&chunks[index]) {
				continue
			}
			if !result.canExtendLayer(priority, chunks[index].First) {
				priority++
				result.Layers = append(result.Layers, Layer{priority: priority})
			}
			entries[0].Summary = chunks[index].Summary
			last := &result.Layers[len(result.Layers)-1]
			last.Parts, entries = append(last.Parts, Part{&entries[0], chunks[index].Block}), entries[1:]
		}
		if tail := delta.DecodeTailInto(tailBuffer).Clip(interval); len(tail.Times) > 0 {
			priority, tailBuffer = priority+1, new(multirun.Points)
			result.Layers = append(result.Layers, Layer{priority: priority, Points: tail})
		}
	}
	result.Deletions = NewDeletionSet(slices.Clip(deletions))
	for index := range result.Layers {
		current := &result.Layers[index]
		current.Points = result.Deletions.filterPoints(current.Points, current.priority)
	}
	return result
}

// SelectLayers returns the layers with only the parts and the points that intersect interval. None is empty.
func (o *Overlay) SelectLayers(interval series.Interval) (layers []Layer) {
	for _, current := range o.Layers {
		parts := current.Parts
		end := sort.Search(len(parts), func(index int) bool { return parts[index].First >= interval.End })
		start := sort.Search(end, func(index int) bool { return parts[index].Last >= interval.Start })
		current.Parts, current.Points = parts[start:end], current.Points.Clip(interval)
		if len(current.Parts) > 0 || len(current.Points.Times) > 0 {
			layers = append(layers, current)
		}
	}
	return layers
}

// canExtendLayer reports whether the latest mutation, with priority, is a layer of
// chunks that ends before time.
func (o *Overlay) canExtendLayer(priority int, time int64) bool {
	if len(o.Layers) == 0 {
		return false
	}
	last := &o.Layers[len(o.Layers)-1]
	return last.priority == priority && len(last.Parts) > 0 && last.Parts[len(last.Parts)-1].Last < time
}

// FindLastTailPoint returns the latest point of the overlay if that is an ordinary write in the tail of the last delta.
func (o *Overlay) FindLastTailPoint() (_ series.Point, isFound bool) {
	if len(o.Layers) == 0 {
		return series.Point{}, false
	}
	tail := o.Layers[len(o.Layers)-1].Points
	last := len(tail.Times) - 1
	if last < 0 || tail.HasRuns() || len(o.SelectLayers(series.Interval{Start: tail.Times[last], End: series.EndOfTime})) > 1 {
		return series.Point{}, false
	}
	return series.Point{Time: tail.Times[last], Value: tail.Values[last]}, true
}
