package tree

import "github.com/phasordb/phasordb/internal/storage/tree/treeformat"

// typicalEdgeBytes covers the edges of a range with a few streams.
const typicalEdgeBytes = 32 << 10

// predictInheritedReads returns the byte ranges that a flush will probably read for its inherited ranges.
// Their former owner has written the catalogs to one object, each just after the edges of its range.
func predictInheritedReads(updates []RangeUpdate) (expected []*treeformat.Pointer) {
	for index := range updates {
		update := &updates[index]
		if !update.IsInherited || len(update.Deltas) == 0 {
			continue
		}
		root, err := treeformat.ParseRoot(update.Root)
		if err != nil || !root.Catalog.IsStored() {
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
