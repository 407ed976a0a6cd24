package coordinator

import (
	"maps"
	"slices"

	"github.com/phasordb/phasordb/internal/cluster"
)

// stableRoundCount is the number of rounds for which the producers must be unchanged before ranges are regrouped.
const stableRoundCount = 2

// regrouper places ranges by their producers, once.
type regrouper struct {
	producers   []uint64
	stableCount int
	moves       map[cluster.JournalID][]cluster.Move
}

func (b *balancer) planRegrouping(state *cluster.State, statuses nodeStatuses) map[cluster.JournalID][]cluster.Move {
	g := &b.regrouper
	if g.moves != nil {
		maps.DeleteFunc(g.moves, func(source cluster.JournalID, moves []cluster.Move) bool {
			return state.Ranges[moves[0].Range].Owner != source
		})
		return g.moves
	}
	byProducer := map[uint64][]bool{}
	for _, status := range statuses {
		for position, producer := range status.Producers {
			if byProducer[producer] == nil {
				byProducer[producer] = make([]bool, len(state.Ranges))
			}
			byProducer[producer][status.ProducerRanges[position]] = true
		}
	}
	producers := slices.Sorted(maps.Keys(byProducer))
	if len(producers) < 2 || !slices.Equal(producers, g.producers) {
		g.producers, g.stableCount = producers, 0
	}
	if g.stableCount++; g.stableCount < stableRoundCount {
		return nil
	}
	var isWritten [][]bool
	for _, producer := range producers {
		isWritten = append(isWritten, byProducer[producer])
	}
	g.moves = b.getPlanner(state).Regroup(state, isWritten)
	return g.moves
}
