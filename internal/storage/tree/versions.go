package tree

import (
	"slices"

	"github.com/phasordb/phasordb/internal/storage/summary"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/series"
)

// getLeafVersions returns the versions of a leaf that the update has built. Without
// written points, it is as old as the stored leaves that it replaces.
func (u *treeUpdate) getLeafVersions(leaf *summary.Summary) treeformat.VersionSpan {
	if u.mayHaveWrittenPoint(leaf) {
		return treeformat.VersionSpan{Oldest: u.version, Newest: u.version}
	}
	var inherited treeformat.Version
	for index := range u.storedLeaves {
		if source := &u.storedLeaves[index]; source.First <= leaf.Last && source.Last >= leaf.First {
			inherited = max(inherited, source.Versions.Newest)
		}
	}
	return treeformat.VersionSpan{Oldest: inherited, Newest: inherited}
}

// mayHaveWrittenPoint examines only the short last leaf of a node, which is encoded again without being changed.
func (u *treeUpdate) mayHaveWrittenPoint(leaf *summary.Summary) bool {
	changes := u.stored.changes
	if u.lastLeaf == nil || u.lastLeaf.First != leaf.First || u.lastLeaf.Last != leaf.Last || u.keepsLeaf(u.lastLeaf) {
		return len(changes.Layers) > 0
	}
	written, err := listWrittenIntervals(changes.SelectLayers(series.Interval{Start: leaf.First, End: leaf.Last + 1}), series.AllTime)
	overlapsLeaf := func(interval series.Interval) bool { return interval.Start <= leaf.Last && interval.End > leaf.First }
	return err != nil || slices.ContainsFunc(written, overlapsLeaf)
}
