package tree

import (
	"math"
	"slices"

	"github.com/phasordb/phasordb/internal/storage/tree/intervalset"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/series"
)

// undoLogEdit changes and removes the stored records of an undo log.
type undoLogEdit struct {
	*undoLogUpdate
	// records has a copy of each of pages. The slices within a record belong to the cache.
	records []treeformat.UndoPage
	streams map[series.StreamID]streamLog

	isChanged, isRemoved map[*treeformat.UndoRecord]bool
}

// editRecords applies the undo, the repair, the erasure and the expiry of the update.
func (u *undoLogUpdate) editRecords() error {
	loaded, err := u.loader.LoadUndoPages(u.pages)
	if err != nil {
		return err
	}
	e := undoLogEdit{undoLogUpdate: u, isChanged: map[*treeformat.UndoRecord]bool{}, isRemoved: map[*treeformat.UndoRecord]bool{}}
	for index, page := range loaded {
		if len(page) == 0 && (u.isExpiring() || u.isErasing()) {
			if err := u.requireRepair(u.pages[index], nil); err != nil {
				return err
			}
		}
		e.records = append(e.records, slices.Clone(page))
	}
	e.streams = groupByStream(e.records...)
	e.markUndone()
	if u.update.DropsDamage != nil {
		e.markDamaged()
	}
	if u.isErasing() {
		e.markErased()
	}
	if u.isExpiring() {
		e.markExpired()
		e.hintPlannedObjects()
	}
	e.rewritePages()
	return nil
}

func (e *undoLogEdit) markUndone() {
	isAffected := map[series.StreamID]bool{}
	for key := range e.update.Undone {
		isAffected[key.Stream] = true
	}
	for id := range isAffected {
		e.markStreamUndone(newStreamUndo(e.streams[id], e.update.Undone))
	}
}

// markStreamUndone also postpones the expiry of each undone deletion whose points another deletion withholds.
// Only its record has those points, so it must last as long as any of the present deletions can be undone.
func (e *undoLogEdit) markStreamUndone(stream *streamUndo) {
	var newestTime int64
	for _, record := range stream.log {
		newestTime = max(newestTime, record.GetTime())
	}
	for recordIndex, record := range stream.log {
		marked := slices.Clone(record.Deletions)
		for index := range marked {
			marked[index].IsUndone = stream.isOmitted(record, index)
			if stream.hasWithheldPoints(recordIndex, index) {
				marked[index].Time = newestTime
			}
		}
		if !slices.Equal(marked, record.Deletions) {
			record.Deletions = marked
			e.isChanged[record] = true
		}
	}
}

// markErased adds the intervals that the update deletes permanently to UndoRecord.erased.
func (e *undoLogEdit) markErased() {
	lostIntervals := listLostIntervals(e.update)
	for id, log := range e.streams {
		var intervals []series.Interval
		if e.update.DropsDamage != nil {
			intervals = slices.Concat(treeformat.ListDeletedIntervals(e.update.Deltas[id]), e.update.lostPoints[id])
		}
		for _, record := range slices.Backward(log) {
			// A lost point may have replaced one that an earlier record has.
			intervals = append(intervals, lostIntervals[record.Deltas]...)
			erased := slices.Concat(record.Erased, intervals)
			if change := e.update.expiries[id]; change != nil {
				erasedEnd := change.pointsBefore
				if record.Expiry != nil { // Its rollups outlive its points.
					e.isChanged[record] = e.isChanged[record] || erasedEnd > record.ErasedPointsEnd
					record.ErasedPointsEnd, erasedEnd = max(record.ErasedPointsEnd, erasedEnd), change.statisticsBefore
				}
				if erasedEnd > series.MinTime {
					erased = append(erased, series.Interval{Start: series.MinTime, End: erasedEnd})
				}
			}
			erased = intervalset.Clip(intervalset.Merge(erased), record.ComputeSpan())
			if !slices.Equal(erased, record.Erased) && !e.isRemoved[record] {
				record.Erased = erased
				e.isChanged[record] = true
			}
		}
	}
}

func (e *undoLogEdit) markExpired() {
	e.oldestTime = math.MaxInt64
	for _, log := range e.streams {
		expiredCount := log.countExpired(e.update.ForgetDeletionsBefore)
		for _, record := range log[:expiredCount] {
			e.isRemoved[record] = true
		}
		if expiredCount < len(log) {
			e.oldestTime = min(e.oldestTime, log[expiredCount].GetTime())
		}
	}
}

// rewritePages replaces the pages that have a changed or a removed record.
func (e *undoLogEdit) rewritePages() {
	var updated []treeformat.Pointer
	for pageIndex, page := range e.records {
		// A damaged page stays until its repair, so that loadUndoRecords finds the gap.
		isReplaced := e.update.isDamaged[e.pages[pageIndex]]
		var kept []treeformat.UndoRecord
		for index := range page {
			record := &page[index]
			isReplaced = isReplaced || e.isChanged[record] || e.isRemoved[record]
			if !e.isRemoved[record] {
				kept = append(kept, *record)
			} else {
				e.dropRecord(record)
			}
		}
		if isReplaced {
			e.dropBlob(&e.pages[pageIndex])
			updated = append(updated, e.writePages(kept)...)
		} else {
			updated = append(updated, e.pages[pageIndex])
		}
	}
	e.pages = updated
}
