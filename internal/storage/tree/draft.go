package tree

import (
	"slices"
	"unsafe"

	"github.com/phasordb/phasordb/internal/storage/summary"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/internal/storage/tree/treeread"
	"github.com/phasordb/phasordb/series"
)

const draftBytes = int(unsafe.Sizeof(draft{}))

// draft is a subtree during a flush: either a stored entry, or a new leaf or
// node that has no pointer yet.
type draft struct {
	treeformat.Entry
	block    []byte
	children []draft
	// heldBytes is the memory that writing the draft frees. It omits blocks that belong to a delta.
	heldBytes int
}

func newLeafDraft(leaf *summary.Summary, block []byte) draft {
	return draft{Entry: treeformat.Entry{Summary: *leaf}, block: block, heldBytes: len(block)}
}

func newNodeDraft(children []draft) draft {
	node := draft{Entry: treeformat.Entry{Height: children[0].Height + 1, Versions: children[0].Versions}, children: slices.Clip(children)}
	for index := range children {
		node.Extend(&children[index].Summary)
		node.Versions = node.Versions.Join(children[index].Versions)
		node.heldBytes += draftBytes + children[index].heldBytes
	}
	return node
}

func wrapEntries(entries []treeformat.Entry) []draft {
	drafts := make([]draft, len(entries))
	for index := range entries {
		drafts[index].Entry = entries[index]
	}
	return drafts
}

func unwrapDrafts(drafts []draft) []treeformat.Entry {
	entries := make([]treeformat.Entry, len(drafts))
	for index := range drafts {
		entries[index] = drafts[index].Entry
	}
	return entries
}

func sumHeldBytes(drafts []draft) (heldBytes int) {
	for index := range drafts {
		heldBytes += drafts[index].heldBytes
	}
	return heldBytes
}

// draftWriter stores the drafts of one stream.
type draftWriter struct {
	uploader    *uploader
	rangeIndex  uint32
	stream      series.StreamID
	writesIndex bool
}

func (f *flush) newDraftWriter(update *RangeUpdate, id series.StreamID) draftWriter {
	return draftWriter{uploader: f.uploader, rangeIndex: update.Range, stream: id, writesIndex: update.WritesIndex}
}

// writeSubtrees writes subtrees, of which the first is the tallest. Of a node
// among them with at most edgeHeight, it writes only the descendants.
func (w draftWriter) writeSubtrees(subtrees []draft, edgeHeight uint8) {
	// Children are written before their parents, and siblings next to each other.
	for height := range subtrees[0].Height + 1 {
		w.uploader.writeBlobs(w.uploader.layout.getLifetime(height), w.appendLevel(nil, subtrees, height, edgeHeight))
	}
}

// appendLevel appends what writeSubtrees writes of one height.
func (w draftWriter) appendLevel(blobs []newBlob, subtrees []draft, height, edgeHeight uint8) []newBlob {
	for index := range subtrees {
		if isEdge := subtrees[index].Height == height && height > 0 && height <= edgeHeight; !isEdge {
			blobs = w.appendBlobs(blobs, &subtrees[index], height)
		}
	}
	return blobs
}

// appendBlobs appends the unwritten drafts of one height in subtree. Their children must be written.
func (w draftWriter) appendBlobs(blobs []newBlob, subtree *draft, height uint8) []newBlob {
	if subtree.IsStored() || subtree.Height < height {
		return blobs
	}
	if subtree.Height > height {
		for index := range subtree.children {
			blobs = w.appendBlobs(blobs, &subtree.children[index], height)
		}
		return blobs
	}
	data, shape := subtree.block, &w.uploader.store.Shape
	if height == 0 && w.writesIndex {
		subtree.TimeDigest = w.uploader.digests.ComputeLeafDigest(&subtree.Summary, data)
		subtree.Sections = computeLeafSections(shape, treeread.Part{Entry: &subtree.Entry, Block: data})
	} else if height > 0 {
		children := unwrapDrafts(subtree.children)
		data = treeformat.AppendNode(make([]byte, 0, 56*len(children)), children)
		if height == 1 {
			subtree.LeafSpans = treeformat.ComputeLeafSpans(children)
		}
		if w.writesIndex {
			subtree.TimeDigest, subtree.Sections = computeNodeDigest(children), computeNodeSections(shape, &subtree.Entry, children)
		}
	}
	subtree.block, subtree.children, subtree.heldBytes = nil, nil, 0
	location := treeformat.Extent{RangeIndex: w.rangeIndex, Stream: w.stream, Height: height, First: subtree.First, Last: subtree.Last}
	return append(blobs, newBlob{data, location, &subtree.Pointer})
}
