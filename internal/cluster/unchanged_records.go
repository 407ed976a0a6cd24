package cluster

import (
	"bytes"
	"fmt"
)

// findRevertedRecord names a record of s that has not changed since the revision of earlier, and yet differs
// from it, or returns the empty string. It reveals a rollback of etcd without the VersionVector of format version 3.
func (s *State) findRevertedRecord(earlier *State) string {
	if !s.HasRecordRevisions {
		return ""
	}
	isUnchanged := func(revision int64) bool { return revision <= earlier.Revision }
	if isUnchanged(s.Settings.Revision) && !s.hasSameSettings(earlier) {
		return "the settings"
	}
	for _, snapshot := range s.ListSnapshots() {
		before := earlier.Snapshots[snapshot.Name]
		if isUnchanged(snapshot.Revision) && (before == nil || before.ID != snapshot.ID || before.Creator != snapshot.Creator) {
			return fmt.Sprintf("snapshot %q", snapshot.Name)
		}
	}
	for _, journal := range s.ListJournals() {
		if isUnchanged(journal.CreateRevision) && earlier.Journals[journal.ID] == nil {
			return fmt.Sprintf("journal %v", journal.ID)
		}
	}
	for _, replica := range s.ListReplicas() {
		before := earlier.Replicas[replica.ID]
		if isUnchanged(replica.Revision) && (before == nil || before.DiskID != replica.DiskID) {
			return fmt.Sprintf("replica %v", replica.ID)
		}
	}
	if s.IsPartial || earlier.IsPartial {
		return ""
	}
	for index, r := range s.Ranges {
		if isUnchanged(r.FlushRevision) && !bytes.Equal(r.Root, earlier.Ranges[index].Root) {
			return fmt.Sprintf("the root of range %d", index)
		}
	}
	return ""
}

func (s *State) hasSameSettings(other *State) bool {
	return s.Settings.Retention == other.Settings.Retention && s.GetUndoPeriod() == other.GetUndoPeriod()
}
