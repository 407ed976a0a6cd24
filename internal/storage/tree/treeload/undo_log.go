package treeload

import (
	"log/slog"
	"slices"

	"github.com/phasordb/phasordb/internal/storage/tree/blobio"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/series"
)

// LoadUndoBlob returns an empty value for a blob without an intact copy, so that it blocks no flush. An intact one is never empty.
// The caller must not modify the result.
func LoadUndoBlob[Value any](l *Loader, blob *treeformat.Pointer, parse func([]byte) (Value, int, error)) (Value, error) {
	value, err := LoadParsed(l, blob, parse)
	if !series.HasCode(err, series.CodeDataLoss) {
		return value, err
	}
	value, copyError := LoadParsed(l, treeformat.LocateSecondCopy(blob), parse)
	if series.HasCode(copyError, series.CodeDataLoss) {
		if !l.ExpectsMissingObjects {
			slog.Error("a part of an undo log is damaged, so its deletions and the earlier ones cannot be undone", "error", err)
		}
		return value, nil
	}
	return value, copyError
}

// LoadUndoPages returns an empty page for a damaged one.
func (l *Loader) LoadUndoPages(directory []treeformat.Pointer) ([]treeformat.UndoPage, error) {
	pages := make([]treeformat.UndoPage, len(directory))
	err := l.Store.Executor.ForEach(len(pages), blobio.DefaultConcurrentReads, func(index int) (err error) {
		pages[index], err = LoadUndoBlob(l, &directory[index], treeformat.ParseUndoPage)
		return err
	})
	return pages, err
}

// LoadUndoRecords returns the undo log of root after its last damaged page, because an undo must know all later deletions.
func (l *Loader) LoadUndoRecords(root *treeformat.RangeRoot) (records []treeformat.UndoRecord, isDamaged bool, _ error) {
	directory, err := LoadUndoBlob(l, &root.UndoLog.Directory, treeformat.ParseUndoDirectory)
	if err != nil {
		return nil, false, err
	}
	pages, err := l.LoadUndoPages(directory)
	firstIntact := 0
	for index, page := range pages {
		if len(page) == 0 {
			firstIntact = index + 1
		}
	}
	return slices.Concat(pages[firstIntact:]...), firstIntact > 0 || len(pages) == 0 && root.UndoLog.Directory.IsStored(), err
}
