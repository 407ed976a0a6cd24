package writebuffer

import (
	"maps"
	"math"
	"slices"

	"github.com/phasordb/phasordb/internal/cluster"
)

// A spill discards the frozen mutations of a range, and writes nothing: the journal has them. From then on, the node treats the
// records from the range's flushed position up to the last discarded one as one more pending slice, which only it knows.
// It then freezes the buffers for the next spill, which extends that slice. So the newest mutations, which most queries
// read, stay in memory. See journal/decisions/spilled-buffers.md.
//
// Invariant: a range has in memory every mutation that is neither in its root nor at or below its spilledSequence.

// EnqueueSpill begins a spill. The mutations so far must be exactly those of the records up to sequence, the end of a segment.
// Without includesFlushable, it skips the ranges that a flush would not leave out.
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
			if record.Epoch == r.Epoch && (includesFlushable || r.isBlocked(record) || r.hasSpilledMutations(record)) {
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
	if r.undo != nil { // An undo decides by the buffers which descriptions it restores.
		return
	}
	if r.frozen != nil {
		r.spilledSequence.Store(r.frozenSequence)
		if r.isFlushing && r.flushInput != nil {
			r.spilledFrozenBytes = r.frozenBytes
			b.frozenBytes.Add(r.frozenBytes)
		}
		r.frozen, r.isFlushing = nil, false
		b.releaseFrozenBytes(r)
	}
	if b.evictIdleStreams(r, evicted); !r.isIdle() {
		b.moveToFrozen(r, sequence)
	}
}

// MarkUnreadable records that a flush or a replay has failed to read the root of base. The range can then spill, until it advances.
func (b *Set) MarkUnreadable(base *cluster.Range) {
	if r, isFound := b.latestRanges.Load(base.Index); isFound {
		r.(*Range).unreadableAt.Store(new(base.Flushed))
	}
}

// isBlocked reports whether the range cannot flush, for a reason that slower producers would not remove.
func (r *Range) isBlocked(record *cluster.Range) bool {
	unreadableAt := r.unreadableAt.Load()
	return len(record.Pending) > 0 || unreadableAt != nil && *unreadableAt == record.Flushed
}

// MeasureUnflushable returns the memory of the ranges that a flush would not free. hasBlockedRange
// reports that one of them has inherited slices or is unreadable, and not only spilled mutations.
func (b *Set) MeasureUnflushable(state *cluster.State) (sizeBytes int64, hasBlockedRange bool) {
	for _, value := range b.latestRanges.Range {
		r := value.(*Range)
		record := state.Ranges[r.Range]
		isBlocked := record.Epoch == r.Epoch && r.isBlocked(record)
		if isBlocked || r.hasSpilledMutations(record) {
			sizeBytes, hasBlockedRange = sizeBytes+r.sizeBytes.Load(), hasBlockedRange || isBlocked
		}
	}
	return sizeBytes, hasBlockedRange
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

// GetReplayedSequence returns the record up to which the roots in state have all spilled mutations, or math.MaxUint64 if they lack none.
func (b *Set) GetReplayedSequence(state *cluster.State) uint64 {
	sequence := uint64(math.MaxUint64)
	for _, record := range b.listSpilledRanges(state) {
		if len(record.Pending) > 0 {
			return 0
		}
		sequence = min(sequence, record.Flushed.Sequence)
	}
	return sequence
}

// CountSpilledRanges returns the number of ranges whose roots in state lack spilled mutations.
func (b *Set) CountSpilledRanges(state *cluster.State) int { return len(b.listSpilledRanges(state)) }

// listSpilledRanges returns the records of those ranges, in any order.
func (b *Set) listSpilledRanges(state *cluster.State) (records []*cluster.Range) {
	if spilled := b.spilled.Load(); spilled != nil {
		for index, r := range *spilled {
			if r.hasSpilledMutations(state.Ranges[index]) {
				records = append(records, state.Ranges[index])
			}
		}
	}
	return records
}
