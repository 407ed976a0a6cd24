package treewalk

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/series"
)

// searchUndoLogs sets Usage.IsRetained for the objects that the live trees do not reach.
func (s *Walker) searchUndoLogs(ctx context.Context, indexes []*ObjectIndex, usages []Usage, getRoots func(uint32) [][]byte) error {
	search, found := newTreeSearch(ctx, s), make([]Usage, len(indexes))
	for position, index := range indexes {
		if !usages[position].IsUnreachable() {
			continue
		}
		targets := s.listTargets(index, &found[position])
		for targetIndex := range targets {
			search.addTarget(&targets[targetIndex])
		}
	}
	if err := search.visitUndoLogs(getRoots); err != nil {
		return err
	}
	if err := search.visitDeferredLists(getRoots); err != nil {
		return err
	}
	if err := search.visitUnreadNodes(); err != nil {
		return err
	}
	// An unreadable blob proves nothing: an operator may restore it, or a flush may have moved its records.
	for position := range usages {
		usages[position].Damage = cmp.Or(usages[position].Damage, found[position].Damage)
		usages[position].IsRetained = found[position].Reachable > 0
	}
	return nil
}

// visitUndoLogs visits the directories, the pages and the records of the undo logs of the roots, and queues their nodes.
func (t *treeSearch) visitUndoLogs(getRoots func(rangeIndex uint32) [][]byte) error {
	var directories, pages []*treeformat.Pointer
	var directoryRanges, pageRanges []uint32
	for _, rangeIndex := range slices.Sorted(maps.Keys(t.targets)) {
		for _, encodedRoot := range getRoots(rangeIndex) {
			if root, _ := treeformat.ParseRoot(encodedRoot); root.UndoLog.Directory.IsStored() { // visitRoots reports a damaged root.
				directories, directoryRanges = append(directories, &root.UndoLog.Directory), append(directoryRanges, rangeIndex)
			}
		}
	}
	visitDirectory := func(index int, data []byte) error {
		t.countRangeBlob(directoryRanges[index], directories[index])
		listed, _, err := treeformat.ParseUndoDirectory(data)
		for pageIndex := 0; pageIndex < len(listed) && err == nil; pageIndex++ {
			pages, pageRanges = append(pages, &listed[pageIndex]), append(pageRanges, directoryRanges[index])
		}
		return err
	}
	visitPage := func(index int, data []byte) error {
		t.countRangeBlob(pageRanges[index], pages[index])
		page, _, err := treeformat.ParseUndoPage(data)
		for recordIndex := 0; recordIndex < len(page) && err == nil; recordIndex++ {
			t.visitUndoRecord(pageRanges[index], &page[recordIndex])
		}
		return err
	}
	recordDirectoryDamage := func(index int, err error) { recordRangeDamage(t.targets[directoryRanges[index]], err) }
	if err := t.store.Blobs.Scan(t.ctx, directories, visitDirectory, recordDirectoryDamage); err != nil {
		return err
	}
	recordPageDamage := func(index int, err error) { recordRangeDamage(t.targets[pageRanges[index]], err) }
	return t.store.Blobs.Scan(t.ctx, pages, visitPage, recordPageDamage)
}

// visitDeferredLists counts the blobs that hold the deferred mutations of the roots.
func (t *treeSearch) visitDeferredLists(getRoots func(rangeIndex uint32) [][]byte) error {
	var lists []*treeformat.Pointer
	var listRanges []uint32
	for _, rangeIndex := range slices.Sorted(maps.Keys(t.targets)) {
		for _, encodedRoot := range getRoots(rangeIndex) {
			if root, _ := treeformat.ParseRoot(encodedRoot); root.Deferred.IsStored() { // visitRoots reports a damaged root.
				lists, listRanges = append(lists, &root.Deferred), append(listRanges, rangeIndex)
			}
		}
	}
	visitList := func(index int, data []byte) error {
		t.countRangeBlob(listRanges[index], lists[index])
		blobs, _, err := treeformat.ParseDeferredList(data)
		for blobIndex := 0; blobIndex < len(blobs) && err == nil; blobIndex++ {
			t.countRangeBlob(listRanges[index], &blobs[blobIndex].Pointer)
		}
		return err
	}
	return t.store.Blobs.Scan(t.ctx, lists, visitList, func(index int, err error) { recordRangeDamage(t.targets[listRanges[index]], err) })
}

func (t *treeSearch) countRangeBlob(rangeIndex uint32, blob *treeformat.Pointer) {
	t.targets[rangeIndex][series.StreamID{}].countBlob(blob, nil)
}

func (t *treeSearch) visitUndoRecord(rangeIndex uint32, record *treeformat.UndoRecord) {
	t.countRangeBlob(rangeIndex, &record.Deltas)
	for _, tops := range record.GetTrees() {
		t.visitEntries(tops, record.ComputeSpan(), t.targets[rangeIndex][record.Stream.ID], nil)
	}
}
