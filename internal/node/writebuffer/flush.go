package writebuffer

import (
	"cmp"
	"slices"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/series"
)

// Update is the mutations of a range's flushed epoch up to Sequence, to be
// applied to the root of Base.
type Update struct {
	Base     *cluster.Range
	Deltas   Deltas
	Sequence uint64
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

// Freeze moves the mutations out of the buffers, to which exactly the records
// up to sequence must have been applied. It leaves out the ranges with inherited
// slices, which must be flushed first. The mutations stay visible to snapshots
// until Drop.
func (b *Set) Freeze(state *cluster.State, sequence uint64) *Frozen {
	b.lock()
	defer b.mutex.Unlock()
	frozen := &Frozen{IsComplete: true, Evicted: map[uint32][]series.StreamID{}, set: b, sequence: sequence}
	for r := range b.ranges {
		for id, buffer := range r.streams {
			if buffer.IsEmpty() && r.frozen[id] == nil {
				delete(r.streams, id)
				b.evictionCount++
				frozen.Evicted[r.Range] = append(frozen.Evicted[r.Range], id)
			}
		}
		if len(r.streams) == 0 && !r.hasDeletion && r.frozen == nil {
			continue
		}
		if state.Ranges[r.Range].Flushed.Epoch != r.Epoch {
			frozen.IsComplete = false
			continue
		}
		if r.hasDeletion = false; r.frozen == nil {
			r.frozen = make(Deltas, len(r.streams))
		}
		frozen.ranges = append(frozen.ranges, r)
		for id, buffer := range r.streams {
			if !buffer.IsEmpty() {
				b.frozenBytes.Add(int64(buffer.SizeBytes()))
				r.frozenBytes += int64(buffer.SizeBytes())
				r.frozen[id] = append(slices.Clip(r.frozen[id]), buffer.Take())
			}
		}
	}
	b.measure()
	return frozen
}

// ListUpdates returns, in range order, the updates that state does not show as
// committed, apart from those of ranges that were transferred.
func (f *Frozen) ListUpdates(state *cluster.State) []Update {
	var updates []Update
	for _, r := range f.ranges {
		if base := state.Ranges[r.Range]; base.Epoch == r.Epoch && base.Flushed.Sequence < f.sequence {
			updates = append(updates, Update{base, r.frozen, f.sequence})
		}
	}
	slices.SortFunc(updates, func(a, b Update) int { return cmp.Compare(a.Base.Index, b.Base.Index) })
	return updates
}

// Postpone removes a range from this flush. Its mutations stay visible to
// snapshots, and the next Freeze includes them before the later ones.
func (f *Frozen) Postpone(rangeIndex uint32) {
	f.IsComplete = false
	f.ranges = slices.DeleteFunc(f.ranges, func(r *Range) bool { return r.Range == rangeIndex })
}

// Drop discards the mutations, once the node's mirror has no updates left.
func (f *Frozen) Drop() {
	f.set.mutex.Lock()
	defer f.set.mutex.Unlock()
	for _, r := range f.ranges {
		r.frozen = nil
		f.set.releaseFrozenBytes(r)
	}
}

func (b *Set) releaseFrozenBytes(r *Range) {
	b.frozenBytes.Add(-r.frozenBytes)
	r.sizeBytes.Add(-r.frozenBytes)
	r.frozenBytes = 0
}
