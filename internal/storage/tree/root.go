package tree

import (
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
)

// ListRootObjects returns the objects of the catalog and of the metadata list, or empty names.
// No blob of the root's trees comes from a later flush than its catalog.
func ListRootObjects(encodedRoot []byte) []string {
	root, _ := treeformat.ParseRoot(encodedRoot) // A damaged root has neither.
	return []string{root.Catalog.Object, root.Metadata.Object}
}

// RemoveUndoLog returns a root with the same streams, which retains no deleted data.
func RemoveUndoLog(encodedRoot []byte) ([]byte, error) {
	root, err := treeformat.ParseRoot(encodedRoot)
	if err != nil || !root.UndoLog.Directory.IsStored() {
		return encodedRoot, err
	}
	root.UndoLog = treeformat.UndoLogRoot{}
	return root.Encode(), nil
}

// HasDeletionsBefore reports whether Maintenance.ForgetDeletionsBefore would change the root.
func HasDeletionsBefore(encodedRoot []byte, time int64) bool {
	root, _ := treeformat.ParseRoot(encodedRoot) // A flush reports a damaged root.
	return root.UndoLog.Directory.IsStored() && root.UndoLog.OldestTime < time
}

// GetVersion returns the version of a root.
func GetVersion(encodedRoot []byte) (treeformat.Version, error) {
	root, err := treeformat.ParseRoot(encodedRoot)
	return root.Version, err
}

// PrecedesEpoch reports whether a root is intact, and has only mutations of earlier epochs.
func PrecedesEpoch(encodedRoot []byte, epoch uint64) bool {
	root, err := treeformat.ParseRoot(encodedRoot)
	return err == nil && root.Epoch < epoch
}

// NeedsFormatVersion5 reports whether a root has a part that no earlier version stores.
func NeedsFormatVersion5(encodedRoot []byte) bool {
	root, _ := treeformat.ParseRoot(encodedRoot) // Each reader of a damaged root reports that.
	return root.IsIndexed || root.Marks.IsStored()
}

// LacksSecondCopies reports whether Maintenance.AddsSecondCopies would change the root.
func LacksSecondCopies(encodedRoot []byte) bool {
	root, _ := treeformat.ParseRoot(encodedRoot) // A flush reports a damaged root.
	return root.Catalog.IsStored() && (!root.CatalogCopy.IsStored() || !root.Metadata.HasSecondCopy)
}

// ListCatalogCopyObjects returns the objects with either copy of those catalogs of encodedRoots that have two. They can hold other blobs too.
func ListCatalogCopyObjects(encodedRoots [][]byte) (names []string) {
	for _, encoded := range encodedRoots {
		if root, _ := treeformat.ParseRoot(encoded); root.CatalogCopy.IsStored() { // Each reader of a damaged root reports that.
			names = append(names, root.Catalog.Object, root.CatalogCopy.Object)
		}
	}
	return names
}
