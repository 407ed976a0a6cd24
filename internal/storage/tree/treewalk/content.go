package treewalk

import (
	"context"

	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/series"
)

// CountContent returns the numbers of streams and points in roots. The catalogs of one flush share a request.
func (s *Walker) CountContent(ctx context.Context, roots [][]byte) (content series.SnapshotCost, _ error) {
	var stored []*treeformat.RangeRoot
	for _, encoded := range roots {
		root, err := treeformat.ParseRoot(encoded)
		if err != nil {
			return content, err
		}
		if root.Catalog.IsStored() {
			stored = append(stored, &root)
		}
	}
	addCatalog := func(_ int, data []byte) error {
		streams, _, err := treeformat.ParseCatalog(data)
		content.Add(streams.CountContent())
		return err
	}
	var damage error
	if err := s.scanCatalogs(ctx, stored, addCatalog, func(_ int, err error) { damage = err }); err != nil {
		return content, err
	}
	return content, damage
}
