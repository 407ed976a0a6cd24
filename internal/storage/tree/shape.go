package tree

import (
	"time"

	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
)

var defaultShape = treeformat.Shape{
	LeafPoints:       memtable.ChunkPoints,
	MinChunkPoints:   memtable.ChunkPoints * 7 / 16,
	MinLeafPoints:    64,
	MaxChildren:      [3]int{24, 40, 160},
	MaxEdgeChildren:  128,
	AlignedPoints:    18 * memtable.ChunkPoints,
	ObjectBytes:      24 << 20,
	MaxDraftBytes:    512 << 10,
	SectionWidth:     int64(time.Hour),
	MinSectionPoints: 8 * memtable.ChunkPoints,
	MaxSliceBytes:    96 << 20,
	MinSliceBits:     34,
}

// appendNodes appends the new nodes that hold children. It splits an overfull
// node at its most aligned boundary, and among equals nearest to the middle.
func (u *treeUpdate) appendNodes(nodes, children []draft) []draft {
	if len(children) == 0 {
		return nodes
	}
	if len(children) <= u.shape.MaxChildren[min(children[0].Height, 2)] {
		return append(nodes, newNodeDraft(children))
	}
	splitIndex, bestAlignment := 0, 0
	for index := 1; index < len(children); index++ {
		alignment := treeformat.GetAlignment(children[index-1].Last, children[index].First)
		if alignment > bestAlignment || alignment == bestAlignment && index <= len(children)/2 {
			splitIndex, bestAlignment = index, alignment
		}
	}
	return u.appendNodes(u.appendNodes(nodes, children[:splitIndex]), children[splitIndex:])
}

// buildTops returns the new top subtrees that hold children.
func (u *treeUpdate) buildTops(children []draft) []draft {
	if children[0].Height+1 == treeformat.MaxEdgeHeight && len(children) <= u.shape.MaxEdgeChildren {
		return []draft{newNodeDraft(children)}
	}
	return u.appendNodes(nil, children)
}

// SetSmallShape makes later flushes build leaves of LeafPoints and nodes of MaxChildren, which
// are at least 2 and 3. A simulation then gets trees of several levels from a few points.
func (s *Store) SetSmallShape(leafPoints, maxChildren int) {
	s.Shape.LeafPoints = leafPoints
	s.Shape.MinChunkPoints = memtable.ChunkPoints
	s.Shape.MinLeafPoints = uint64(leafPoints)
	s.Shape.MaxChildren = [3]int{maxChildren, maxChildren, maxChildren}
	s.Shape.MaxEdgeChildren = 2 * maxChildren
	s.Shape.AlignedPoints = uint64(leafPoints * maxChildren)
	s.Shape.SectionWidth, s.Shape.MinSectionPoints = int64(time.Second), 0
	s.Shape.MaxSliceBytes, s.Shape.MinSliceBits = 1<<10, 0
}
