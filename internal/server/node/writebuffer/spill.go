package writebuffer

import (
	"maps"
	"slices"

	"github.com/phasordb/phasordb/internal/cluster"
)

// A spill discards the buffers of a range, and writes nothing: the journal has their mutations. From then on, the node
// treats the records from the range's flushed position up to the spill as one more pending slice, which only it knows.
// A later spill extends that slice. See journal/decisions/spilled-buffers.md.
//
// Invariant: the buffers of a range have exactly its mutations after the later one of its last spill and its last flush.

// EnqueueSpill discards the mutations so far, which must be exactly those of the records up to sequence, the end of a segment.
// Without includesFlushable, it keeps those of the ranges that a flush would not leave out.
func (b *Set) EnqueueSpill(state *cluster.State, sequence uint64, includesFlushable bool) *Pending[Evictions] {
	pending := &Pending[Evictions]{set: b, result: Evictions{}}
	b.enqueueBoundary(func() {
		spilled := map[uint32]*Range{}
		if previous := b.spilled.Load(); previous != nil {
			maps.Copy(spilled, *previous)
		}
		maps.DeleteFunc(spilled, func(_ uint32, r *Range) bool { return !b.ranges[r] })
		var selected []*Range
		for r := range b.ranges {
			record := state.Ranges[r.Range]
			if record.Epoch == r.Epoch && (includesFlushable || len(record.Pending) > 0 || r.hasSpilledMutations(record)) {
				spilled[r.Range], selected = r, append(selected, r)
			}
		}
		b.spilled.Store(&spilled) // This comes first, so that AddSpilledSlice knows each spill that a snapshot can have seen.
		for _, r := range selected {
			b.spillRange(r, sequence, pending.result)
		}
	})
	return pending
}

// spillRange requires applyMutex.
func (b *Set) spillRange(r *Range, sequence uint64, evicted Evictions) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	b.evictIdleStreams(r, evicted)
	if r.isIdle() || r.undo != nil { // An undo decides by the buffers which descriptions it restores.
		return
	}
	r.spilledSequence.Store(sequence)
	if r.isFlushing {
		r.spilledFrozenBytes += r.frozenBytes
		b.frozenBytes.Add(r.frozenBytes)
	}
	b.releaseFrozenBytes(r)
	r.frozen, r.hasDeletion = nil, false
	b.activeBytes.Add(-r.sizeBytes.Swap(0))
	for _, buffer := range r.streams {
		buffer.Take()
	}
}

// hasSpilledMutations reports whether the root of record lacks mutations that the buffers of r have discarded.
func (r *Range) hasSpilledMutations(record *cluster.Range) bool {
	sequence := r.spilledSequence.Load()
	return sequence > 0 && record.Epoch == r.Epoch && record.Flushed.Before(cluster.Position{Epoch: r.Epoch, Sequence: sequence})
}

func (r *Range) addSpilledSlice(record *cluster.Range) *cluster.Range {
	if !r.hasSpilledMutations(record) {
		return record
	}
	extended := *record
	extended.Pending = append(slices.Clip(record.Pending), cluster.Slice{Journal: record.Owner, Epoch: r.Epoch, End: r.spilledSequence.Load()})
	return &extended
}

// AddSpilledSlice returns record, or if the range has spilled mutations, a copy whose last pending slice has those.
// That copy can be read and replayed, but must not be stored.
func (b *Set) AddSpilledSlice(record *cluster.Range) *cluster.Range {
	if spilled := b.spilled.Load(); spilled != nil && (*spilled)[record.Index] != nil {
		return (*spilled)[record.Index].addSpilledSlice(record)
	}
	return record
}

// CountSpilledRanges returns the number of ranges whose roots in state lack spilled mutations.
func (b *Set) CountSpilledRanges(state *cluster.State) (rangeCount int) {
	if spilled := b.spilled.Load(); spilled != nil {
		for index, r := range *spilled {
			if r.hasSpilledMutations(state.Ranges[index]) {
				rangeCount++
			}
		}
	}
	return rangeCount
}
