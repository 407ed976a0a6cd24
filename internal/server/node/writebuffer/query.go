package writebuffer

import (
	"maps"
	"slices"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/series"
)

// Query selects what to read, and supplies the waits of the node.
type Query struct {
	Ranges []*Range
	// Streams lists the streams to read by range index. No list means all streams.
	Streams map[uint32][]series.StreamID
	// OmitsPoints selects memtable.Buffer.SnapshotIdentity, which suffices to list streams.
	OmitsPoints bool
	// WaitForReplay returns nil once listReplaying returns no range index for the node's mirror.
	// It suits only a caller that uses only the roots, because the snapshots then omit spilled mutations.
	WaitForReplay func(listReplaying func(*cluster.State) []uint32) error
	// OpenPending, if not nil, replaces WaitForReplay. It returns a reader of the pending slices of record, which is
	// that of state, with the slice of its spilled mutations.
	OpenPending func(state *cluster.State, record *cluster.Range) tree.PendingMutations
	// ConfirmOpen is the read barrier.
	ConfirmOpen func() error
	// WaitForUndo returns nil once done is closed. It is nil if the caller uses only the roots.
	WaitForUndo func(done <-chan struct{}) error
	// GetState returns the mirror, from which the root of a range is read.
	GetState func(rangeIndex uint32) *cluster.State
}

// NewNotServedError returns the refusal of a query for a range.
func NewNotServedError(rangeIndex uint32) error {
	return series.Errorf(series.CodeNotOwner, "the node does not serve range %d", rangeIndex)
}

// Read returns a snapshot of each range, by index, that includes every write
// acknowledged before the call.
func (b *Set) Read(query Query) (map[uint32]tree.RangeState, error) {
	if err := query.waitForReplay(); err != nil {
		return nil, err
	}
	// The barrier follows the replay, so it proves that no successor had
	// acknowledged a write or freed a segment before the replay ended.
	if err := query.ConfirmOpen(); err != nil {
		return nil, err
	}
	withQueue := b.snapshotWithQueue(query)
	if withQueue == nil {
		b.ApplyQueued()
	}
	snapshots := make(map[uint32]tree.RangeState, len(query.Ranges))
	for position, r := range query.Ranges {
		var taken rangeSnapshot
		if withQueue != nil {
			taken = withQueue[position]
		} else {
			taken = r.takeSnapshot(query)
		}
		for taken.undoDone != nil && query.WaitForUndo != nil {
			if err := query.WaitForUndo(taken.undoDone); err != nil {
				return nil, err
			}
			taken = r.takeSnapshot(query)
		}
		record := taken.record
		if !r.IsServed() || record.Epoch != r.Epoch {
			return nil, NewNotServedError(r.Range)
		}
		snapshot := tree.RangeState{Root: record.Root, Deltas: taken.deltas}
		if len(record.Pending) > 0 && query.OpenPending != nil {
			snapshot.Pending = query.OpenPending(taken.state, record)
		}
		snapshots[r.Range] = snapshot
	}
	return snapshots, nil
}

func (q Query) waitForReplay() error {
	if q.OpenPending != nil {
		return nil
	}
	return q.WaitForReplay(func(state *cluster.State) (indexes []uint32) {
		for _, r := range q.Ranges {
			if record := state.Ranges[r.Range]; record.Epoch == r.Epoch && len(record.Pending) > 0 {
				indexes = append(indexes, r.Range)
			}
		}
		return indexes
	})
}

// rangeSnapshot is the buffered mutations of a range, and the record with the root and the slices
// that they apply to. That root may already hold the frozen mutations, which is harmless.
type rangeSnapshot struct {
	state  *cluster.State
	record *cluster.Range
	deltas Deltas
	// If undoDone is not nil, the metadata of the snapshot is invalid, and it must be taken again once that is closed.
	undoDone <-chan struct{}
}

func (r *Range) takeSnapshot(query Query) rangeSnapshot {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	ids, snapshotBuffer := query.Streams[r.Range], (*memtable.Buffer).Snapshot
	if ids == nil {
		ids = slices.Collect(maps.Keys(r.streams))
	}
	if query.OmitsPoints {
		snapshotBuffer = (*memtable.Buffer).SnapshotIdentity
	}
	deltas := make(Deltas, len(ids))
	for _, id := range ids {
		if unflushed := r.snapshotStream(id, snapshotBuffer); unflushed != nil {
			deltas[id] = unflushed
		}
	}
	state := query.GetState(r.Range)
	return rangeSnapshot{state, r.addSpilledSlice(state.Ranges[r.Range]), deltas, r.undo.findConflict(deltas)}
}

// snapshotStream returns the unflushed mutations of the stream id. It requires the mutex.
func (r *Range) snapshotStream(id series.StreamID, snapshotBuffer func(*memtable.Buffer) memtable.Delta) []memtable.Delta {
	if buffer := r.streams[id]; buffer != nil && !buffer.IsEmpty() {
		return append(slices.Clip(r.frozen[id]), snapshotBuffer(buffer))
	}
	return r.frozen[id]
}
