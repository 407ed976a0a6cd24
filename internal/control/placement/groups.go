package placement

import (
	"cmp"
	"slices"

	"github.com/phasordb/phasordb/internal/cluster"
)

// PlanDrains returns the handoffs that empty the draining nodes, by source node.
func (p Planner) PlanDrains(state *cluster.State) map[cluster.JournalID][]cluster.Move {
	owned := map[cluster.JournalID][]*cluster.Range{}
	for _, r := range state.Ranges {
		if state.IsOpen(r.Owner) && state.Journals[r.Owner].Draining {
			owned[r.Owner] = append(owned[r.Owner], r)
		}
	}
	handoffs := map[cluster.JournalID][]cluster.Move{}
	for source, ranges := range owned {
		if moves := p.Evacuate(state, source, ranges); len(moves) > 0 {
			handoffs[source] = moves
		}
	}
	return handoffs
}

// Rank is the index of a node among NodeCount nodes, in an order on which they agree.
type Rank struct{ Index, NodeCount int }

// ChooseGroup returns one of groups for a new journal, or the empty string if there is none. Nodes that
// start together do not see each other's journals, so their ranks select the groups in turn. A group
// that already has its share of the nodes is replaced by the one with the fewest open journals.
func ChooseGroup(state *cluster.State, groups []string, rank Rank) string {
	if len(groups) == 0 {
		return ""
	}
	counts := countByGroup(state.ListOpenJournals())
	offset := rank.Index % len(groups)
	if counts[groups[offset]]*len(groups) < rank.NodeCount {
		return groups[offset]
	}
	return findLeastUsedGroup(slices.Concat(groups[offset:], groups[:offset]), counts)
}

func countByGroup(journals []*cluster.Journal) map[string]int {
	counts := map[string]int{}
	for _, journal := range journals {
		counts[journal.Group]++
	}
	return counts
}

func findLeastUsedGroup(groups []string, counts map[string]int) string {
	return slices.MinFunc(groups, func(a, b string) int { return cmp.Compare(counts[a], counts[b]) })
}

// PlanGroupChange returns one node that should move to the journal group target,
// or nil. Nodes leave a draining group, and join a group that has fewer nodes
// than the mean by triggerDeviation. Only a group that isHealthy is a target.
func PlanGroupChange(state *cluster.State, isMovable func(cluster.JournalID) bool, isHealthy func(group string) bool) (_ *cluster.Journal, target string) {
	groups := slices.DeleteFunc(state.ListAvailableGroups(), func(group string) bool { return !isHealthy(group) })
	if len(groups) == 0 {
		return nil, ""
	}
	open := state.ListOpenJournals()
	counts := countByGroup(open)
	target = findLeastUsedGroup(groups, counts)
	isUnderused := float64(counts[target]) < (1-triggerDeviation)*float64(len(open))/float64(len(groups))
	var source *cluster.Journal
	for _, journal := range open {
		switch {
		case !isMovable(journal.ID):
		case !state.IsGroupAvailable(journal.Group):
			return journal, target
		case isUnderused && counts[journal.Group] >= counts[target]+2 && (source == nil || counts[journal.Group] > counts[source.Group]):
			source = journal
		}
	}
	return source, target
}
