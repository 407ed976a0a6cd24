package cluster

import (
	"fmt"
	"slices"
)

// IsGroupAvailable reports whether a group is complete and accepts new journals.
func (s *State) IsGroupAvailable(group string) bool {
	members := s.ListMembers(group)
	return members != nil && !slices.ContainsFunc(members, func(member *Replica) bool { return member.Draining })
}

// HasJournalInGroup reports whether group holds a journal, which may be sealed.
func (s *State) HasJournalInGroup(group string) bool {
	for _, journal := range s.Journals {
		if journal.Group == group {
			return true
		}
	}
	return false
}

// IsGroupDrained reports whether a group is draining and holds no journal, so
// that its replicas are no longer needed. The group may be incomplete.
func (s *State) IsGroupDrained(group string) bool {
	if s.HasJournalInGroup(group) {
		return false
	}
	for id, member := range s.Replicas {
		if id.Group == group && member.Draining {
			return true
		}
	}
	return false
}

// IsGroupDraining reports whether the drain of a complete group has begun, and the group still holds a journal.
func (s *State) IsGroupDraining(group string) bool {
	return s.ListMembers(group) != nil && !s.IsGroupAvailable(group) && !s.IsGroupDrained(group)
}

// SetGroupDraining starts or cancels the drain of a journal group.
func SetGroupDraining(group string, isDraining bool) Decision {
	return func(state *State) (steps []Step, _ error) {
		members := slices.DeleteFunc(state.ListReplicas(), func(member *Replica) bool { return member.ID.Group != group })
		if len(members) == 0 {
			return nil, fmt.Errorf("journal group %q does not exist", group)
		}
		for _, member := range members {
			if next := *member; next.Draining != isDraining {
				if next.Draining = isDraining; state.Permits(FormatVersion5) {
					next.DrainChangeCount++
				}
				steps = append(steps, Step{Replica: &next})
			}
		}
		return steps, nil
	}
}

// MayHaveChangedDrain reports whether a drain of group can have begun or been canceled since earlier.
// Before format version 5, that includes any other change of a member's record.
func (s *State) MayHaveChangedDrain(group string, earlier *State) bool {
	return slices.ContainsFunc(s.ListMembers(group), func(member *Replica) bool {
		before := earlier.Replicas[member.ID]
		return member.Revision > earlier.Revision && (!earlier.Permits(FormatVersion5) || before == nil || before.DrainChangeCount != member.DrainChangeCount)
	})
}

// ListAvailableGroups returns the groups that accept new journals, in ascending order.
func (s *State) ListAvailableGroups() (groups []string) {
	for id := range s.Replicas {
		if id.Member == 0 && s.IsGroupAvailable(id.Group) {
			groups = append(groups, id.Group)
		}
	}
	slices.Sort(groups)
	return groups
}

// HasRecordedMajority reports whether a majority of the voters of a journal is at addresses that a restore would find. It is true for an absent journal.
func (s *State) HasRecordedMajority(id JournalID) bool {
	journal := s.Journals[id]
	if journal == nil {
		return true
	}
	voters, newCount := s.ListVoters(journal), 0
	for _, voter := range voters {
		if voter.HasNewAddress {
			newCount++
		}
	}
	return newCount == 0 || len(voters)-newCount >= Majority(len(voters))
}

// ConfirmAddresses clears HasNewAddress of each replica that isRecorded accepts.
func ConfirmAddresses(isRecorded func(*Replica) bool) Decision {
	return func(state *State) (steps []Step, _ error) {
		for _, member := range state.ListReplicas() {
			if next := *member; next.HasNewAddress && isRecorded(member) {
				next.HasNewAddress = false
				steps = append(steps, Step{Replica: &next})
			}
		}
		return steps, nil
	}
}
