package writebuffer

import (
	"cmp"
	"slices"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/series"
)

// Update is the mutations of a range's flushed epoch up to Sequence, to be
// applied to the root of Base.
type Update struct {
	Base     *cluster.Range
	Deltas   Deltas
	Sequence uint64
	// IsUndo marks Deltas that no journal has. They precede the range's deferred mutations, and cannot be deferred.
	IsUndo bool
	// Undone is tree.RangeUpdate.Undone.
	Undone tree.DeletionSet
}

// Frozen is the input of one flush. At most one exists for a Set at a time.
type Frozen struct {
	// IsComplete reports that no range with a mutation was left out.
	IsComplete bool
	// Evicted lists, by range index, the streams without a mutation since the
	// previous flush. The Set has forgotten them.
	Evicted  map[uint32][]series.StreamID
	set      *Set
	sequence uint64
	ranges   []*Range
}

// PendingFreeze is a position in the queue at which the mutations move out of the buffers.
type PendingFreeze struct {
	set      *Set
	state    *cluster.State
	sequence uint64
	// mutationCount is the number of queued mutations before the freeze.
	mutationCount int
	result        *Frozen
}

// EnqueueFreeze begins a flush of the mutations so far, which must be exactly those of the records
// up to sequence. The flush leaves out the ranges with inherited slices, which must be flushed
// first. The mutations stay visible to snapshots until Frozen.Drop.
func (b *Set) EnqueueFreeze(state *cluster.State, sequence uint64) *PendingFreeze {
	b.queueMutex.Lock()
	defer b.queueMutex.Unlock()
	b.queue.freeze = &PendingFreeze{set: b, state: state, sequence: sequence, mutationCount: len(b.queue.mutations)}
	return b.queue.freeze
}

// Wait applies the queue, and returns the input of the flush.
func (p *PendingFreeze) Wait() *Frozen {
	p.set.ApplyQueued()
	return p.result
}

// freezeBuffers requires applyMutex.
func (b *Set) freezeBuffers(state *cluster.State, sequence uint64) *Frozen {
	frozen := &Frozen{IsComplete: true, Evicted: map[uint32][]series.StreamID{}, set: b, sequence: sequence}
	for r := range b.ranges {
		// The next owner replays the mutations of a range that was transferred.
		if record := state.Ranges[r.Range]; record.Epoch <= r.Epoch {
			b.freezeRange(r, record, frozen, state.HasLostMajority(record.Owner))
		}
	}
	return frozen
}

// With includesIdle, a range without mutations advances too, so that no replay of it needs the records so far.
func (b *Set) freezeRange(r *Range, record *cluster.Range, frozen *Frozen, includesIdle bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	for id, buffer := range r.streams {
		if buffer.IsEmpty() && r.frozen[id] == nil {
			delete(r.streams, id)
			b.evictionCount++
			frozen.Evicted[r.Range] = append(frozen.Evicted[r.Range], id)
		}
	}
	if len(r.streams) == 0 && !r.hasDeletion && r.frozen == nil && !includesIdle {
		return
	}
	if record.Flushed.Epoch != r.Epoch {
		frozen.IsComplete = false
		return
	}
	frozen.ranges = append(frozen.ranges, r)
	r.hasDeletion = false
	if r.frozen == nil {
		r.frozen = make(Deltas, len(r.streams))
	}
	var movedBytes int64
	for id, buffer := range r.streams {
		if !buffer.IsEmpty() {
			movedBytes += int64(buffer.SizeBytes())
			r.frozen[id] = append(slices.Clip(r.frozen[id]), buffer.Take())
		}
	}
	r.frozenBytes += movedBytes
	b.frozenBytes.Add(movedBytes)
	b.activeBytes.Add(-movedBytes)
}

// ListUpdates returns, in range order, the updates that state does not show as
// committed, apart from those of ranges that were transferred.
func (f *Frozen) ListUpdates(state *cluster.State) []Update {
	var updates []Update
	for _, r := range f.ranges {
		if base := state.Ranges[r.Range]; base.Epoch == r.Epoch && base.Flushed.Sequence < f.sequence {
			updates = append(updates, Update{Base: base, Deltas: r.frozen, Sequence: f.sequence})
		}
	}
	slices.SortFunc(updates, func(a, b Update) int { return cmp.Compare(a.Base.Index, b.Base.Index) })
	return updates
}

// Postpone removes a range from this flush. Its mutations stay visible to
// snapshots, and the next flush includes them before the later ones.
func (f *Frozen) Postpone(rangeIndex uint32) {
	f.IsComplete = false
	f.ranges = slices.DeleteFunc(f.ranges, func(r *Range) bool { return r.Range == rangeIndex })
}

// Drop discards the mutations, once the node's mirror has no updates left.
func (f *Frozen) Drop() {
	for _, r := range f.ranges {
		f.set.dropFrozen(r)
	}
}

func (b *Set) dropFrozen(r *Range) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.frozen = nil
	b.releaseFrozenBytes(r)
}

// releaseFrozenBytes requires the mutex of r.
func (b *Set) releaseFrozenBytes(r *Range) {
	b.frozenBytes.Add(-r.frozenBytes)
	r.sizeBytes.Add(-r.frozenBytes)
	r.frozenBytes = 0
}
