package treeread

import (
	"maps"
	"slices"
	"sort"

	"github.com/phasordb/phasordb/internal/storage/memtable"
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
	if len(c.TagChanges) > 0 {
		// ApplyTagChanges copies the tags, so a call for each delta would take quadratic time.
		merged := map[string]string{}
		for _, changes := range c.TagChanges {
			maps.Copy(merged, changes)
		}
		stream.Tags = series.ApplyTagChanges(stream.Tags, merged)
	}
	return stream, exists || c.CreatesStream
}

// Part is a subtree or a chunk. The block is set if the part is a leaf in memory.
type Part struct {
	*treeformat.Entry
	Block []byte
}

func (p Part) Decode(reuse series.Points) (series.Points, error) {
	chunk := memtable.Chunk{Summary: p.Summary, Block: p.Block}
	return chunk.Decode(reuse)
}

// Run is a sequence of writes with increasing times: either parts or points.
type Run struct {
	priority int // For one timestamp, the highest priority wins.
	Parts    []Part
	Points   series.Points
}

// Overlay is the immutable, indexed form of the deltas of a stream.
type Overlay struct {
	identityChange
	Runs      []Run
	Deletions DeletionSet
}

func NewOverlay(deltas []memtable.Delta) *Overlay {
	result := new(Overlay)
	result.identityChange, deltas = ResolveIdentity(deltas)
	var deletions []Deletion
	priority := TreePriority
	for _, delta := range deltas {
		chunks, pending := delta.Chunks(), delta.Deletions()
		entries := make([]treeformat.Entry, len(chunks))
		for index := 0; ; index++ {
			for ; len(pending) > 0 && pending[0].ChunkCount <= index; pending = pending[1:] {
				priority++
				deletions = append(deletions, Deletion{pending[0].Interval, priority})
			}
			if index == len(chunks) {
				break
			}
			if !result.canExtendRun(priority, chunks[index].First) {
				priority++
				result.Runs = append(result.Runs, Run{priority: priority})
			}
			entries[index].Summary = chunks[index].Summary
			last := &result.Runs[len(result.Runs)-1]
			last.Parts = append(last.Parts, Part{&entries[index], chunks[index].Block})
		}
		if tail := delta.DecodeTail(); len(tail.Times) > 0 {
			priority++
			result.Runs = append(result.Runs, Run{priority: priority, Points: tail})
		}
	}
	result.Deletions = NewDeletionSet(slices.Clip(deletions))
	for index := range result.Runs {
		current := &result.Runs[index]
		current.Points = result.Deletions.filterPoints(current.Points, current.priority)
	}
	return result
}

// SelectRuns returns the runs with only the parts and the points that intersect interval. None is empty.
func (o *Overlay) SelectRuns(interval series.Interval) (runs []Run) {
	for _, current := range o.Runs {
		parts := current.Parts
		end := sort.Search(len(parts), func(index int) bool { return parts[index].First >= interval.End })
		start := sort.Search(end, func(index int) bool { return parts[index].Last >= interval.Start })
		current.Parts, current.Points = parts[start:end], ClipPoints(current.Points, interval)
		if len(current.Parts) > 0 || len(current.Points.Times) > 0 {
			runs = append(runs, current)
		}
	}
	return runs
}

// canExtendRun reports whether the latest mutation, with priority, is a run of
// chunks that ends before time.
func (o *Overlay) canExtendRun(priority int, time int64) bool {
	if len(o.Runs) == 0 {
		return false
	}
	last := &o.Runs[len(o.Runs)-1]
	return last.priority == priority && len(last.Parts) > 0 && last.Parts[len(last.Parts)-1].Last < time
}
