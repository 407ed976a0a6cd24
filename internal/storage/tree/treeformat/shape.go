package treeformat

import (
	"math/bits"

	"github.com/phasordb/phasordb/internal/storage/summary"
)

// MaxEdgeHeight is the height up to which most flushes replace a top subtree.
const MaxEdgeHeight = 2

// Shape is the policy by which Flush builds trees. Readers do not depend on it.
// See journal/decisions/tree-shape.md.
type Shape struct {
	LeafPoints int // The points in a new leaf.
	// A chunk with fewer than MinChunkPoints is encoded again with its neighbors.
	// So is a stored leaf at the end of its node with fewer than MinLeafPoints.
	MinChunkPoints, MinLeafPoints uint64
	// MaxChildren limits nodes of height 1, of height 2, and taller ones. The low
	// nodes are narrow because every flush rewrites them; the tall ones are wide
	// because each level costs a query one round trip.
	MaxChildren [3]int
	// MaxEdgeChildren replaces that limit for the top subtree of height
	// MaxEdgeHeight. The nodes that it splits into are adjacent in one object, so
	// a query reads them in one request.
	MaxEdgeChildren int
	// A leaf is cut where it crosses a multiple of the largest power of two that
	// spans at most AlignedPoints points, so that nodes can split exactly there
	// and aligned windows of that width need no leaves.
	AlignedPoints uint64
	ObjectBytes   int // The size at which an object is uploaded.
	// The finished drafts of a level are written once they hold MaxDraftBytes. A
	// smaller update is written at its end, which keeps siblings adjacent.
	MaxDraftBytes int
	// Entries get Sections at the multiples of SectionWidth nanoseconds, if that time has at least MinSectionPoints.
	SectionWidth     int64
	MinSectionPoints uint64
	// A flush stores the leaves of adjacent streams by slices of time, so that none of those has more than
	// MaxSliceBytes in all of its streams. A slice has at least 2^MinSliceBits nanoseconds.
	MaxSliceBytes, MinSliceBits int
}

// GetAlignment returns n such that (earlier, later] holds a multiple of 2^(n-1) but none of 2^n.
func GetAlignment(earlier, later int64) int { return bits.Len64(uint64(earlier ^ later)) }

// FindAlignedTime returns the time in (earlier, later] with the most trailing zero bits.
func FindAlignedTime(earlier, later int64) int64 {
	return later &^ int64(uint64(1)<<(GetAlignment(earlier, later)-1)-1)
}

// NeedsCut reports whether a leaf must be cut at FindAlignedTime(First, Last).
func (s *Shape) NeedsCut(leaf *summary.Summary) bool {
	if leaf.Count < s.MinLeafPoints || leaf.Count < 3 {
		return false
	}
	period := (uint64(leaf.Last-leaf.First) - leaf.MaxGap) / (leaf.Count - 2)
	overflow, span := bits.Mul64(period, s.AlignedPoints)
	return overflow == 0 && GetAlignment(leaf.First, leaf.Last) >= bits.Len64(span)
}
