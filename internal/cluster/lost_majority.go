package cluster

// HasLostMajority reports whether a majority of the voters of the journal id is rebuilding.
// No replica may then know which of the journal's earlier records are released.
func (s *State) HasLostMajority(id JournalID) bool {
	if s.Journals[id] == nil {
		return false
	}
	members, rebuildingCount := s.ListVoters(s.Journals[id]), 0
	for _, member := range members {
		if member.Rebuilding {
			rebuildingCount++
		}
	}
	return rebuildingCount >= Majority(len(members))
}

// ComputeReleasedPrefixes returns, for each journal that owns ranges, the end of a segment up to which no range needs its records.
// A range that the journal receives after s has only later records.
func (s *State) ComputeReleasedPrefixes() map[JournalID]uint64 {
	prefixes := map[JournalID]uint64{}
	for _, r := range s.Ranges {
		var flushed uint64
		if r.Flushed.Epoch == r.Epoch {
			flushed = r.Flushed.Sequence
		}
		if prefix, isFound := prefixes[r.Owner]; !isFound || flushed < prefix {
			prefixes[r.Owner] = flushed
		}
	}
	for _, r := range s.Ranges {
		for _, slice := range r.Pending {
			if r.Flushed.Before(Position{slice.Epoch, prefixes[slice.Journal]}) {
				delete(prefixes, slice.Journal)
			}
		}
	}
	return prefixes
}
