package lineage

import (
	"errors"
	"slices"
)

// ErrPromotedTwice means that two lists of Promotions have diverged.
var ErrPromotedTwice = errors.New("two parts of the cluster were promoted separately, and are never merged: stop every server of one part")

// Promotions has the random ID of each promotion that a history has passed through, oldest first.
// Two halves of a cluster that were both promoted have lists of which neither begins with the other.
type Promotions []uint64

// Compare returns what the history of p is to that of other, as far as the promotions show.
func (p Promotions) Compare(other Promotions) Relation {
	commonCount := min(len(p), len(other))
	switch {
	case !slices.Equal(p[:commonCount], other[:commonCount]):
		return Diverged
	case len(p) < len(other):
		return Ancestor
	case len(p) > len(other):
		return Descendant
	default:
		return Same
	}
}

// FindNewest returns the list that begins with all of lists. It fails if two of them have diverged.
func FindNewest(lists []Promotions) (newest Promotions, isFound bool) {
	for _, next := range lists {
		switch next.Compare(newest) {
		case Diverged:
			return nil, false
		case Descendant:
			newest = next
		default:
		}
	}
	return newest, true
}
