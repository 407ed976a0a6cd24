package salvage

import (
	"iter"

	"github.com/phasordb/phasordb/internal/storage/multirun"
)

// decodeLeaves yields the leaves in data, which is an extent with the times from first to last. Their lengths and checksums
// were in the lost nodes, so a leaf is recognized by its format and its times. Bytes that are no leaf are skipped.
func decodeLeaves(data []byte, first, last int64) iter.Seq[multirun.Points] {
	return func(yield func(multirun.Points) bool) {
		for len(data) > 0 {
			leaf, length := decodeFirstLeaf(data, first, last)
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

// decodeFirstLeaf returns the length 0 unless data starts with a leaf whose end is certain.
func decodeFirstLeaf(data []byte, first, last int64) (leaf multirun.Points, length int) {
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
	lastTime := leaf.Times[len(leaf.Times)-1]
	for _, length := range lengths {
		if rest := data[length:]; len(rest) == 0 || startsWithLeaf(rest, lastTime+1, last) {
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
