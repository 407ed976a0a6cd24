package tree

import "github.com/phasordb/phasordb/internal/storage/tree/treeformat"

const (
	// typicalEdgeBytes covers the edges of a range with a few streams.
	typicalEdgeBytes = 32 << 10
	// A range with a larger catalog than maxSharedCatalogBytes gains nothing from a shared request.
	maxSharedCatalogBytes = 64 << 10
)

// predictRootReads returns the byte ranges that a flush will probably read first for its small ranges.
// The previous flush has written their catalogs to one object, each after the edges of its range.
func predictRootReads(updates []RangeUpdate) (expected []*treeformat.Pointer) {
	for index := range updates {
		update := &updates[index]
		if len(update.Deltas) == 0 {
			continue
		}
		root, err := treeformat.ParseRoot(update.Root)
		if err != nil || !root.Catalog.IsStored() || root.Catalog.Length > maxSharedCatalogBytes {
			continue // flushRange reports the error.
		}
		blob := root.Catalog
		edgeBytes := min(typicalEdgeBytes, blob.Offset)
		expected = append(expected, &treeformat.Pointer{Object: blob.Object, Offset: blob.Offset - edgeBytes, Length: edgeBytes + blob.Length})
		if root.Marks.IsStored() {
			expected = append(expected, &root.Marks)
		}
	}
	return expected
}
