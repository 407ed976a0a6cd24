package treewalk

import (
	"cmp"
	"context"
	"slices"

	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/series"
)

// sampleSizes holds the numbers of examined streams at which MeasureUsage may stop.
var sampleSizes = []int{8, 64}

// Usage says how much of an object some roots reach, in bytes of blobs.
type Usage struct {
	Total, Examined, Reachable int64
	// Ancestors counts the nodes in other objects above the reachable blobs. A
	// relocation replaces them, so it makes that much new garbage.
	Ancestors       int64
	ExaminedStreams int
	// IsRetained reports that no tree reaches the object, but it holds deferred mutations, or the undo of a deletion may need it.
	IsRetained bool
	// Damage is set if the object's index, or a part of a tree that may point
	// into the object, is missing or corrupt. The other fields are then invalid.
	Damage error
}

// IsUnreachable reports whether it is proven that no blob is reachable.
func (u Usage) IsUnreachable() bool {
	return u.Damage == nil && u.Examined == u.Total && u.Reachable == 0 && !u.IsRetained
}

// streamKey has the zero ID for the catalog and the metadata list of a range.
type streamKey struct {
	rangeIndex uint32
	id         series.StreamID
}

// searchTarget is the part of an object that belongs to one stream.
type searchTarget struct {
	streamKey
	object  string
	extents treeformat.ExtentList
	usage   *Usage
	// sampleRank orders the targets of an object.
	sampleRank float64
}

// MeasureUsage searches the roots that getRoots returns for each range for the blobs
// of each object. It examines an object's streams in random order, and stops early if
// isConclusive accepts a partial result. The objects share their requests, and the
// cost depends on their indexes, not on the size of the trees.
func (s *Walker) MeasureUsage(ctx context.Context, indexes []*ObjectIndex,
	getRoots func(rangeIndex uint32) [][]byte, isConclusive func(Usage) bool,
) ([]Usage, error) {
	usages, unexamined := make([]Usage, len(indexes)), make([][]searchTarget, len(indexes))
	for position, index := range indexes {
		usages[position] = Usage{Total: treeformat.ExtentList(index.Extents).SumBytes(), Damage: index.Damage}
		unexamined[position] = s.listTargets(index, &usages[position])
	}
	for round := range len(sampleSizes) + 1 {
		search := newTreeSearch(ctx, s)
		for position := range usages {
			usage, targets := &usages[position], unexamined[position]
			if usage.Damage != nil || round > 0 && isConclusive(*usage) {
				continue
			}
			// If the first sample is unreachable, the object probably needs the whole proof.
			if round == 0 || round < len(sampleSizes) && usage.Reachable > 0 {
				targets = targets[:min(sampleSizes[round]-usage.ExaminedStreams, len(targets))]
			}
			for index := range targets {
				search.addTarget(&targets[index])
				usage.Examined += targets[index].extents.SumBytes()
			}
			usage.ExaminedStreams += len(targets)
			unexamined[position] = unexamined[position][len(targets):]
		}
		if err := search.visitRoots(getRoots); err != nil {
			return nil, err
		}
	}
	if err := s.searchUndoLogs(ctx, indexes, usages, getRoots); err != nil {
		return nil, err
	}
	return usages, nil
}

// listTargets returns the streams of an object in a random order that is weighted by their sizes.
func (s *Walker) listTargets(index *ObjectIndex, usage *Usage) (targets []searchTarget) {
	positions := map[streamKey]int{}
	for _, current := range index.Extents {
		key := streamKey{current.RangeIndex, current.Stream}
		position, found := positions[key]
		if !found {
			position = len(targets)
			positions[key] = position
			targets = append(targets, searchTarget{streamKey: key, object: index.Name, usage: usage})
		}
		targets[position].extents = append(targets[position].extents, current)
	}
	random := s.Scheduler.Random()
	for position := range targets {
		targets[position].sampleRank = random.ExpFloat64() / float64(targets[position].extents.SumBytes())
	}
	slices.SortFunc(targets, func(a, b searchTarget) int { return cmp.Compare(a.sampleRank, b.sampleRank) })
	return targets
}
