package tree

import (
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/storage/rollup"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/internal/storage/tree/treeload"
	"github.com/phasordb/phasordb/internal/storage/tree/treeread"
	"github.com/phasordb/phasordb/series"
)

// A stored leaf of less than minRollupLeafBytes at the end of its node is encoded again with the rollups that follow it.
const minRollupLeafBytes = 2 << 10

// rollupWriter encodes consecutive rollups into leaves.
type rollupWriter struct {
	shape     *treeformat.Shape
	pending   []rollup.Rollup
	leaves    []treeread.Part
	sizeBytes int
}

// addRollup also ends a long leaf at a whole hour, so that hourly windows need no leaves.
func (w *rollupWriter) addRollup(next *rollup.Rollup) {
	count := len(w.pending)
	if count >= w.shape.LeafPoints || count > w.shape.LeafPoints/4 && next.First >= rollup.AlignAfter(w.pending[count-1].Last, int64(time.Hour)) {
		w.endLeaf()
	}
	w.pending = append(w.pending, *next)
}

func (w *rollupWriter) endLeaf() {
	if len(w.pending) > 0 {
		leaf := treeread.Part{Entry: &treeformat.Entry{Summary: rollup.Summarize(w.pending)}, Block: rollup.Encode(w.pending)}
		w.leaves, w.pending, w.sizeBytes = append(w.leaves, leaf), w.pending[:0], w.sizeBytes+len(leaf.Block)
	}
}

// takeLeaves returns the leaves of all rollups since the previous call.
func (w *rollupWriter) takeLeaves() (leaves []treeread.Part) {
	w.endLeaf()
	leaves, w.leaves = w.leaves, nil
	return leaves
}

// rollupEdit has the rollups that a treeUpdate has yet to add: decoded, and then unread.
type rollupEdit struct {
	decoded []rollup.Rollup
	unread  []treeread.Part
}

// hasRollupBefore accepts nil.
func (e *rollupEdit) hasRollupBefore(end int64) bool {
	if e == nil {
		return false
	} else if len(e.decoded) > 0 {
		return e.decoded[0].First < end
	}
	return len(e.unread) > 0 && e.unread[0].First < end
}

// moveRollups passes the rollups that start before end to output. A whole leaf is decoded only if it can join the previous one.
func (e *rollupEdit) moveRollups(end int64, output *rollupWriter) (err error) {
	for e.hasRollupBefore(end) && err == nil {
		switch {
		case len(e.decoded) > 0:
			output.addRollup(&e.decoded[0])
			e.decoded = e.decoded[1:]
		case e.unread[0].Last < end && len(output.pending) == 0:
			output.leaves, e.unread = append(output.leaves, e.unread[0]), e.unread[1:]
		default:
			e.decoded, err = rollup.Decode(e.unread[0].Block, nil)
			e.unread = e.unread[1:]
		}
	}
	return err
}

// updateRollups returns the new top subtrees of a tree of rollups, which are written.
func (f *flush) updateRollups(update *RangeUpdate, id series.StreamID, stored []treeformat.Entry, deletions treeread.DeletionSet, edit *rollupEdit,
	loader *treeload.Loader,
) ([]treeformat.Entry, error) {
	writer, changes := f.newDraftWriter(update, id), &treeread.Overlay{Deletions: deletions}
	writer.writesIndex = false
	tree := &treeUpdate{shape: &f.store.Shape, garbage: &f.garbage, writer: writer, rollups: edit, relocation: update.Relocation.SelectStream(update.Range, id)}
	tree.cursor = treeread.NewCursor(loader, changes, series.AllTime, nil)
	tree.stored = &updateLoader{loader: loader, changes: changes, relocation: tree.relocation, getBatchLimit: func() int { return maxPrefetchedEntries / len(f.streamTokens) }}
	tops, err := tree.updateTops(stored)
	if err != nil || len(tops) == 0 {
		return nil, err
	}
	tree.writeSubtrees(tops, treeformat.MaxEdgeHeight)
	writer.writeSubtrees(tops, 0) // The next step replaces this edge, and the left one of the points.
	return unwrapDrafts(tops), nil
}

// writeSubtrees is draftWriter.writeSubtrees. Rollups outlast all other blobs of their flush, so they have their own objects.
func (u *treeUpdate) writeSubtrees(subtrees []draft, edgeHeight uint8) {
	if u.rollups == nil {
		u.writer.writeSubtrees(subtrees, edgeHeight)
		return
	}
	for height := range subtrees[0].Height + 1 {
		u.writer.uploader.writeBlobs(untilRollupExpiry, u.writer.appendLevel(nil, subtrees, height, edgeHeight))
	}
}

// mergeRollupLeaves is mergeLeaves for a tree of rollups.
func (u *treeUpdate) mergeRollupLeaves(stored []treeformat.Entry, end int64) (leaves []draft, err error) {
	output := &rollupWriter{shape: u.shape}
	endLeaves := func() {
		for _, leaf := range output.takeLeaves() {
			leaves = append(leaves, newLeafDraft(&leaf.Summary, leaf.Block))
		}
	}
	for index := range stored {
		leaf := &stored[index]
		if err := u.rollups.moveRollups(leaf.First, output); err != nil {
			return nil, err
		}
		someDeleted, allDeleted := u.cursor.Deletions.FindCoverage(&leaf.Summary, treeread.TreePriority)
		isExtended := index == len(stored)-1 && leaf.Length < minRollupLeafBytes && u.rollups.hasRollupBefore(end)
		switch {
		case allDeleted:
		case someDeleted || isExtended || u.rollups.hasRollupBefore(leaf.Last):
			err = u.mergeRollupLeaf(leaf, output)
		default:
			var kept draft
			endLeaves()
			kept, err = u.wrapLeaf(treeread.Part{Entry: leaf})
			leaves = append(leaves, kept)
		}
		if err != nil {
			return nil, err
		}
	}
	err = u.rollups.moveRollups(end, output)
	endLeaves()
	u.hintReplacedLeaves(stored, leaves)
	return leaves, err
}

// mergeRollupLeaf passes to output the rollups of leaf that no deletion overlaps, and the added ones between them.
func (u *treeUpdate) mergeRollupLeaf(leaf *treeformat.Entry, output *rollupWriter) error {
	loaded, err := u.stored.loadEntry(leaf)
	if err != nil {
		return err
	}
	stored, err := rollup.Decode(loaded.Block, nil)
	stored = slices.DeleteFunc(stored, func(next rollup.Rollup) bool {
		someDeleted, _ := u.cursor.Deletions.FindCoverage(&next.Summary, treeread.TreePriority)
		return someDeleted
	})
	for index := 0; index < len(stored) && err == nil; index++ {
		err = u.rollups.moveRollups(stored[index].First, output)
		output.addRollup(&stored[index])
	}
	return err
}
