package salvage

import (
	"bytes"
	"iter"

	"github.com/phasordb/phasordb/internal/storage/multirun"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/series"
)

// Fewer than minCertainLeafBytes of another blob often decode as a leaf, but are rarely the encoding of its points.
const minCertainLeafBytes = 256

// decodeLeaves yields the leaves in data, which is an extent with the times from first to last. Their lengths and checksums
// were in the lost nodes, so a leaf is recognized by its format and its times. Bytes that are no leaf are skipped.
func decodeLeaves(data []byte, first, last int64) iter.Seq[multirun.Points] {
	return func(yield func(multirun.Points) bool) {
		for len(data) > 0 {
			leaf, length := decodeFirstLeaf(data, first, last, true)
			if length > 0 {
				if !yield(leaf) {
					return
				}
				first = leaf.Times[len(leaf.Times)-1] + 1
			}
			data = data[max(length, 1):]
		}
	}
}

// findLeafSequences yields the offset and the extent of each sequence of adjacent leaves with ascending times in data, which can have any blobs.
func findLeafSequences(data []byte) iter.Seq2[int, treeformat.Extent] {
	return func(yield func(int, treeformat.Extent) bool) {
		var sequence treeformat.Extent
		for offset := 0; offset <= len(data); {
			leaf := locateFirstLeaf(data[offset:])
			if sequence.SizeBytes > 0 && (leaf.SizeBytes == 0 || leaf.First <= sequence.Last) {
				if !yield(offset-sequence.SizeBytes, sequence) {
					return
				}
				sequence.SizeBytes = 0
			}
			if sequence.SizeBytes == 0 {
				sequence.First = leaf.First
			}
			sequence.Last, sequence.SizeBytes = leaf.Last, sequence.SizeBytes+leaf.SizeBytes
			offset += max(leaf.SizeBytes, 1)
		}
	}
}

// locateFirstLeaf returns the size 0 unless data starts with a leaf of points or of rollups.
func locateFirstLeaf(data []byte) treeformat.Extent {
	if rollups, length := decodeFirstRollups(data, series.MinTime, series.EndOfTime-1); length > 0 {
		return treeformat.Extent{First: rollups[0].First, Last: rollups[len(rollups)-1].Last, SizeBytes: length}
	}
	leaf, length := decodeFirstLeaf(data, series.MinTime, series.EndOfTime-1, false)
	if length == 0 || length < minCertainLeafBytes && !bytes.Equal(data[:length], leaf.AppendBlock(nil, leaf.SelectPreferred(new(series.Points)))) {
		return treeformat.Extent{}
	}
	return treeformat.Extent{First: leaf.Times[0], Last: leaf.Times[len(leaf.Times)-1], SizeBytes: length}
}

// decodeFirstLeaf returns the length 0 unless data starts with a leaf whose end is certain. With hasOneStream, the next leaf has later times.
func decodeFirstLeaf(data []byte, first, last int64, hasOneStream bool) (leaf multirun.Points, length int) {
	lengths := multirun.ListBlockLengths(data)
	if len(lengths) == 0 {
		return leaf, 0
	}
	leaf, isValid := decodeLeaf(data[:lengths[0]], first, last)
	if !isValid {
		return leaf, 0
	} else if len(lengths) == 1 {
		return leaf, lengths[0]
	}
	nextFirst := first
	if hasOneStream {
		nextFirst = leaf.Times[len(leaf.Times)-1] + 1
	}
	for _, length := range lengths {
		if rest := data[length:]; len(rest) == 0 || startsWithLeaf(rest, nextFirst, last) {
			if leaf, isValid = decodeLeaf(data[:length], first, last); isValid {
				return leaf, length
			}
		}
	}
	return leaf, 0
}

func startsWithLeaf(data []byte, first, last int64) (isValid bool) {
	if lengths := multirun.ListBlockLengths(data); len(lengths) > 0 {
		_, isValid = decodeLeaf(data[:lengths[0]], first, last)
	}
	return isValid
}

func decodeLeaf(block []byte, first, last int64) (_ multirun.Points, isValid bool) {
	leaf, err := multirun.DecodeBlock(block, multirun.Points{})
	if err != nil {
		return leaf, false
	}
	for _, time := range leaf.Times {
		if time < first || time > last {
			return leaf, false
		}
		first = time // Each version of a time repeats it.
	}
	return leaf, true
}
