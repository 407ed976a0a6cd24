package writebuffer

import (
	"slices"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/series"
)

// undoCommit is a running commit that restores the metadata of streams. Its root will take precedence over
// their unflushed descriptions, so no query may return one of those before the outcome is known.
type undoCommit struct {
	isRestored map[series.StreamID]bool
	done       chan struct{}
}

// BeginUndo orders the descriptions in deltas, a step of an undo of the range base, after the mutations
// so far and before the later ones. It modifies deltas. Call end once the commit has succeeded or failed.
func (b *Set) BeginUndo(base *cluster.Range, deltas Deltas) (end func(), _ error) {
	b.ApplyQueued()
	b.applyMutex.Lock()
	defer b.applyMutex.Unlock()
	for r := range b.ranges {
		if r.Range != base.Index || r.Epoch != base.Epoch {
			continue
		}
		if r.hasSpilledMutations(base) {
			return nil, series.Errorf(series.CodeUnavailable, "range %d must first replay its spilled writes", base.Index)
		}
		r.beginUndo(deltas)
		return r.endUndo, nil
	}
	return func() {}, nil // The range was transferred, so the commit omits it.
}

func (r *Range) beginUndo(deltas Deltas) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.undo = &undoCommit{isRestored: map[series.StreamID]bool{}, done: make(chan struct{})}
	for id, restored := range deltas {
		descriptionIndex := slices.IndexFunc(restored, changesIdentity)
		if descriptionIndex < 0 {
			continue
		}
		unflushed := r.snapshotStream(id, (*memtable.Buffer).SnapshotIdentity)
		changeIndex := slices.IndexFunc(unflushed, changesIdentity)
		if changeIndex < 0 {
			r.undo.isRestored[id] = true
			continue
		}
		var replacement memtable.Buffer
		if change := unflushed[changeIndex]; !change.DeletesStream() {
			replacement.Describe(*change.Stream())
		}
		restored[descriptionIndex] = replacement.Take()
	}
}

func (r *Range) endUndo() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	close(r.undo.done)
	r.undo = nil
}

func changesIdentity(delta memtable.Delta) bool {
	return delta.Stream() != nil || delta.DeletesStream()
}

// findConflict returns c.done if the metadata that deltas give a stream depends on the commit, or else nil. c may be nil.
func (c *undoCommit) findConflict(deltas Deltas) <-chan struct{} {
	if c == nil {
		return nil
	}
	for id, unflushed := range deltas {
		if c.isRestored[id] && slices.ContainsFunc(unflushed, changesIdentity) {
			return c.done
		}
	}
	return nil
}
