package tree

import (
	"slices"

	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/internal/storage/tree/treeload"
	"github.com/phasordb/phasordb/internal/storage/tree/treeread"
	"github.com/phasordb/phasordb/internal/storage/tree/treewalk"
	"github.com/phasordb/phasordb/series"
)

// A page of an undo log accepts further records until it has undoPageBytes.
const undoPageBytes = 32 << 10

// undoLogUpdate changes the undo log of one range.
type undoLogUpdate struct {
	flush  *flush
	update *RangeUpdate
	loader *treeload.Loader
	// root is the root before the flush.
	root       *treeformat.RangeRoot
	pages      []treeformat.Pointer
	oldestTime int64
}

// updateUndoLog returns the undo log after update. root is the root before it.
func (f *flush) updateUndoLog(update *RangeUpdate, root *treeformat.RangeRoot) (treeformat.UndoLogRoot, error) {
	u := &undoLogUpdate{flush: f, update: update, loader: f.store.NewLoader(f.ctx), root: root}
	added, err := draftUndoRecords(u.loader, root, update.Deltas)
	needsEdit := len(update.Undone) > 0 || u.isExpiring() || u.isErasing()
	if err != nil || (len(added) == 0 && !needsEdit) {
		return root.UndoLog, err
	}
	storedPages, err := treeload.LoadUndoBlob(u.loader, &root.UndoLog.Directory, treeformat.ParseUndoDirectory)
	u.pages, u.oldestTime = storedPages, root.UndoLog.OldestTime
	if err == nil && len(storedPages) == 0 && root.UndoLog.Directory.IsStored() {
		err = u.requireRepair(root.UndoLog.Directory, added)
	}
	if err == nil && needsEdit {
		err = u.editRecords()
	}
	if err == nil && len(added) > 0 {
		err = u.appendRecords(added)
	}
	if err != nil {
		return treeformat.UndoLogRoot{}, err
	}
	if slices.Equal(u.pages, storedPages) && !update.isDamaged[root.UndoLog.Directory] {
		return treeformat.UndoLogRoot{Directory: root.UndoLog.Directory, OldestTime: u.oldestTime, HasSecondCopies: root.UndoLog.HasSecondCopies}, nil
	}
	u.dropBlob(&root.UndoLog.Directory)
	if len(u.pages) == 0 {
		return treeformat.UndoLogRoot{}, nil
	}
	return treeformat.UndoLogRoot{
		Directory: u.writeTwoCopies(treeformat.EncodeUndoDirectory(u.pages)), OldestTime: u.oldestTime,
		HasSecondCopies: root.UndoLog.HasSecondCopies || len(storedPages) == 0,
	}, nil
}

// requireRepair returns an error for the streams of records, unless the update gives up blob, which is
// unreadable. Only an operator decides that, because its object may still be recovered.
func (u *undoLogUpdate) requireRepair(blob treeformat.Pointer, records []treeformat.UndoRecord) error {
	if u.update.isDamaged[blob] {
		return nil
	}
	damaged := &damagedStreamsError{error: series.Errorf(series.CodeDataLoss,
		"the undo log of range %d is damaged in object %q; see 'phasordb verify --range %[1]d'", u.update.Range, blob.Object)}
	for index := range records {
		damaged.ids = append(damaged.ids, records[index].Stream.ID)
	}
	return damaged
}

func (u *undoLogUpdate) isExpiring() bool {
	return HasDeletionsBefore(u.update.Root, u.update.ForgetDeletionsBefore)
}

// isErasing reports whether the update deletes points permanently that an undo could confuse with absent ones.
func (u *undoLogUpdate) isErasing() bool {
	return len(u.update.expiries) > 0 || u.update.DropsDamage != nil
}

// draftUndoRecords returns a record without tops and deltas for each stream with a marked deletion, in the order of the IDs.
func draftUndoRecords(l *treeload.Loader, root *treeformat.RangeRoot, deltas map[series.StreamID][]memtable.Delta) (records []treeformat.UndoRecord, _ error) {
	for id, streamDeltas := range deltas {
		if !slices.ContainsFunc(streamDeltas, memtable.Delta.HasMarks) {
			continue
		}
		record := treeformat.UndoRecord{Stream: series.Stream{ID: id}}
		marked, described := memtable.ListMarked(streamDeltas)
		if described != nil {
			record.Stream.Name, record.Stream.Tags = described.Name, described.Tags
		}
		for _, deletion := range marked {
			record.Deletions = append(record.Deletions, treeformat.LoggedDeletion{MarkedDeletion: deletion})
		}
		records = append(records, record)
	}
	if len(records) == 0 {
		return nil, nil
	}
	slices.SortFunc(records, func(a, b treeformat.UndoRecord) int { return treeformat.CompareIDs(a.Stream.ID, b.Stream.ID) })
	metadata, err := l.LoadMetadata(root)
	if err != nil && !series.HasCode(err, series.CodeDataLoss) {
		return nil, err
	}
	for index := range records {
		if stored := treeread.FindMetadata(metadata, records[index].Stream.ID); stored != nil && stored.Name != "" {
			records[index].Stream = *stored
		}
	}
	return records, nil
}

func (u *undoLogUpdate) appendRecords(records []treeformat.UndoRecord) error {
	streams, err := u.loader.LoadCatalog(u.root)
	if err != nil {
		return err
	}
	for index := range records {
		record := &records[index]
		if stored := streams.FindStream(record.Stream.ID); stored != nil {
			span := record.ComputeSpan()
			record.Tops = treewalk.SelectOverlapping(stored.Tops, span.Start, span.End-1)
			rollups := treewalk.SelectOverlapping(stored.Expiry.GetRollups(), span.Start, span.End-1)
			if len(rollups) > 0 || stored.Expiry != nil && record.DeletesStream() {
				record.Expiry = treeformat.NewExpiry(stored.Expiry)
				record.Expiry.Rollups, record.ErasedPointsEnd = rollups, series.MinTime
			}
		}
		deltas, isReplaced := u.update.undoDeltas[record.Stream.ID]
		if !isReplaced {
			deltas = u.update.Deltas[record.Stream.ID]
		}
		record.Deltas = u.writeBlob(treeformat.EncodeDeltas(deltas))
	}
	last := len(u.pages) - 1
	if last < 0 {
		u.oldestTime = records[0].GetTime()
	} else if u.pages[last].Length < undoPageBytes {
		page, err := treeload.LoadUndoBlob(u.loader, &u.pages[last], treeformat.ParseUndoPage)
		if err != nil {
			return err
		}
		if len(page) > 0 { // A damaged page stays, so that loadUndoRecords finds the gap.
			u.dropBlob(&u.pages[last])
			records, u.pages = slices.Concat(page, records), u.pages[:last]
		}
	}
	u.pages = slices.Concat(u.pages, u.writePages(records))
	return nil
}

func (u *undoLogUpdate) writePages(records []treeformat.UndoRecord) (pages []treeformat.Pointer) {
	for len(records) > 0 {
		var elements []byte
		count := 0
		for ; count < len(records) && len(elements) < undoPageBytes; count++ {
			elements = records[count].AppendBinary(elements)
		}
		pages = append(pages, u.writeTwoCopies(treeformat.EncodeList(count, elements)))
		records = records[count:]
	}
	return pages
}

func (u *undoLogUpdate) writeBlob(data []byte) treeformat.Pointer {
	return u.flush.writeRetainedBlob(u.update.Range, data)
}

// writeTwoCopies stores a directory or a page, whose loss would make all earlier deletions of the range permanent.
func (u *undoLogUpdate) writeTwoCopies(data []byte) treeformat.Pointer {
	return u.flush.writeRedundantBlob(untilUndoExpiry, u.update.Range, data)
}

func (u *undoLogUpdate) dropBlob(blob *treeformat.Pointer) {
	if blob.IsStored() {
		u.flush.garbage.AddObjects(blob.Object)
	}
}
