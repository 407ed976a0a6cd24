package configstore

import (
	"context"
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/cluster/lineage"
	"github.com/phasordb/phasordb/internal/control/configstore/etcd"
	"github.com/phasordb/phasordb/internal/pb"
)

// unknownField is the field 100 with the varint 7.
const unknownField = "\xa0\x06\x07"

func (s testStore) commitOperations(operations ...etcd.Operation) (revision int64) {
	s.t.Helper()
	response, err := s.pool.members[0].Commit(s.t.Context(), etcd.Transaction{Then: operations})
	require.NoError(s.t, err)
	return response.Revision
}

func (s testStore) readValues() map[string]string {
	s.t.Helper()
	listing, err := listState(s.t.Context(), s.pool)
	require.NoError(s.t, err)
	values := map[string]string{}
	for _, entry := range listing.Entries {
		values[string(entry.Key)] = string(entry.Value)
	}
	return values
}

func (s testStore) redial() testStore {
	return testStore{openStore(s.t, s.pool.members[0].Endpoint()), s.t}
}

func (s testStore) reload() testStore {
	s.t.Helper()
	other := s.redial()
	require.NoError(s.t, other.Load(s.t.Context()))
	return other
}

func (s testStore) overwriteFormatVersion(version cluster.FormatVersion) {
	state := s.Snapshot().Clone()
	state.FormatVersion = version
	s.commitOperations(makePut(clusterKey, encodeClusterConfig(state)))
}

func (s testStore) isReplaced() bool {
	select {
	case <-s.Replaced():
		return true
	default:
		return false
	}
}

func acceptAnyState(*cluster.State) error { return nil }

func TestNewClusterHasTheNewestFormatVersion(t *testing.T) {
	require.Equal(t, cluster.NewestFormatVersion, startTestStore(t, 1).Snapshot().FormatVersion)
}

func TestFinalizationContinuesTheHistory(t *testing.T) {
	created := startVersion1Store(t, 1)
	finalizer, server, lagging := created.reload(), created.reload(), created.redial()
	require.NoError(t, lagging.mirror.reload(t.Context())) // It does not watch.
	before := server.Snapshot()
	require.False(t, before.Permits(cluster.FormatVersion2))

	require.NoError(t, finalizer.RaiseFormatVersion(t.Context(), cluster.FormatVersion2))
	finalized := finalizer.Snapshot()
	require.NoError(t, server.RaiseFormatVersion(t.Context(), cluster.FormatVersion2))
	require.NoError(t, server.RaiseFormatVersion(t.Context(), cluster.FormatVersion1))
	require.Equal(t, finalized, server.Snapshot(), "a repeated finalization changed the state")

	require.NoError(t, lagging.mirror.reload(t.Context())) // As after a compaction.
	lagging.mirror.start(t.Context())
	for index, s := range []testStore{server, lagging} {
		s.update(cluster.SetRetention(time.Duration(index+1) * time.Hour))
		require.True(t, s.Snapshot().Permits(cluster.FormatVersion2))
		s.mirror.pollIdentity(t.Context(), 0)
		require.False(t, s.isReplaced())
	}

	reverted := server.Snapshot().Clone()
	reverted.FormatVersion = cluster.FormatVersion1
	require.ErrorContains(t, lineage.CheckDescent(reverted, finalized), "format version 1")
}

func TestLoadMigratesOnlyAClusterOfVersion1(t *testing.T) {
	server, migrationCount := startVersion1Store(t, 1).redial(), 0
	server.SetMigration(func(ctx context.Context, store *Store) error {
		migrationCount++
		return store.RaiseFormatVersion(ctx, cluster.OldestServedFormatVersion)
	})
	redialed, err := server.Redial()
	require.NoError(t, err)
	defer redialed.Close()
	for _, store := range []*Store{redialed, server.Store} {
		require.NoError(t, store.Load(t.Context()))
		require.Equal(t, cluster.OldestServedFormatVersion, store.Snapshot().FormatVersion)
		require.Equal(t, 1, migrationCount)
	}
}

func TestRestoreEndsAWaitingMigration(t *testing.T) {
	server := startVersion1Store(t, 1).redial()
	server.SetMigration(func(ctx context.Context, _ *Store) error {
		_, err := server.redial().BeginRestore(t.Context(), acceptAnyState)
		require.NoError(t, err)
		<-ctx.Done()
		return ctx.Err()
	})
	require.ErrorIs(t, server.Load(t.Context()), ErrReplaced)
}

func TestUnsupportedFormatVersionStopsServersAndRestores(t *testing.T) {
	s := startTestStore(t, 1)
	s.overwriteFormatVersion(cluster.NewestFormatVersion + 1)
	expected := s.readValues()
	<-s.Replaced()
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	_, err := s.Update(ctx, cluster.BeginSeal(1))
	require.ErrorIs(t, err, context.DeadlineExceeded)
	_, err = s.redial().BeginRestore(t.Context(), acceptAnyState)
	require.ErrorIs(t, err, ErrUnsupportedVersion)
	require.Equal(t, expected, s.readValues())
}

func TestUnknownFieldsAndKeysSurviveUpdatesCheckpointsAndRestores(t *testing.T) {
	const firstKey, laterKey = statePrefix + "archive", statePrefix + "summary/1" // The first sorts before clusterKey.
	s := startVersion1Store(t, 1)
	registration := cluster.Registration{ID: cluster.ReplicaID{Group: "a"}, GroupSize: 1, RandomDiskID: 1}
	s.update(registration.Decide, cluster.SetRetention(time.Hour))
	values := s.readValues()
	slice := &pb.Slice{Journal: 2, Epoch: 1, End: 9}
	slice.ProtoReflect().SetUnknown([]byte(unknownField))
	values[rangeKey(0)] = marshalMessage(&pb.RangeRecord{Epoch: 2, Owner: 1, FlushedEpoch: 1, Pending: []*pb.Slice{slice}})
	values[firstKey] = ""
	for key, value := range values {
		s.commitOperations(makePut(key, value+unknownField))
	}

	s = s.reload()
	before := s.readValues()
	require.NoError(t, s.RaiseFormatVersion(t.Context(), cluster.FormatVersion2))
	s.update(s.makeFlush(3), s.makeHandOff(2), cluster.BeginSeal(1, 2))
	s.update(cluster.SetRetention(2*time.Hour), cluster.SetGroupDraining("a", true))
	expected := s.readValues()
	// A restore merges the keys of a range.
	maps.DeleteFunc(expected, func(key, _ string) bool { return isRangeKey(key) })
	expected[rangeKey(0)] = encodeRange(s.reload().Snapshot().Ranges[0])
	require.Len(t, expected, len(values))
	for key, value := range expected {
		require.True(t, strings.HasSuffix(value, unknownField), "key %s lost its unknown field", key)
		require.Equal(t, key == firstKey, value == before[key], "whether key %s is unchanged", key)
	}
	require.Equal(t, 2, strings.Count(expected[rangeKey(0)], unknownField), "the unknown fields of the range and its slice")

	saved, err := DecodeCheckpoint(EncodeCheckpoint(s.Snapshot()))
	require.NoError(t, err)
	revision := s.commitOperations(makePut(laterKey, "x"), etcd.Operation{Kind: etcd.Delete, Key: firstKey})
	later, err := s.WaitUntil(t.Context(), func(state *cluster.State) bool { return state.Revision >= revision })
	require.NoError(t, err)
	require.Equal(t, map[string]string{laterKey: "x"}, later.UnknownKeys)

	restore, err := s.redial().BeginRestore(t.Context(), acceptAnyState)
	require.NoError(t, err)
	require.NoError(t, restore.Finish(t.Context(), saved))
	require.Equal(t, expected, s.readValues())
}

func TestHold(t *testing.T) {
	operator := startVersion1Store(t, 1).reload()
	lagging := operator.redial()
	require.NoError(t, operator.RaiseFormatVersion(t.Context(), cluster.OldestServedFormatVersion))
	require.NoError(t, lagging.mirror.reload(t.Context())) // It does not watch.
	require.NoError(t, operator.HoldFinalization(t.Context(), true))

	ctx, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
	defer cancel()
	require.Error(t, lagging.FinalizeUnlessHeld(ctx), "the transaction fails, and the mirror never shows why")
	coordinator := operator.reload()
	require.NoError(t, coordinator.FinalizeUnlessHeld(t.Context()))
	require.Equal(t, cluster.OldestServedFormatVersion, coordinator.Snapshot().FormatVersion)

	require.NoError(t, coordinator.RaiseFormatVersion(t.Context(), cluster.NewestFormatVersion))
	require.Equal(t, cluster.Upgrade{MigratedEpochSum: 1}, coordinator.Snapshot().Upgrade, "a finalization ends the hold")
}
