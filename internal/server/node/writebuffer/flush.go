package writebuffer

import (
	"cmp"
	"slices"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/series"
)

// Update is the mutations of a range after its flushed position and up to GetEnd, to be
// applied to the root of Base.
type Update struct {
	Base   *cluster.Range
	Deltas Deltas
	// PrecedingSliceCount is the number of pending slices of Base that precede the epoch of Sequence. Only a replay has any.
	PrecedingSliceCount int
	Sequence            uint64
	// IsUndo marks Deltas that no journal has. They precede the range's deferred mutations, and cannot be deferred.
	IsUndo bool
	// Undone and RestoredExpiries are those of tree.RangeUpdate.
	Undone           tree.DeletionSet
	RestoredExpiries tree.ExpiryChanges
	// OnRead, unless nil, is called once the flush has dropped its references to Deltas, including this one.
	OnRead func()
	// OnCommit, unless nil, receives the node's mirror after the transaction with the new root, which may have skipped it.
	OnCommit func(*cluster.State)
}

// GetEnd returns the position up to which the new root has the mutations of the range.
func (u *Update) GetEnd() cluster.Position {
	return cluster.Position{Epoch: u.Base.CompleteSlices(u.PrecedingSliceCount).Flushed.Epoch, Sequence: u.Sequence}
}

// Evictions lists, by range index, the streams without a mutation since the previous flush or spill. The Set has forgotten them.
type Evictions map[uint32][]series.StreamID

// Frozen is the input of one flush. At most one exists for a Set at a time.
type Frozen struct {
	// IsComplete reports that no range with a mutation was left out.
	IsComplete bool
	// Spilled has the indexes of the ranges that were left out because they have spilled mutations.
	Spilled  []uint32
	Evicted  Evictions
	set      *Set
	sequence uint64
	ranges   []*Range
}

// Pending is the result of a freeze or a spill that is still in the queue.
type Pending[Result any] struct {
	set    *Set
	result Result
}

// Wait applies the queue, and returns the result.
func (p *Pending[Result]) Wait() Result {
	p.set.ApplyQueued()
	return p.result
}

// EnqueueFreeze begins a flush of the mutations so far, which must be exactly those of the records
// up to sequence. The flush leaves out the ranges with inherited slices or spilled mutations, which must be
// flushed first. The mutations stay visible to snapshots until their commit.
func (b *Set) EnqueueFreeze(state *cluster.State, sequence uint64) *Pending[*Frozen] {
	pending := &Pending[*Frozen]{set: b}
	b.enqueueBoundary(func() { pending.result = b.freezeBuffers(state, sequence) })
	return pending
}

// freezeBuffers requires applyMutex.
func (b *Set) freezeBuffers(state *cluster.State, sequence uint64) *Frozen {
	frozen := &Frozen{IsComplete: true, Evicted: Evictions{}, set: b, sequence: sequence}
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
	b.evictIdleStreams(r, frozen.Evicted)
	if r.hasSpilledMutations(record) {
		frozen.IsComplete, frozen.Spilled = false, append(frozen.Spilled, r.Range)
		return
	}
	if r.isIdle() && !includesIdle {
		return
	}
	if record.Flushed.Epoch != r.Epoch {
		frozen.IsComplete = false
		return
	}
	b.moveToFrozen(r, frozen.sequence)
	r.isFlushing, r.flushInput = true, r.frozen
	r.isInFlush.Store(true)
	frozen.ranges = append(frozen.ranges, r)
}

// moveToFrozen requires applyMutex and the mutex of r.
func (b *Set) moveToFrozen(r *Range, sequence uint64) {
	r.hasDeletion, r.frozenSequence = false, sequence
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

// evictIdleStreams requires applyMutex and the mutex of r.
func (b *Set) evictIdleStreams(r *Range, evicted Evictions) {
	for id, buffer := range r.streams {
		if buffer.IsEmpty() && r.frozen[id] == nil {
			delete(r.streams, id)
			b.evictionCount++
			evicted[r.Range] = append(evicted[r.Range], id)
		}
	}
}

// isIdle reports whether r has no mutation in memory. It follows evictIdleStreams, with the same locks.
func (r *Range) isIdle() bool { return len(r.streams) == 0 && !r.hasDeletion && r.frozen == nil }

// ListUpdates begins an attempt to flush. It returns, in range order, the updates that state does not show as committed,
// apart from those of ranges that were transferred. It removes the ranges whose mutations a spill has freed since the last attempt.
func (f *Frozen) ListUpdates(state *cluster.State) []Update {
	var updates []Update
	f.removeRanges(func(r *Range) bool {
		if !f.needsCommit(r, state) {
			return false
		}
		deltas := r.retainFlushInput()
		if deltas == nil {
			f.Spilled = append(f.Spilled, r.Range)
			return true
		}
		dropIfCommitted := func(state *cluster.State) {
			if !f.needsCommit(r, state) {
				f.set.endFlush(r, true)
			}
		}
		updates = append(updates, Update{
			Base: state.Ranges[r.Range], Deltas: deltas, Sequence: f.sequence, OnRead: func() { f.set.releaseFlushInput(r) }, OnCommit: dropIfCommitted,
		})
		return false
	})
	slices.SortFunc(updates, func(a, b Update) int { return cmp.Compare(a.Base.Index, b.Base.Index) })
	return updates
}

func (f *Frozen) needsCommit(r *Range, state *cluster.State) bool {
	base := state.Ranges[r.Range]
	return base.Epoch == r.Epoch && base.Flushed.Sequence < f.sequence
}

// retainFlushInput returns nil if a spill has freed the frozen mutations.
func (r *Range) retainFlushInput() Deltas {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isFlushing {
		r.flushInput = r.frozen
	}
	return r.flushInput
}

// releaseFlushInput lets a spill free the frozen mutations of r, while their flush waits for uploads or for the config store.
func (b *Set) releaseFlushInput(r *Range) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	b.frozenBytes.Add(-r.spilledFrozenBytes)
	r.flushInput, r.spilledFrozenBytes = nil, 0
}

// Postpone removes a range from this flush. Its mutations stay visible to
// snapshots, and the next flush includes them before the later ones.
func (f *Frozen) Postpone(rangeIndex uint32) {
	f.removeRanges(func(r *Range) bool { return r.Range == rangeIndex })
}

// RemoveSpilled removes the ranges that have spilled since the freeze, which frees their memory. A replay flushes them instead.
func (f *Frozen) RemoveSpilled() {
	f.removeRanges(func(r *Range) bool {
		isSpilled := r.spilledSequence.Load() >= f.sequence
		if isSpilled {
			f.Spilled = append(f.Spilled, r.Range)
		}
		return isSpilled
	})
}

func (f *Frozen) removeRanges(isRemoved func(*Range) bool) {
	f.ranges = slices.DeleteFunc(f.ranges, func(r *Range) bool {
		if !isRemoved(r) {
			return false
		}
		f.IsComplete = false
		f.set.endFlush(r, false)
		return true
	})
}

// Drop discards the remaining mutations, once the node's mirror has no updates left.
func (f *Frozen) Drop() {
	for _, r := range f.ranges {
		f.set.endFlush(r, true)
	}
}

func (b *Set) endFlush(r *Range, dropsFrozen bool) {
	b.releaseFlushInput(r)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if dropsFrozen && r.isFlushing {
		r.frozen = nil
		b.releaseFrozenBytes(r)
	}
	r.isFlushing = false
	r.isInFlush.Store(false)
}

// IsInFlush reports whether the running flush may still commit a root of the range index.
func (b *Set) IsInFlush(index uint32) bool {
	r, isFound := b.latestRanges.Load(index)
	return isFound && r.(*Range).isInFlush.Load()
}

// releaseFrozenBytes requires the mutex of r.
func (b *Set) releaseFrozenBytes(r *Range) {
	b.frozenBytes.Add(-r.frozenBytes)
	r.sizeBytes.Add(-r.frozenBytes)
	r.frozenBytes = 0
}
