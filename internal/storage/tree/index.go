package tree

import (
	"context"
	"slices"
	"sort"

	"github.com/phasordb/phasordb/internal/storage/multirun"
	"github.com/phasordb/phasordb/internal/storage/summary"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/internal/storage/tree/treeread"
	"github.com/phasordb/phasordb/series"
)

// The index of a range is the sections of its entries, and the latest points in its catalog. Both are part of the blobs
// that point to the data which they describe, and are replaced with them. They therefore cannot be stale.

// maxIndexedNodes is the number of nodes of height 2 that one flush with AddsIndex rewrites in a range. Each needs about 4 reads.
const maxIndexedNodes = 1024

// LacksIndex reports whether Maintenance.AddsIndex would change the root.
func LacksIndex(encodedRoot []byte) bool {
	root, _ := treeformat.ParseRoot(encodedRoot) // A flush reports a damaged root.
	return root.Catalog.IsStored() && !root.IsIndexed
}

// computeNodeDigest returns Summary.TimeDigest.
func computeNodeDigest(children []treeformat.Entry) summary.TimeDigest {
	digest := children[0].TimeDigest
	for index := 1; index < len(children); index++ {
		digest = digest.Add(children[index].TimeDigest)
	}
	return digest
}

// computeLeafSections returns Entry.Sections. The list is empty for a damaged block.
func computeLeafSections(shape *treeformat.Shape, leaf treeread.Part) treeformat.Sections {
	if !shape.NeedsSections(leaf.Entry) {
		return nil
	}
	var sections []summary.Summary
	var buffer series.Points
	versions, _ := leaf.DecodeVersions(multirun.Points{}, leaf.Conflicts > 0)
	for len(versions.Times) > 0 {
		times := versions.Times
		section, rest := versions.Split(sort.Search(len(times), func(index int) bool {
			return shape.GetSectionIndex(times[index]) > shape.GetSectionIndex(times[0])
		}))
		points := section.SelectPreferred(&buffer)
		computed := summary.Compute(points.Times, points.Values)
		computed.Conflicts, computed.TimeDigest = section.CountConflicts(), summary.ComputeTimeDigest(points.Times)
		sections, versions = append(sections, computed), rest
	}
	return treeformat.EncodeSections(sections)
}

// computeNodeSections returns Entry.Sections. The list is empty if a child that crosses a boundary has none.
func computeNodeSections(shape *treeformat.Shape, node *treeformat.Entry, children []treeformat.Entry) treeformat.Sections {
	if shape.IsIndexed(node) || !areIndexed(shape, children) {
		return nil
	}
	var sections, parts []summary.Summary
	for index := 0; index < len(children) && shape.NeedsSections(node); index++ {
		var err error
		if parts, err = children[index].AppendSections(parts[:0]); len(parts) == 0 || err != nil {
			parts = append(parts[:0], children[index].Summary)
		}
		for _, part := range parts {
			sectionIndex := shape.GetSectionIndex(part.First)
			if shape.GetSectionIndex(part.Last) != sectionIndex {
				return treeformat.EncodeSections(nil)
			}
			if len(sections) == 0 || shape.GetSectionIndex(sections[len(sections)-1].First) != sectionIndex {
				sections = append(sections, summary.Summary{})
			}
			sections[len(sections)-1].Extend(&part)
		}
	}
	return treeformat.EncodeSections(sections)
}

func areIndexed(shape *treeformat.Shape, entries []treeformat.Entry) bool {
	for index := range entries {
		if !shape.IsIndexed(&entries[index]) {
			return false
		}
	}
	return true
}

// isCatalogIndexed returns RangeRoot.IsIndexed for the result of an update of previous.
func isCatalogIndexed(shape *treeformat.Shape, update *RangeUpdate, previous *treeformat.RangeRoot, updated treeformat.Catalog) bool {
	hasLatestPoints := update.AddsIndex || previous.IsIndexed || !previous.Catalog.IsStored()
	return update.WritesIndex && hasLatestPoints &&
		!slices.ContainsFunc(updated, func(stream treeformat.CatalogStream) bool { return !areIndexed(shape, stream.Tops) })
}

// findLatestPoint returns CatalogStream.Latest after changes. It usually decodes one chunk, and reads nothing.
func (f *flush) findLatestPoint(ctx context.Context, update *RangeUpdate, stream *streamFlush, changes *treeread.Overlay,
) (treeformat.LatestPoint, error) {
	if !update.WritesIndex || !stream.result.Latest.IsKnown && !stream.hasData && !update.AddsIndex {
		return treeformat.LatestPoint{}, nil
	}
	if stream.result.Latest.IsKnown && len(stream.deltas) == 0 {
		return stream.result.Latest, nil
	}
	if last, isFound := changes.FindLastTailPoint(); isFound {
		if tops := stream.result.Tops; len(tops) == 0 || tops[len(tops)-1].Last < last.Time {
			return treeformat.LatestPoint{IsKnown: true, Value: last.Value}, nil
		}
	}
	reader := treeread.Reader{Store: &f.store.StreamStore, Tops: stream.result.Tops, LatestPoint: stream.result.Latest, Changes: changes}
	point, hasConflict, err := reader.NearestWithConflict(ctx, series.EndOfTime, series.Backward)
	if series.HasCode(err, series.CodeNotFound) || series.HasCode(err, series.CodeDataLoss) {
		return treeformat.LatestPoint{}, nil
	}
	return treeformat.LatestPoint{IsKnown: true, HasConflict: hasConflict, Value: point.Value}, err
}

// takeIndexWork reports whether the update rewrites node to add sections, and counts that against its limit.
func (u *treeUpdate) takeIndexWork(node *treeformat.Entry) bool {
	if !u.stored.addsIndex || u.shape.IsIndexed(node) || node.Height > 1 && u.indexedNodeLimit == 0 {
		return false
	}
	if node.Height == 2 {
		u.indexedNodeLimit--
	}
	return true
}

// indexStoredLeaf sets the sections of a leaf that stays where it is.
func (u *treeUpdate) indexStoredLeaf(leaf *treeformat.Entry) error {
	loaded, err := u.stored.loadEntry(leaf)
	if err == nil || series.HasCode(err, series.CodeDataLoss) {
		leaf.Sections, err = computeLeafSections(u.shape, treeread.Part{Entry: leaf, Block: loaded.Block}), nil
	}
	return err
}
