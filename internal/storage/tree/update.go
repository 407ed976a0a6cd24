package tree

import (
	"slices"
	"sync"

	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/internal/storage/multirun"
	"github.com/phasordb/phasordb/internal/storage/summary"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/internal/storage/tree/treeread"
	"github.com/phasordb/phasordb/internal/storage/tree/treewalk"
	"github.com/phasordb/phasordb/series"
)

// usualNewLeafCount is what a flush adds to a stream of 120 Hz after half a minute.
const usualNewLeafCount = 4

// treeUpdate applies an overlay to the tree of one stream.
type treeUpdate struct {
	writer       draftWriter
	shape        *treeformat.Shape
	cursor       *treeread.Cursor
	stored       *updateLoader
	garbage      *treewalk.GarbageHints
	relocation   treewalk.StreamRelocation
	lastLeaf     *treeformat.Entry  // The last stored leaf of the node that mergeLeaves works on.
	storedLeaves []treeformat.Entry // All of them.
	version      treeformat.Version
	// indexedNodeLimit is the remaining number of nodes of height 2 to which the update adds sections.
	indexedNodeLimit int
	// rollups is nil for a tree of points. Otherwise the cursor has only deletions.
	rollups *rollupEdit
}

// updateTops returns the new CatalogStream.tops.
func (u *treeUpdate) updateTops(stored []treeformat.Entry) (tops []draft, err error) {
	if len(stored) == 0 {
		tops, err = u.buildSubtrees(1, series.EndOfTime)
	} else {
		tops, err = u.updateSiblings(stored, series.EndOfTime, true)
	}
	// Detach the rewritten right edge, if a deletion removed the low subtrees.
	for last := len(tops) - 1; last >= 0 && tops[last].Height > 1 && !tops[last].IsStored(); last = len(tops) - 1 {
		children := tops[last].children
		tops = append(u.appendNodes(tops[:last], children[:len(children)-1]), children[len(children)-1])
	}
	// Of several subtrees with one height, all but the last move into the taller one before them.
	for last := len(tops) - 1; last > 0 && err == nil; {
		height, start := tops[last].Height, last
		for start > 0 && tops[start-1].Height == height {
			start--
		}
		if start == last {
			last--
			continue
		}
		moved := slices.Clone(tops[start:last])
		if start > 0 && tops[start-1].Height == height+1 {
			start--
			var siblings []draft
			siblings, err = u.reopenNode(&tops[start])
			moved = append(siblings, moved...)
		}
		parents := u.buildTops(moved)
		tops, last = slices.Replace(tops, start, last, parents...), start+len(parents)-1
	}
	return tops, err
}

// reopenNode returns the children of a node that is about to be replaced.
func (u *treeUpdate) reopenNode(node *draft) ([]draft, error) {
	if !node.IsStored() {
		return node.children, nil
	}
	u.garbage.AddBlob(&node.Pointer)
	children, err := u.cursor.Loader.LoadChildren(&node.Entry)
	return wrapEntries(children), err
}

// updateSiblings applies the writes before end. A write between two subtrees
// goes to the one on its side of the most aligned time between them.
func (u *treeUpdate) updateSiblings(siblings []treeformat.Entry, end int64, areTops bool) (result []draft, err error) {
	result = make([]draft, 0, len(siblings)+1)
	for index := 0; index < len(siblings) && err == nil; index++ {
		siblingEnd := end
		if index+1 < len(siblings) {
			siblingEnd = treeformat.FindAlignedTime(siblings[index].Last, siblings[index+1].First)
		}
		result, err = u.appendUpdatedNode(result, &siblings[index], siblingEnd)
		// updateTops needs the children of the tops and of the right edge.
		if finished := result[:max(len(result)-1, 0)]; !areTops && sumHeldBytes(finished) > u.shape.MaxDraftBytes {
			u.writeSubtrees(finished, 0)
		}
	}
	return result, err
}

// appendUpdatedNode appends the zero or more nodes that replace node.
func (u *treeUpdate) appendUpdatedNode(result []draft, node *treeformat.Entry, end int64) ([]draft, error) {
	someDeleted, allDeleted := u.cursor.Deletions.FindCoverage(&node.Summary, treeread.TreePriority)
	if allDeleted {
		u.garbage.AddSubtree(node)
		replacements, err := u.buildSubtrees(node.Height, end)
		return append(result, replacements...), err
	}
	hasData := u.cursor.HasDataBefore(end) || u.rollups.hasRollupBefore(end)
	isChanged, addsSections := someDeleted || hasData || u.relocation.AffectsSubtree(node), u.takeIndexWork(node)
	if !isChanged && !addsSections {
		return append(result, draft{Entry: *node}), nil
	}
	loaded, err := u.stored.loadEntry(node)
	if !isChanged && series.HasCode(err, series.CodeDataLoss) { // Damage must not keep the rest of the range from its index.
		damaged := draft{Entry: *node}
		damaged.Sections = treeformat.EncodeSections(nil)
		return append(result, damaged), nil
	}
	if err != nil {
		return nil, err
	}
	stored := loaded.Children
	var children []draft
	if node.Height == 1 {
		children, err = u.mergeLeaves(stored, end)
	} else {
		children, err = u.updateSiblings(stored, end, false)
	}
	if err != nil {
		return nil, err
	}
	isMoved := addsSections || u.relocation.MovesBlob(&node.Pointer)
	if !isMoved && slices.EqualFunc(children, stored, func(child draft, old treeformat.Entry) bool { return isSameEntry(child.Entry, old) }) {
		return append(result, draft{Entry: *node}), nil
	}
	u.garbage.AddBlob(&node.Pointer)
	return u.appendNodes(result, children), nil
}

func isSameEntry(a, b treeformat.Entry) bool {
	return a.Pointer == b.Pointer && len(a.Sections) == len(b.Sections)
}

// buildSubtrees returns new subtrees of the given height with the writes before end.
func (u *treeUpdate) buildSubtrees(height uint8, end int64) ([]draft, error) {
	subtrees, err := u.mergeLeaves(nil, end)
	for range height {
		subtrees = u.appendNodes(nil, subtrees)
	}
	return subtrees, err
}

// keepsLeaf decides whether a leaf or a chunk that nothing overlaps is used without decoding.
func (u *treeUpdate) keepsLeaf(leaf *treeformat.Entry) bool {
	if leaf.IsStored() {
		return leaf != u.lastLeaf || leaf.Count >= u.shape.MinLeafPoints
	}
	return leaf.Count >= u.shape.MinChunkPoints && !u.shape.NeedsCut(&leaf.Summary)
}

// mergeLeaves returns the leaves that hold stored and the writes before end.
func (u *treeUpdate) mergeLeaves(stored []treeformat.Entry, end int64) ([]draft, error) {
	if u.rollups != nil {
		return u.mergeRollupLeaves(stored, end)
	}
	u.lastLeaf, u.storedLeaves = nil, stored
	if len(stored) > 0 && u.cursor.HasDataBefore(end) {
		u.lastLeaf = &stored[len(stored)-1]
	}
	u.cursor.AddEntries(stored)
	u.cursor.YieldsVersions = true
	pending := versionBuffers.Get().(*multirun.Points)
	defer versionBuffers.Put(pending)
	pending.Reset()
	leaves := make([]draft, 0, len(stored)+usualNewLeafCount)
	var writtenCount, heldBytes int
	encodePending := func(isLast bool) {
		previousCount := len(leaves)
		leaves = u.encodeLeaves(leaves, pending, isLast)
		heldBytes += sumHeldBytes(leaves[previousCount:])
		if heldBytes > u.shape.MaxDraftBytes {
			u.writer.writeSubtrees(leaves[writtenCount:], 0)
			writtenCount, heldBytes = len(leaves), 0
		}
	}
	err := u.cursor.VisitPieces(end, func(next *treeread.Piece) error {
		if next.Entry == nil {
			pending.Append(next.Versions)
			encodePending(false)
			return nil
		}
		encodePending(true)
		leaf, err := u.wrapLeaf(next.Part)
		leaves = append(leaves, leaf)
		return err
	})
	if err != nil {
		return nil, err
	}
	encodePending(true)
	u.hintReplacedLeaves(stored, leaves)
	return leaves, nil
}

// wrapLeaf returns the draft of an intact leaf or chunk. It copies a leaf that is relocated.
func (u *treeUpdate) wrapLeaf(leaf treeread.Part) (draft, error) {
	intact := draft{Entry: *leaf.Entry, block: leaf.Block}
	if !leaf.IsStored() {
		intact.Versions = u.getLeafVersions(&leaf.Summary)
	}
	if !u.relocation.MovesBlob(&leaf.Pointer) {
		if u.stored.addsIndex && leaf.IsStored() && !u.shape.IsIndexed(leaf.Entry) {
			indexed := intact // Only this copy escapes to the heap.
			err := u.indexStoredLeaf(&indexed.Entry)
			return indexed, err
		}
		return intact, nil
	}
	loaded, err := u.stored.loadEntry(leaf.Entry)
	copied := newLeafDraft(&leaf.Summary, loaded.Block)
	copied.Versions = leaf.Versions
	return copied, err
}

var versionBuffers = sync.Pool{New: func() any { return new(multirun.Points) }}

// encodeLeaves moves versions from pending to new leaves. Unless isLast, it keeps those that may share a leaf with later ones.
func (u *treeUpdate) encodeLeaves(leaves []draft, pending *multirun.Points, isLast bool) []draft {
	points, minCount := *pending, 2*u.shape.LeafPoints
	if points.HasRuns() {
		minCount *= 4 // A time usually has two versions, and the kept ones are copied.
	}
	if !isLast && len(points.Times) <= minCount {
		return leaves
	}
	for len(points.Times) > 0 {
		count, timeCount := points.MeasurePrefix(u.shape.LeafPoints * 3 / 2)
		if count < len(points.Times) {
			count, timeCount = points.MeasurePrefix(u.shape.LeafPoints)
		} else if !isLast {
			break
		}
		times := points.Times[:count]
		if span := (summary.Summary{First: times[0], Last: times[count-1], Count: uint64(timeCount), MaxGap: summary.FindMaxGap(times)}); u.shape.NeedsCut(&span) {
			count = points.CountBefore(treeformat.FindAlignedTime(span.First, span.Last))
		}
		chunk := memtable.NewChunk(points.Slice(0, count))
		leaf := newLeafDraft(&chunk.Summary, chunk.Block)
		leaf.Versions = u.getLeafVersions(&chunk.Summary)
		leaves = append(leaves, leaf)
		_, points = points.Split(count)
	}
	pending.Reset()
	pending.Append(points)
	return leaves
}

// hintReplacedLeaves adds to the garbage the stored leaves that are not among leaves. Both are in time order.
func (u *treeUpdate) hintReplacedLeaves(stored []treeformat.Entry, leaves []draft) {
	for index := range stored {
		old := &stored[index]
		for len(leaves) > 0 && leaves[0].First < old.First {
			leaves = leaves[1:]
		}
		if len(leaves) == 0 || leaves[0].Pointer != old.Pointer {
			u.garbage.AddBlob(&old.Pointer)
		}
	}
}
