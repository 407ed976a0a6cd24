package tree

import (
	"context"
	"maps"
	"slices"

	"github.com/phasordb/phasordb/series"
)

// searchUndoLogs sets Usage.IsRetained for the objects that the live trees do not reach.
func (s *Store) searchUndoLogs(ctx context.Context, indexes []*ObjectIndex, usages []Usage, getRoots func(uint32) [][]byte) error {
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
	for position := range usages {
		usages[position].IsRetained = found[position].Reachable > 0
	}
	return nil
}

// visitUndoLogs is visitRoots for the undo logs of the roots.
func (t *treeSearch) visitUndoLogs(getRoots func(rangeIndex uint32) [][]byte) error {
	var directories, pages []*pointer
	var directoryRanges, pageRanges []uint32
	for _, rangeIndex := range slices.Sorted(maps.Keys(t.targets)) {
		for _, encodedRoot := range getRoots(rangeIndex) {
			if root, _ := parseRoot(encodedRoot); root.undoLog.directory.isStored() { // visitRoots reports a damaged root.
				directories, directoryRanges = append(directories, &root.undoLog.directory), append(directoryRanges, rangeIndex)
			}
		}
	}
	visitDirectory := func(index int, data []byte) error {
		t.countRangeBlob(directoryRanges[index], directories[index])
		listed, _, err := parseUndoDirectory(data)
		for pageIndex := 0; pageIndex < len(listed) && err == nil; pageIndex++ {
			pages, pageRanges = append(pages, &listed[pageIndex]), append(pageRanges, directoryRanges[index])
		}
		return err
	}
	visitPage := func(index int, data []byte) error {
		t.countRangeBlob(pageRanges[index], pages[index])
		page, _, err := parseUndoPage(data)
		for recordIndex := 0; recordIndex < len(page) && err == nil; recordIndex++ {
			t.visitUndoRecord(pageRanges[index], &page[recordIndex])
		}
		return err
	}
	ignoreDamage := func(int, error) {} // No undo can read what is below it.
	if err := t.store.scanBlobs(t.ctx, directories, visitDirectory, ignoreDamage); err != nil {
		return err
	}
	if err := t.store.scanBlobs(t.ctx, pages, visitPage, ignoreDamage); err != nil {
		return err
	}
	return t.visitUnreadNodes()
}

func (t *treeSearch) countRangeBlob(rangeIndex uint32, blob *pointer) {
	t.targets[rangeIndex][series.StreamID{}].countBlob(blob, nil)
}

func (t *treeSearch) visitUndoRecord(rangeIndex uint32, record *undoRecord) {
	t.countRangeBlob(rangeIndex, &record.deltas)
	t.visitEntries(record.tops, record.computeSpan(), t.targets[rangeIndex][record.stream.ID], nil)
}
