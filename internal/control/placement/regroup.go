package placement

import (
	"cmp"
	"slices"

	"github.com/phasordb/phasordb/internal/cluster"
)

// Regroup returns the handoffs after which each producer writes to few nodes. isWritten is
// indexed by producer and then by range.
func (p Planner) Regroup(state *cluster.State, isWritten [][]bool) map[cluster.JournalID][]cluster.Move {
	plan := p.newPlan(state)
	moves := map[cluster.JournalID][]cluster.Move{}
	plan.bisect(slices.Clone(state.Ranges), plan.candidates, isWritten, moves)
	return moves
}

// bisect gives as many nodes as possible only ranges that one producer does not write, and recurses.
func (p *plan) bisect(ranges []*cluster.Range, nodes []*candidate, isWritten [][]bool, moves map[cluster.JournalID][]cluster.Move) {
	if len(nodes) == 1 {
		for _, r := range ranges {
			if r.Owner != nodes[0].id {
				moves[r.Owner] = append(moves[r.Owner], p.add(nodes[0], r))
			}
		}
		return
	}
	var best []bool
	nodeCount := 0
	for _, written := range isWritten {
		unwrittenCount := 0
		for _, r := range ranges {
			if !written[r.Index] {
				unwrittenCount++
			}
		}
		if count := (unwrittenCount*len(nodes) + len(ranges)/8) / len(ranges); count > nodeCount && count < len(nodes) {
			best, nodeCount = written, count
		}
	}
	split := len(ranges) * (len(nodes) / 2) / len(nodes)
	if best == nil {
		nodeCount = len(nodes) / 2
	} else {
		getSide := func(r *cluster.Range) int {
			if best[r.Index] {
				return 1
			}
			return 0
		}
		slices.SortStableFunc(ranges, func(a, b *cluster.Range) int { return cmp.Compare(getSide(a), getSide(b)) })
		split = slices.IndexFunc(ranges, func(r *cluster.Range) bool { return best[r.Index] })
	}
	p.bisect(ranges[:split], nodes[:nodeCount], isWritten, moves)
	p.bisect(ranges[split:], nodes[nodeCount:], isWritten, moves)
}
