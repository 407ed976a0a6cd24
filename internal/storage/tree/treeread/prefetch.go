package treeread

import (
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/internal/storage/tree/treeload"
)

// The limits of one batch of reads, which bound the memory of a cursor.
const (
	maxBatchNodes     = 2048
	maxBatchBytes     = 4 << 20
	maxBatchLeaves    = 4096
	adjacentLeafBytes = 32 << 10
	maxCachedScanSize = 16 // Entries. A scan caches the leaves of smaller batches.
)

// readAhead bounds a batch by what the caller will consume before it stops. A zero field is no bound.
type readAhead struct {
	pointCount uint64
	span       uint64 // In nanoseconds.
}

// allows reports whether a batch with pointCount points after its first part can extend over span.
func (r readAhead) allows(pointCount, span uint64) bool {
	return (r.pointCount == 0 || pointCount < r.pointCount) && (r.span == 0 || span < r.span)
}

// needsContent predicts whether the cursor will descend into target. It ignores
// the writes of the overlay, for which loadBatch is called on demand.
func (c *Cursor) needsContent(target *treeformat.Entry) bool {
	if c.skipsAgreement && target.Conflicts == 0 {
		return false
	}
	someDeleted, allDeleted := c.Deletions.FindCoverage(&target.Summary, TreePriority)
	return !allDeleted && (someDeleted || c.needsEntry(target))
}

// selectBatch returns the indexes of the parts to load together with the first.
func (c *Cursor) selectBatch(parts []Part) []int {
	indexes := []int{0}
	nodeCount, sizeBytes, pointCount := 0, int(parts[0].Length), uint64(0)
	start := max(parts[0].First, c.interval.Start)
	// Writes that overlap one leaf tend to overlap the next ones too.
	readsAdjacent := parts[0].Height == 0 && !c.needsContent(parts[0].Entry)
	for index := 1; index < len(parts) && nodeCount < maxBatchNodes && sizeBytes < maxBatchBytes && len(indexes) < maxBatchLeaves; index++ {
		candidate := parts[index]
		if !c.readAhead.allows(pointCount, uint64(candidate.First-start)) {
			break
		}
		pointCount += candidate.Count
		readsAdjacent = readsAdjacent && sizeBytes < adjacentLeafBytes && candidate.Height == 0 && candidate.Follows(&parts[index-1].Pointer)
		if candidate.Block == nil && (readsAdjacent || c.needsContent(candidate.Entry)) {
			indexes = append(indexes, index)
			sizeBytes += int(candidate.Length)
			if candidate.Height > 0 {
				nodeCount++
			}
		}
	}
	return indexes
}

// loadBatch loads the first part of s and, concurrently, the later parts that
// will be needed. Nodes are replaced by their children, so a query makes one
// round trip for each level of the tree and not for each node.
func (c *Cursor) loadBatch(s *source) error {
	indexes := c.selectBatch(s.Parts)
	entries := make([]*treeformat.Entry, len(indexes))
	for batchIndex, index := range indexes {
		entries[batchIndex] = s.Parts[index].Entry
	}
	contents, err := c.Loader.LoadEntries(entries, !c.isScan || len(entries) <= maxCachedScanSize)
	if err != nil {
		return err
	}
	childCount := 0
	for batchIndex, index := range indexes {
		s.Parts[index].Block = contents[batchIndex].Block
		childCount += len(contents[batchIndex].Children)
	}
	if childCount == 0 {
		return nil
	}
	end := indexes[len(indexes)-1] + 1
	expanded, next := make([]Part, 0, end+childCount), 0
	for batchIndex, index := range indexes {
		if children := contents[batchIndex].Children; children != nil {
			expanded, next = append(expanded, s.Parts[next:index]...), index+1
			firstChild := len(expanded)
			expanded = c.appendParts(expanded, children)
			c.attachLeaves(expanded[firstChild:], entries[batchIndex].LeafSpans, contents[batchIndex].SpanData)
		}
	}
	expanded = append(expanded, s.Parts[next:end]...)
	clear(s.Parts[:end])
	s.Parts, s.suspended = expanded, append(s.suspended, s.Parts[end:])
	return nil
}

// attachLeaves sets and caches the blocks of the needed leaves from the bytes of their parent's spans, if any.
func (c *Cursor) attachLeaves(leaves []Part, spans []treeformat.Pointer, spanData [][]byte) {
	for index := 0; spanData != nil && index < len(leaves); index++ {
		leaf := &leaves[index]
		if !c.needsContent(leaf.Entry) {
			continue
		}
		leaf.Block = treeformat.ExtractLeaf(&leaf.Pointer, spans, spanData)
		if leaf.Block != nil {
			c.Loader.Store.PutCached(leaf.Pointer, treeload.CacheItem{Value: leaf.Block, SizeBytes: len(leaf.Block)})
		}
	}
}
