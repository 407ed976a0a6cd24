package tree

import (
	"context"
	"slices"

	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/series"
)

// SelectObsoleteObjects returns the names of those indexes whose blobs all precede the first point and the first statistics that
// their streams have in roots. No root, however old, has data in such an object that roots still have in any form.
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

func (s *Store) addFirstTimes(ctx context.Context, encodedRoot []byte, firstTimes map[series.StreamID]int64) error {
	_, catalog, err := s.LoadRoot(ctx, encodedRoot)
	if err != nil {
		return err
	}
	for index := range catalog.Streams {
		stream := &catalog.Streams[index]
		for _, tops := range stream.GetTrees() {
			if previous, hasData := firstTimes[stream.ID]; len(tops) > 0 && (!hasData || tops[0].First < previous) {
				firstTimes[stream.ID] = tops[0].First
			}
		}
	}
	return nil
}
