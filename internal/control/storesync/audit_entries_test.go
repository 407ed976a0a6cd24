package storesync

import (
	"context"
	"errors"
	"iter"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/checkpoint"
	"github.com/phasordb/phasordb/internal/control/storeset"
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

// unmountedListing lacks its volume during the first listing of the audit log.
type unmountedListing struct {
	objectstore.Store
	hasListed atomic.Bool
}

func (s *unmountedListing) List(ctx context.Context, prefix string) iter.Seq2[objectstore.ObjectInfo, error] {
	if prefix == storeset.AuditPrefix && !s.hasListed.Swap(true) {
		return createMemoryVolume().List(ctx, prefix)
	}
	return s.Store.List(ctx, prefix)
}

// An interrupted copy with another tool has left the truncated object.
func TestJoinReplacesNoAuditEntryByATruncatedCopy(t *testing.T) {
	runInBubble(t, func(t *testing.T) {
		f, _ := newFixture(t, createMemoryVolume, false)
		require.NoError(t, f.target.Put(t.Context(), auditName, []byte("en")))
		f.source.setVolume(&unmountedListing{Store: f.source.getVolume()})
		f.startJoins()
		f.waitForTarget(cluster.Store.IsSelfSufficient)
		require.NoError(t, errors.Join(f.findDamage(f.source, f.Snapshot()), f.findDamage(f.target, f.Snapshot())))
	})
}
