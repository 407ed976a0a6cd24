package treewalk

import (
	"context"
	"slices"
	"sort"
	"sync/atomic"

	"github.com/phasordb/phasordb/internal/platform/admission"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/internal/storage/tree/treeload"
	"github.com/phasordb/phasordb/series"
)

// maxWalkedStreams is the number of streams of one range that a differenceWalk visits at once.
const maxWalkedStreams = 8

// differenceWalk visits the blobs that one root reaches and a base root does not. Its cost follows
// their difference, and it holds the children of one node for each level. A damaged base only makes it longer.
type differenceWalk struct {
	loader, baseLoader *treeload.Loader
	// interval limits the walk to the subtrees that overlap it.
	interval series.Interval
	// visitBlob is called concurrently. It may receive adjacent leaves as one pointer without a checksum.
	visitBlob func(*treeformat.Pointer) error
	// isQuery keeps the walk in its caller's goroutine, so that it computes only while it is admitted.
	isQuery bool
}

func NewDifferenceWalk(ctx context.Context, store, baseStore *Walker, visitBlob func(*treeformat.Pointer) error) *differenceWalk {
	return &differenceWalk{
		loader:     &treeload.Loader{Store: &store.Storage, Ctx: ctx, SkipsCache: true},
		baseLoader: &treeload.Loader{Store: &baseStore.Storage, Ctx: ctx, SkipsCache: true},
		interval:   series.AllTime,
		visitBlob:  visitBlob,
	}
}

// visitRoot returns the catalog of encodedRoot.
func (w *differenceWalk) visitRoot(encodedRoot, encodedBase []byte) (treeformat.Catalog, error) {
	root, err := treeformat.ParseRoot(encodedRoot)
	if err != nil {
		return nil, err
	}
	base, _ := treeformat.ParseRoot(encodedBase) // A damaged base is empty.
	for _, blob := range []treeformat.Pointer{root.Catalog, root.CatalogCopy, root.Metadata} {
		if blob.IsStored() && blob != base.Catalog && blob != base.CatalogCopy && blob != base.Metadata {
			if err := w.visitBlob(&blob); err != nil {
				return nil, err
			}
		}
	}
	streams, err := w.loader.ReadCatalog(&root)
	if err != nil || len(streams) == 0 || root.Catalog == base.Catalog {
		return streams, err
	}
	baseStreams, err := w.loadBaseCatalog(&base)
	if err != nil {
		return nil, err
	}
	for batch := range slices.Chunk(streams, treeload.StreamsPerBatch) {
		if err := w.visitStreams(batch, baseStreams); err != nil {
			return nil, err
		}
	}
	return streams, nil
}

// loadBaseCatalog returns an empty catalog for a damaged one.
func (w *differenceWalk) loadBaseCatalog(base *treeformat.RangeRoot) (streams treeformat.Catalog, err error) {
	if w.baseLoader.SkipsCache {
		streams, err = w.baseLoader.ReadCatalog(base)
	} else {
		streams, err = w.baseLoader.LoadCatalog(base)
	}
	return streams, ignoreDamage(err)
}

func (w *differenceWalk) visitStreams(batch, baseStreams treeformat.Catalog) error {
	walk, err := w.prefetchEdges(batch, baseStreams)
	if err != nil {
		return err
	}
	visitStream := func(index int) error {
		return batch[index].GetTrees().Visit(baseStreams.GetTrees(batch[index].ID), walk.visitTops)
	}
	if !w.isQuery {
		return w.loader.Store.Executor.ForEach(len(batch), maxWalkedStreams, visitStream)
	}
	for index := 0; index < len(batch) && err == nil; index++ {
		err = visitStream(index)
	}
	return err
}

func (w *differenceWalk) visitTops(tops, baseTops []treeformat.Entry) error {
	for top := range slices.Chunk(tops, 1) {
		if err := w.visitSiblings(top, baseTops); err != nil {
			return err
		}
	}
	return nil
}

// visitSiblings takes entries of one height. base is in time order, and has any heights.
func (w *differenceWalk) visitSiblings(siblings, base []treeformat.Entry) error {
	siblings = SelectOverlapping(siblings, w.interval.Start, w.interval.End-1)
	if len(siblings) == 0 {
		return nil
	}
	if err := admission.Yield(w.loader.Ctx); err != nil {
		return err
	}
	base, err := w.expandBase(siblings, base)
	if err != nil {
		return err
	}
	var parents []*treeformat.Entry
	for index := range siblings {
		sibling := &siblings[index]
		needsChildren, err := w.visitEntry(sibling, SelectOverlapping(base, sibling.First, sibling.Last))
		if err != nil {
			return err
		}
		if needsChildren {
			parents = append(parents, sibling)
		}
	}
	contents, err := w.loader.LoadEntries(parents, false)
	for index := 0; index < len(contents) && err == nil; index++ {
		err = w.visitSiblings(contents[index].Children, base)
	}
	return err
}

// expandBase returns subtrees of base that are not taller than siblings, and include all that overlap them.
// The caller must not modify the result.
func (w *differenceWalk) expandBase(siblings, base []treeformat.Entry) (expanded []treeformat.Entry, _ error) {
	base = SelectOverlapping(base, siblings[0].First, siblings[len(siblings)-1].Last)
	for index := range base {
		subtree := &base[index]
		if subtree.Height <= siblings[0].Height {
			expanded = append(expanded, *subtree)
			continue
		}
		children, err := w.baseLoader.LoadChildren(subtree)
		if err == nil && subtree.Height-1 > siblings[0].Height {
			children, err = w.expandBase(siblings, children)
		}
		if err != nil && !series.HasCode(err, series.CodeDataLoss) {
			return nil, err
		}
		if len(base) == 1 {
			return children, nil
		}
		expanded = append(expanded, children...)
	}
	return expanded, nil
}

// visitEntry visits the blobs that subtree locates, unless it is among base, which overlaps it.
func (w *differenceWalk) visitEntry(subtree *treeformat.Entry, base []treeformat.Entry) (needsChildren bool, err error) {
	if containsBlob(base, &subtree.Pointer) {
		return false, nil
	}
	if err := w.visitBlob(&subtree.Pointer); err != nil || subtree.Height == 0 {
		return false, err
	}
	// A reader of a part of a node may read all of its leaf spans.
	isWithinInterval := subtree.First >= w.interval.Start && subtree.Last < w.interval.End
	switch {
	case len(base) > 0 && (isWithinInterval || len(subtree.LeafSpans) == 0):
		return true, nil
	case len(subtree.LeafSpans) > 0:
		for index := 0; index < len(subtree.LeafSpans) && err == nil; index++ {
			err = w.visitBlob(&subtree.LeafSpans[index])
		}
		return false, err
	default:
		return true, nil
	}
}

// SelectOverlapping returns the entries that have a time from first to last in their span.
func SelectOverlapping(entries []treeformat.Entry, first, last int64) []treeformat.Entry {
	end := sort.Search(len(entries), func(index int) bool { return entries[index].First > last })
	start := sort.Search(end, func(index int) bool { return entries[index].Last >= first })
	return entries[start:end]
}

// MeasureDifference returns what root holds, and the bytes that it reaches and base does not.
func (s *Walker) MeasureDifference(ctx context.Context, root, base []byte) (series.SnapshotCost, error) {
	var sizeBytes atomic.Uint64
	walk := NewDifferenceWalk(ctx, s, s, func(blob *treeformat.Pointer) error {
		sizeBytes.Add(uint64(blob.GetStoredBytes()))
		return nil
	})
	walk.isQuery = true
	walk.baseLoader.SkipsCache = false // A list compares every snapshot with the same live trees.
	streams, err := walk.visitRoot(root, base)
	cost := streams.CountContent()
	cost.SizeBytes = sizeBytes.Load()
	return cost, err
}

// HintDifferences writes the hints of objectPrefix, which make the garbage collector examine
// the objects in which roots[i] reaches a blob and bases[i] does not. It omits what damage hides.
func (s *Walker) HintDifferences(ctx context.Context, objectPrefix string, roots, bases [][]byte) error {
	var hints GarbageHints
	walk := NewDifferenceWalk(ctx, s, s, hints.AddObjectOf)
	walk.loader.ExpectsMissingObjects, walk.baseLoader.ExpectsMissingObjects = true, true
	err := s.Executor.ForEach(len(roots), treeload.MaxConcurrentRanges, func(index int) error {
		if _, err := walk.visitRoot(roots[index], bases[index]); ignoreDamage(err) != nil {
			return err
		}
		return walk.visitUndoLog(roots[index], bases[index])
	})
	if err != nil || hints.IsEmpty() {
		return err
	}
	return s.Blobs.Objects.Put(ctx, HintPrefix+objectPrefix, EncodeHints(&hints))
}

func ignoreDamage(err error) error {
	if series.HasCode(err, series.CodeDataLoss) {
		return nil
	}
	return err
}

// AddObjectOf is a differenceWalk.visitBlob.
func (g *GarbageHints) AddObjectOf(blob *treeformat.Pointer) error {
	g.AddObjects(blob.Object)
	return nil
}
