package treewalk

import (
	"slices"

	"github.com/phasordb/phasordb/internal/storage/tree/intervalset"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/internal/storage/tree/treeload"
	"github.com/phasordb/phasordb/series"
)

// verifyUndoBlob returns the content of a directory or a page, or the zero value if no copy of it is intact.
func verifyUndoBlob[Value any](v *verifier, blob *treeformat.Pointer, hasSecondCopy bool, parse func([]byte) (Value, int, error)) (Value, error) {
	value, _, damage := treeload.ReadParsed(v.loader, blob, parse)
	if damage == nil && hasSecondCopy {
		_, _, err := treeload.ReadParsed(v.loader, treeformat.LocateSecondCopy(blob), parse)
		return value, v.recordBlobDamage(DamagedUndoCopy, blob, err)
	}
	if !series.HasCode(damage, series.CodeDataLoss) {
		return value, damage
	}
	value, _, err := treeload.ReadParsed(v.loader, treeformat.LocateSecondCopy(blob), parse)
	if err == nil {
		return value, v.recordBlobDamage(DamagedUndoCopy, blob, damage)
	}
	if ignoreDamage(err) != nil {
		return value, err
	}
	return value, v.recordBlobDamage(DamagedUndoLog, blob, damage)
}

// verifyUndoLog checks the directory and the pages, and leaves their records to verifyRecords.
func (v *verifier) verifyUndoLog(root *treeformat.RangeRoot, verifyRecords func(treeformat.UndoPage) error) error {
	pages, err := verifyUndoBlob(v, &root.UndoLog.Directory, root.UndoLog.HasSecondCopies, treeformat.ParseUndoDirectory)
	for pageIndex := 0; pageIndex < len(pages) && err == nil; pageIndex++ {
		var page treeformat.UndoPage
		page, err = verifyUndoBlob(v, &pages[pageIndex], root.UndoLog.HasSecondCopies, treeformat.ParseUndoPage)
		if err == nil {
			err = verifyRecords(page)
		}
	}
	return err
}

// verifyUndoRecord checks what an undo of the record's deletions can read, apart from the subtrees that base reaches.
func (v *verifier) verifyUndoRecord(record *treeformat.UndoRecord, base treeformat.Trees) error {
	retained := v.selectStream(record.Stream)
	retained.location.Kind, retained.location.UndoRecord = DamagedDeletedPoints, record.Deltas
	var deleted []series.Interval
	for _, deletion := range record.Deletions {
		deleted = append(deleted, deletion.Interval)
	}
	retained.intervals = intervalset.Invert(intervalset.Merge(slices.Concat(intervalset.Invert(intervalset.Merge(deleted)), record.Erased)))
	_, _, err := treeload.ReadParsed(v.loader, &record.Deltas, treeformat.ParseDeltas)
	if err := retained.recordBlobDamage(DamagedUndoRecord, &record.Deltas, err); err != nil {
		return err
	}
	return retained.verifyStream(record.GetTrees(), base)
}

func (v *verifier) verifyDeferredBlobs(root *treeformat.RangeRoot, metadata []series.Stream) error {
	blobs, _, err := treeload.ReadParsed(v.loader, &root.Deferred, treeformat.ParseDeferredList)
	err = v.recordBlobDamage(DamagedDeferredList, &root.Deferred, err)
	for index := 0; index < len(blobs) && err == nil && !v.SkipsLeaves; index++ {
		blob := &blobs[index]
		_, _, err = treeload.ReadParsed(v.loader, &blob.Pointer, treeformat.ParseDeltas)
		err = v.selectStream(describeStream(metadata, blob.Stream)).recordBlobDamage(DamagedDeferredBlob, &blob.Pointer, err)
	}
	return err
}
