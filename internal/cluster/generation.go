package cluster

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/phasordb/phasordb/internal/cluster/lineage"
	"github.com/phasordb/phasordb/series"
)

// CompareVersions orders two states of one history by age. After a rollback of etcd, a higher
// version can have older contents, so only CheckSucceeds shows that a state replaces another.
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
	if s.GenerationID != earlier.GenerationID {
		return fmt.Errorf("the config store holds generation %d of another restore: its ID is %016x, expected %016x",
			s.Generation, s.GenerationID, earlier.GenerationID)
	}
	if relation := s.Promotions.Compare(earlier.Promotions); relation == lineage.Diverged {
		return lineage.ErrPromotedTwice
	}
	if s.FormatVersion < earlier.FormatVersion {
		return fmt.Errorf("the config store went backward: it has format version %d, expected at least %d",
			s.FormatVersion, earlier.FormatVersion)
	}
	for index, r := range s.Ranges {
		if err := s.checkRangeSucceeds(r, earlier.Ranges[index]); err != nil {
			return err
		}
	}
	for _, before := range earlier.ListJournals() {
		journal := cmp.Or(s.Journals[before.ID], before)
		if journal.State < before.State || (before.State == Sealed && journal.End != before.End) {
			return fmt.Errorf("the config store went backward: journal %v is %v with the end %d, and was %v with the end %d",
				journal.ID, journal.State, journal.End, before.State, before.End)
		}
	}
	if record := s.findRevertedRecord(earlier); record != "" {
		return fmt.Errorf("the config store went backward: it lacks a change of %s up to revision %d", record, earlier.Revision)
	}
	if revision := s.Writers.findMissingRevision(earlier.Writers); revision != 0 && !s.IsPartial {
		return fmt.Errorf("the config store went backward: it lacks the change that had the revision %d", revision)
	}
	return nil
}

// CheckKeepsAcknowledged completes CheckSucceeds where the version vector proves nothing. stored must be the newest checkpoint
// of the object store: that has each acknowledged change of a setting or a snapshot, so any difference can be a rollback.
func (s *State) CheckKeepsAcknowledged(stored *State) error {
	if s.Generation != stored.Generation || !s.Writers.mayHaveRemovedNewestWriter(stored.Writers) {
		return nil
	}
	newError := func(record string) error {
		return fmt.Errorf("the config store may have gone backward: it lacks %s of revision %d, which precedes its %d newest writers",
			record, stored.Revision, MaxWriterCount)
	}
	if !s.hasSameSettings(stored) {
		return newError("the settings")
	}
	for _, snapshot := range stored.ListSnapshots() {
		if snapshot.IsComplete() && !series.IsBackupSnapshotName(snapshot.Name) && s.FindSnapshot(snapshot.ID) == nil {
			return newError(fmt.Sprintf("the snapshot %q", snapshot.Name))
		}
	}
	return nil
}

func (s *State) checkRangeSucceeds(r, before *Range) error {
	if r.Epoch < before.Epoch || (!s.IsPartial && r.Flushed.Before(before.Flushed)) {
		return fmt.Errorf("the config store went backward: range %d has epoch %d and is flushed to %v, expected at least %d and %v",
			r.Index, r.Epoch, r.Flushed, before.Epoch, before.Flushed)
	}
	for _, slice := range before.Pending {
		if err := s.CheckOwner(RangeEpoch{r.Index, slice.Epoch}, slice.Journal); err != nil {
			return err
		}
	}
	return s.CheckOwner(RangeEpoch{r.Index, before.Epoch}, before.Owner)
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
