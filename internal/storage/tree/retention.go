package tree

import (
	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/internal/storage/tree/intervalset"
	"github.com/phasordb/phasordb/series"
)

// findUndoableIntervals sets update.undoable if the update expires points, and cannot record that in UndoRecord.Erased.
func (f *flush) findUndoableIntervals(update *RangeUpdate) error {
	if update.ExpireBefore == nil || update.PermitsVersion3 {
		return nil
	}
	_, records, err := f.store.loadUndoLog(f.ctx, update.Root)
	update.undoable = map[series.StreamID][]series.Interval{}
	for _, record := range records {
		for _, deletion := range record.Deletions {
			if !deletion.IsUndone {
				update.undoable[record.Stream.ID] = append(update.undoable[record.Stream.ID], deletion.Interval)
			}
		}
	}
	return err
}

// makeExpiryDeltas returns the deletion of the expired points of a stream, or nil. It spares the
// intervals in u.undoable, where only a present point keeps an undo from restoring the value that it replaced.
func (u *RangeUpdate) makeExpiryDeltas(id series.StreamID) []memtable.Delta {
	if u.ExpireBefore == nil {
		return nil
	}
	var buffer memtable.Buffer
	for _, interval := range intervalset.Clip(intervalset.Invert(intervalset.Merge(u.undoable[id])), series.Interval{Start: series.MinTime, End: *u.ExpireBefore}) {
		buffer.DeleteInterval(interval)
	}
	return []memtable.Delta{buffer.Take()}
}
