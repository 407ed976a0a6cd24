package storesync

import (
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/checkpoint"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
)

// The source was absent while the target received an audit entry. A restore from the source has since excluded the target.
func TestJoinCopiesTheAuditEntriesThatOnlyTheJoiningStoreHas(t *testing.T) {
	const entryOfTheAbsence = auditName + "-of-the-absence"
	runInBubble(t, func(t *testing.T) {
		f, _ := newFixture(t, createMemoryVolume, true)
		require.NoError(t, f.target.getVolume().Put(t.Context(), entryOfTheAbsence, []byte("entry")))
		base := f.changeState(func(state *cluster.State) { // The restore continues this disk.
			id := cluster.ReplicaID{Group: "a"}
			state.Replicas[id] = &cluster.Replica{ID: id, GroupSize: 1, DiskID: 1}
		})
		f.changeState(func(state *cluster.State) {
			state.Generation, state.Checkpointed = state.Generation+1, cluster.CheckpointProgress{}
		})
		restored := f.Stores.FindMember("source")
		require.NoError(t, checkpoint.RecordSuccession(t.Context(), restored, f.Snapshot(), base))
		require.NoError(t, errors.Join(restored.BeginMembership(t.Context(), f.Snapshot(), 0), restored.Chain.Save(t.Context(), f.Snapshot())))
		require.NoError(t, f.saveCheckpoint())
		f.startJoins()
		f.waitForTarget(cluster.Store.IsSelfSufficient)

		hasEntry := func(store *replaceableStore) bool {
			isPresent, err := objectstore.HasObject(t.Context(), store.getVolume(), entryOfTheAbsence)
			require.NoError(t, err)
			return isPresent
		}
		require.True(t, hasEntry(f.target), "the join has deleted the only copy")
		require.True(t, hasEntry(f.source), "both stores are synchronized, and one lacks the audit entry")
	})
}
