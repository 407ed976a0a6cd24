package tree

import (
	"context"
	"slices"

	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/series"
)

// SelectObsoleteObjects returns the names of those indexes whose blobs all precede the first point and the first statistics that
// their streams have in roots, including the undo logs.
// No root, however old, has data in such an object that roots still have in any form.
func (s *Store) SelectObsoleteObjects(ctx context.Context, indexes []*ObjectIndex, roots [][]byte) (names []string, _ error) {
	firstTimes, isLoaded := map[series.StreamID]int64{}, map[uint32]bool{}
	for _, index := range indexes {
		if index.Damage != nil || slices.ContainsFunc(index.Extents, func(extent treeformat.Extent) bool {
			return extent.Height == treeformat.RootHeight || int(extent.RangeIndex) >= len(roots)
		}) {
			continue
		}
		for _, rangeIndex := range index.ListRanges() {
			if !isLoaded[rangeIndex] {
				if err := s.addFirstTimes(ctx, roots[rangeIndex], firstTimes); err != nil {
					return nil, err
				}
				isLoaded[rangeIndex] = true
			}
		}
		if !slices.ContainsFunc(index.Extents, func(extent treeformat.Extent) bool {
			firstTime, hasData := firstTimes[extent.Stream]
			return hasData && extent.Last >= firstTime
		}) {
			names = append(names, index.Name)
		}
	}
	return names, nil
}

// addFirstTimes includes the deleted data that an undo can restore.
func (s *Store) addFirstTimes(ctx context.Context, encodedRoot []byte, firstTimes map[series.StreamID]int64) error {
	root, catalog, err := s.LoadRoot(ctx, encodedRoot)
	if err != nil {
		return err
	}
	records, isDamaged, err := s.NewLoader(ctx).LoadUndoRecords(&root)
	if err != nil {
		return err
	} else if isDamaged {
		return series.Errorf(series.CodeDataLoss, "the undo log of range %d is damaged", root.RangeIndex)
	}
	addTrees := func(id series.StreamID, trees treeformat.Trees) {
		for _, tops := range trees {
			if previous, hasData := firstTimes[id]; len(tops) > 0 && (!hasData || tops[0].First < previous) {
				firstTimes[id] = tops[0].First
			}
		}
	}
	for index := range catalog.Streams {
		addTrees(catalog.Streams[index].ID, catalog.Streams[index].GetTrees())
	}
	for index := range records {
		addTrees(records[index].Stream.ID, records[index].GetTrees())
	}
	return nil
}
