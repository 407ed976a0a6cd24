package lineage

import (
	"fmt"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/series"
)

// CheckKeepsAcknowledged decides the relation Unknown for head, the newest checkpoint of the object store, if its last writer has been removed.
// head has each acknowledged change of a setting or a snapshot, so any difference can be a rollback.
func CheckKeepsAcknowledged(state, head *cluster.State) error {
	if state.Generation != head.Generation || !mayHaveRemovedNewestWriter(state.Writers, head.Writers) {
		return nil
	}
	newError := func(record string) error {
		return fmt.Errorf("the config store may have gone backward: it lacks %s of revision %d, which precedes its %d newest writers",
			record, head.Revision, cluster.MaxWriterCount)
	}
	if !hasSameSettings(state, head) {
		return newError("the settings")
	}
	for _, snapshot := range head.ListSnapshots() {
		if snapshot.IsComplete() && !series.IsBackupSnapshotName(snapshot.Name) && state.FindSnapshot(snapshot.ID) == nil {
			return newError(fmt.Sprintf("the snapshot %q", snapshot.Name))
		}
	}
	return nil
}

// PermitsDeletionsOf reports whether head has every flush by which a replica with the state other can have freed records.
// That is false if other frees without a chain, or by a later head, as when head is from an outdated copy.
func PermitsDeletionsOf(head, other *cluster.State) bool {
	hasSameChain := head.Permits(cluster.FormatVersion5) && other.Permits(cluster.FormatVersion5) && GetIdentity(head) == GetIdentity(other) &&
		Promotions(head.Promotions).Compare(other.Promotions) != Diverged
	return (hasSameChain && other.Checkpointed.Revision <= head.Revision) || CheckDescent(head, other) == nil
}
