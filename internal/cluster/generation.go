package cluster

import (
	"cmp"
	"fmt"
	"slices"
)

// CompareVersions orders two states of one history by age. After a rollback of etcd, a higher
// version can have older contents, so only package lineage shows that a state replaces another.
func CompareVersions(a, b *State) int {
	return cmp.Or(cmp.Compare(a.Generation, b.Generation), cmp.Compare(a.Revision, b.Revision))
}

// IsUsed reports whether any range ever had an owner. Until then, a cluster holds no data.
func (s *State) IsUsed() bool {
	return slices.ContainsFunc(s.Ranges, func(r *Range) bool { return r.Epoch > 0 })
}

// CheckOwner returns an error if s has given an epoch of its generation to another journal than expected.
// A config store that went backward issues its epochs again.
func (s *State) CheckOwner(key RangeEpoch, expected JournalID) error {
	if int(key.Range) >= len(s.Ranges) || GetGeneration(key.Epoch) != s.Generation {
		return nil
	}
	if actual := s.Ranges[key.Range].FindJournal(key.Epoch); actual != 0 && actual != expected {
		return fmt.Errorf("the config store went backward: epoch %d of range %d belongs to journal %v, expected %v",
			key.Epoch, key.Range, actual, expected)
	}
	return nil
}
