package placement

import (
	"cmp"
	"maps"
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

// PlanGroupChange returns one node that should move to the journal group target, or nil. Nodes leave a draining group.
// They also even out the groups, first within each site, because one site can carry the whole load. Only a group that isHealthy is a target.
func PlanGroupChange(state *cluster.State, isMovable func(cluster.JournalID) bool, isHealthy func(group string) bool) (_ *cluster.Journal, target string) {
	groups := slices.DeleteFunc(state.ListAvailableGroups(), func(group string) bool { return !isHealthy(group) })
	if len(groups) == 0 {
		return nil, ""
	}
	open, bySite := state.ListOpenJournals(), map[cluster.Location][]*cluster.Journal{}
	for _, journal := range open {
		bySite[journal.Location.GetSite()] = append(bySite[journal.Location.GetSite()], journal)
	}
	counts, siteCounts := countByGroup(open), map[cluster.Location]map[string]int{}
	for site, journals := range bySite {
		siteCounts[site] = countByGroup(journals)
	}
	slices.SortStableFunc(groups, func(a, b string) int { return cmp.Compare(counts[a], counts[b]) })
	for _, journal := range open {
		if isMovable(journal.ID) && !state.IsGroupAvailable(journal.Group) {
			return journal, findLeastUsedGroup(groups, siteCounts[journal.Location.GetSite()])
		}
	}
	// No move makes a site less even, so the moves end.
	isUseful := func(journal *cluster.Journal, target string) bool {
		counts := siteCounts[journal.Location.GetSite()]
		return isMovable(journal.ID) && counts[journal.Group] > counts[target]
	}
	for _, site := range slices.Sorted(maps.Keys(bySite)) {
		if source, target := planEvenGroups(bySite[site], groups, isUseful); source != nil {
			return source, target
		}
	}
	return planEvenGroups(open, groups, isUseful)
}

// planEvenGroups returns a move to the least used of groups, if that or the source's group is triggerDeviation from the mean of journals.
func planEvenGroups(journals []*cluster.Journal, groups []string, isUseful func(*cluster.Journal, string) bool) (source *cluster.Journal, target string) {
	counts, mean := countByGroup(journals), float64(len(journals))/float64(len(groups))
	target = findLeastUsedGroup(groups, counts)
	for _, journal := range journals {
		count := counts[journal.Group]
		isUneven := float64(counts[target]) < (1-triggerDeviation)*mean || float64(count) >= (1+triggerDeviation)*mean
		if isUneven && count >= counts[target]+2 && isUseful(journal, target) && (source == nil || count > counts[source.Group]) {
			source = journal
		}
	}
	return source, target
}
