package treewalk

import (
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/internal/storage/tree/treeload"
)

// visitUndoLog visits the blobs that the undo log of a root retains, unless the base reaches them. It omits what damage hides.
func (w *differenceWalk) visitUndoLog(encodedRoot, encodedBase []byte) error {
	root, _ := treeformat.ParseRoot(encodedRoot) // A damaged root is empty.
	base, _ := treeformat.ParseRoot(encodedBase)
	directory := root.UndoLog.Directory
	if !directory.IsStored() || directory == base.UndoLog.Directory {
		return nil
	}
	pages, err := treeload.LoadUndoBlob(w.loader, &directory, treeformat.ParseUndoDirectory)
	if err != nil {
		return err
	}
	for _, blob := range append([]treeformat.Pointer{directory}, pages...) {
		if err := w.visitBlob(&blob); err != nil {
			return err
		}
	}
	records, err := w.listUnsharedRecords(pages, &base)
	if err != nil {
		return err
	}
	baseStreams, err := w.baseLoader.ReadCatalog(&base)
	if ignoreDamage(err) != nil {
		return err
	}
	return w.runInBatches(len(records), func(w *differenceWalk, index int) error {
		return w.VisitUndoRecord(records[index], baseStreams.GetTrees(records[index].Stream.ID))
	})
}

// listUnsharedRecords returns the records in pages that the undo log of base lacks.
func (w *differenceWalk) listUnsharedRecords(pages []treeformat.Pointer, base *treeformat.RangeRoot) (unshared []*treeformat.UndoRecord, _ error) {
	baseRecords, _, err := w.baseLoader.LoadUndoRecords(base)
	if err != nil {
		return nil, err
	}
	isShared := map[treeformat.Pointer]bool{}
	for index := range baseRecords {
		isShared[baseRecords[index].Deltas] = true
	}
	loaded, err := w.loader.LoadUndoPages(pages)
	for _, page := range loaded {
		for index := range page {
			if !isShared[page[index].Deltas] {
				unshared = append(unshared, &page[index])
			}
		}
	}
	return unshared, err
}

// VisitUndoRecord visits the blobs that record retains, unless base reaches them. It omits what damage hides.
func (w *differenceWalk) VisitUndoRecord(record *treeformat.UndoRecord, base treeformat.Trees) error {
	if err := w.visitBlob(&record.Deltas); err != nil {
		return err
	}
	clipped := *w
	clipped.interval = record.ComputeSpan()
	return record.GetTrees().Visit(base, func(tops, baseTops []treeformat.Entry) error { return ignoreDamage(clipped.visitTops(tops, baseTops)) })
}
