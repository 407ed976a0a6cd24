package placement

import (
	"maps"
	"slices"

	"github.com/phasordb/phasordb/internal/cluster"
)

// maxReturnedShares permits the ranges that a node carries while half of the nodes are lost or on standby.
const maxReturnedShares = 2

// findRestartedOwners returns the candidates without a range by the earlier journal of their node, if that
// still owns at most maxRangeCount ranges. It returns nil for a single one, whose replay all survivors can share.
func (p *plan) findRestartedOwners(state *cluster.State, maxRangeCount int) map[cluster.JournalID]*candidate {
	emptyByNode := map[string]*candidate{}
	for _, c := range p.candidates { // The newest journal of a node is last.
		if len(c.ranges) == 0 {
			emptyByNode[state.Journals[c.id].Node] = c
		}
	}
	if len(emptyByNode) < 2 {
		return nil
	}
	rangeCounts := cluster.RangeCounts{}
	rangeCounts.ApplyChanges(nil, state)
	restarted := map[cluster.JournalID]*candidate{}
	for _, id := range slices.Sorted(maps.Keys(rangeCounts)) {
		journal := state.Journals[id]
		if c := emptyByNode[journal.Node]; c != nil && rangeCounts[id] <= maxRangeCount && journal.CreateRevision <= state.Journals[c.id].CreateRevision {
			restarted[id] = c
			delete(emptyByNode, journal.Node)
		}
	}
	if len(restarted) < 2 {
		return nil
	}
	return restarted
}

// returnRangesAfterRestart gives the orphans of nodes that have restarted together to their own new journals. The seals end at different times
// on each coordinator, whose plans would otherwise all choose the same nodes. remaining has the other orphans.
// If mayReserve is set, it removes the candidates whose ranges still await a seal, unless no other one would be left.
func (p *plan) returnRangesAfterRestart(state *cluster.State, orphans []*cluster.Range, share int, mayReserve bool,
) (moves []cluster.Move, remaining []*cluster.Range) {
	restarted := p.findRestartedOwners(state, maxReturnedShares*share)
	isReserved := map[*candidate]bool{}
	for id, c := range restarted {
		isReserved[c] = mayReserve && state.Journals[id].State != cluster.Sealed
	}
	for _, r := range orphans {
		if target := restarted[r.Owner]; target != nil {
			moves = append(moves, p.add(target, r))
		} else {
			remaining = append(remaining, r)
		}
	}
	if others := slices.DeleteFunc(slices.Clone(p.candidates), func(c *candidate) bool { return isReserved[c] }); len(others) > 0 {
		p.candidates = others
	}
	return moves, remaining
}
