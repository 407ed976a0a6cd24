package placement

import "github.com/phasordb/phasordb/internal/cluster"

// PlanVoterChange returns one node that should open a new journal in its own group, or nil.
// That is due when members have been excluded or included again since it opened the present one.
func PlanVoterChange(state *cluster.State) (_ *cluster.Journal, target string) {
	for _, journal := range state.ListOpenJournals() {
		if state.HasOutdatedVoters(journal) && state.IsGroupAvailable(journal.Group) {
			return journal, journal.Group
		}
	}
	return nil, ""
}
