package lineage

import (
	"bytes"
	"cmp"

	"github.com/phasordb/phasordb/internal/cluster"
)

// The records of two states can show a rollback also where the version vectors do not.

func checkRanges(later, earlier *cluster.State) error {
	for index, r := range later.Ranges {
		before := earlier.Ranges[index]
		if r.Epoch < before.Epoch || (!later.IsPartial && r.Flushed.Before(before.Flushed)) {
			return newRollbackError("range %d has epoch %d and is flushed to %v, expected at least %d and %v", r.Index, r.Epoch, r.Flushed, before.Epoch, before.Flushed)
		}
		err := later.CheckOwner(cluster.RangeEpoch{Range: r.Index, Epoch: before.Epoch}, before.Owner)
		for _, slice := range before.Pending {
			err = cmp.Or(later.CheckOwner(cluster.RangeEpoch{Range: r.Index, Epoch: slice.Epoch}, slice.Journal), err)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func checkJournals(later, earlier *cluster.State) error {
	for _, before := range earlier.ListJournals() {
		journal := cmp.Or(later.Journals[before.ID], before)
		if journal.State < before.State || (before.State == cluster.Sealed && journal.End != before.End) {
			return newRollbackError("journal %v is %v with the end %d, and was %v with the end %d", journal.ID, journal.State, journal.End, before.State, before.End)
		}
	}
	return nil
}

// checkUnchangedRecords requires that each record of later which has not changed since the revision of earlier is the same in both.
// That also reveals a snapshot that etcdutl has restored with --bump-revision. The records of a checkpoint have no revisions.
func checkUnchangedRecords(later, earlier *cluster.State) error {
	if !later.HasRecordRevisions {
		return nil
	}
	isReverted := func(revision int64, isEqual bool) bool { return revision <= earlier.Revision && !isEqual }
	hasOtherRevision := func(revision, before int64) bool {
		return earlier.HasRecordRevisions && isReverted(revision, revision == before)
	}
	newError := func(kind string, name any) error {
		return newRollbackError("it lacks a change of %s %v up to revision %d", kind, name, earlier.Revision)
	}
	if isReverted(later.Settings.Revision, hasSameSettings(later, earlier)) || hasOtherRevision(later.Settings.Revision, earlier.Settings.Revision) {
		return newError("the", "settings")
	}
	if hasOtherRevision(later.Stores.Revision, earlier.Stores.Revision) {
		return newError("the", "object stores")
	}
	hasSameTokens := len(later.Tokens.ByDigest) == len(earlier.Tokens.ByDigest) && len(later.Tokens.IsRevoked) == len(earlier.Tokens.IsRevoked)
	if isReverted(later.Tokens.Revision, hasSameTokens) || hasOtherRevision(later.Tokens.Revision, earlier.Tokens.Revision) {
		return newError("the", "tokens")
	}
	for _, snapshot := range later.ListSnapshots() {
		if before := earlier.Snapshots[snapshot.Name]; isReverted(snapshot.Revision, before != nil && before.ID == snapshot.ID && before.Creator == snapshot.Creator) {
			return newError("snapshot", snapshot.Name)
		}
	}
	for _, journal := range later.ListJournals() {
		before := earlier.Journals[journal.ID]
		if isReverted(journal.CreateRevision, before != nil) || (before != nil && hasOtherRevision(journal.Revision, before.Revision)) {
			return newError("journal", journal.ID)
		}
	}
	for _, replica := range later.ListReplicas() {
		if before := earlier.Replicas[replica.ID]; isReverted(replica.Revision, before != nil && before.DiskID == replica.DiskID) {
			return newError("replica", replica.ID)
		}
	}
	for index, r := range later.Ranges {
		before := earlier.Ranges[index]
		if hasOtherRevision(r.Revision, before.Revision) {
			return newError("range", index)
		}
		isRootReverted := r.FlushRevision < before.FlushRevision || (!earlier.IsPartial && isReverted(r.FlushRevision, bytes.Equal(r.Root, before.Root)))
		if isRootReverted && !later.IsPartial {
			return newError("the root of range", index)
		}
	}
	return nil
}

func hasSameSettings(a, b *cluster.State) bool {
	return a.Settings.Retention == b.Settings.Retention && a.Settings.RetentionRules == b.Settings.RetentionRules && a.GetUndoPeriod() == b.GetUndoPeriod()
}
