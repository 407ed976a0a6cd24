package tree

import (
	"slices"

	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/internal/storage/tree/treewalk"
	"github.com/phasordb/phasordb/series"
)

// markDamaged removes the records that no undo can use, because it must know all later deletions of its stream.
func (e *undoLogEdit) markDamaged() {
	precedesLostPage := false
	for pageIndex, page := range slices.Backward(e.records) {
		for index := range page {
			e.isRemoved[&page[index]] = precedesLostPage
		}
		precedesLostPage = precedesLostPage || len(page) == 0 && e.update.isDamaged[e.pages[pageIndex]]
	}
	for _, log := range e.streams {
		removedCount, isLost := 0, map[series.DeletionID]bool{}
		// The undo of a retry needs the points that the first attempt removed.
		isRetry := func(deletion treeformat.LoggedDeletion) bool { return isLost[deletion.ID] }
		for index, record := range log {
			if !e.isRemoved[record] && !e.update.isDamaged[record.Deltas] && !slices.ContainsFunc(record.Deletions, isRetry) {
				continue
			}
			for ; removedCount <= index; removedCount++ {
				e.isRemoved[log[removedCount]] = true
				for _, deletion := range log[removedCount].Deletions {
					isLost[deletion.ID] = true
				}
			}
		}
	}
}

// listLostIntervals returns, by UndoRecord.Deltas, the intervals of the deleted points that a repair gives up.
func listLostIntervals(update *RangeUpdate) map[treeformat.Pointer][]series.Interval {
	if update.DropsDamage == nil {
		return nil
	}
	intervals := map[treeformat.Pointer][]series.Interval{}
	for _, damage := range update.DropsDamage.Damages {
		if damage.Kind == treewalk.DamagedDeletedPoints {
			intervals[damage.UndoRecord] = append(intervals[damage.UndoRecord], damage.Interval)
		}
	}
	return intervals
}
