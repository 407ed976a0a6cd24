package cluster

import "slices"

// MemberSet is a set of indexes into a journal group.
type MemberSet uint32

// Contains reports whether member is in s.
func (s MemberSet) Contains(member int) bool { return s&(1<<member) != 0 }

// GetExcludedMembers returns the members that a new journal of group omits.
func (s *State) GetExcludedMembers(group string) (excluded MemberSet) {
	for _, member := range s.ListMembers(group) {
		if member.IsExcluded {
			excluded |= 1 << member.ID.Member
		}
	}
	return excluded
}

// ListIncludedMembers returns the voters of a new journal of group.
func (s *State) ListIncludedMembers(group string) []*Replica {
	return slices.DeleteFunc(s.ListMembers(group), func(member *Replica) bool { return member.IsExcluded })
}

// ListVoters returns the members of which a majority commits a record of journal.
//
// Invariant: the voters of a journal never change, and its seal needs one of every majority of them.
// So no exclusion, however mistaken, can lose an acknowledged record. It only decides which members a seal waits for.
func (s *State) ListVoters(journal *Journal) []*Replica {
	return slices.DeleteFunc(s.ListMembers(journal.Group), func(member *Replica) bool { return journal.NonVoters.Contains(member.ID.Member) })
}

// ListIncludedVoters returns the voters of journal that no promotion has excluded since it was opened.
func (s *State) ListIncludedVoters(journal *Journal) []*Replica {
	return slices.DeleteFunc(s.ListVoters(journal), func(member *Replica) bool { return member.IsExcluded })
}

// HasOutdatedVoters reports whether a new journal of the same group would have other voters than journal.
func (s *State) HasOutdatedVoters(journal *Journal) bool {
	return journal.NonVoters != s.GetExcludedMembers(journal.Group)
}

// ListJournalsWithoutQuorum returns the open journals that cannot commit without an excluded member.
func (s *State) ListJournalsWithoutQuorum() (ids []JournalID) {
	for id, journal := range s.Journals {
		if journal.State == Open && s.HasOutdatedVoters(journal) && len(s.ListIncludedVoters(journal)) < Majority(len(s.ListVoters(journal))) {
			ids = append(ids, id)
		}
	}
	slices.Sort(ids)
	return ids
}

// SetExcluded excludes replicas from new journals, or includes them again. The state must permit FormatVersion5.
func SetExcluded(isExcluded bool, ids ...ReplicaID) Decision {
	return func(state *State) (steps []Step, _ error) {
		for _, id := range ids {
			if next := *state.Replicas[id]; next.IsExcluded != isExcluded {
				next.IsExcluded = isExcluded
				steps = append(steps, Step{Replica: &next})
			}
		}
		return steps, nil
	}
}
