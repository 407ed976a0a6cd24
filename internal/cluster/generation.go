package cluster

import (
	"cmp"
	"fmt"
	"slices"
)

// CompareVersions orders two states of one cluster by age.
func CompareVersions(a, b *State) int {
	return cmp.Or(cmp.Compare(a.Generation, b.Generation), cmp.Compare(a.Revision, b.Revision))
}

// IsUsed reports whether any range ever had an owner. Until then, a cluster holds no data.
func (s *State) IsUsed() bool {
	return slices.ContainsFunc(s.Ranges, func(r *Range) bool { return r.Epoch > 0 })
}

// CheckSucceeds returns an error if s cannot be a later state of earlier, so
// that data which earlier had released may be unreleased in s.
func (s *State) CheckSucceeds(earlier *State) error {
	if s.ClusterID != earlier.ClusterID || len(s.Ranges) != len(earlier.Ranges) {
		return fmt.Errorf("the config store holds cluster %016x, expected %016x", s.ClusterID, earlier.ClusterID)
	}
	if CompareVersions(s, earlier) < 0 {
		return fmt.Errorf("the config store went backward: it is at generation %d revision %d, expected at least generation %d revision %d",
			s.Generation, s.Revision, earlier.Generation, earlier.Revision)
	}
	if s.Generation > earlier.Generation {
		return nil // A restore can return a range to an older root.
	}
	if s.FormatVersion < earlier.FormatVersion {
		return fmt.Errorf("the config store went backward: it has format version %d, expected at least %d",
			s.FormatVersion, earlier.FormatVersion)
	}
	for index, r := range s.Ranges {
		if before := earlier.Ranges[index]; r.Epoch < before.Epoch || (!s.IsPartial && r.Flushed.Before(before.Flushed)) {
			return fmt.Errorf("the config store went backward: range %d has epoch %d and is flushed to %v, expected at least %d and %v",
				index, r.Epoch, r.Flushed, before.Epoch, before.Flushed)
		}
	}
	return nil
}
