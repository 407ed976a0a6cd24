package databackup

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/checkpoint"
	"github.com/phasordb/phasordb/internal/control/snapshot"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/storage/objectstore"
	"github.com/phasordb/phasordb/series"
)

func TestBackupFailsIfANeededObjectIsLostInBothStores(t *testing.T) {
	for _, isOfSnapshot := range []bool{false, true} {
		r := newCopiedRun(t)
		r.next.Revision, r.previous = 5, r.next
		if isOfSnapshot {
			require.NoError(t, snapshot.WriteManifest(t.Context(), r.destination, 1, r.next.ListRoots()))
			r.next.Snapshots["kept"], r.next.Ranges[0].Root = &cluster.Snapshot{Snapshot: series.Snapshot{ID: 1, Name: "kept"}}, nil
		}
		requireChange := func(expected bool) {
			actual, err := r.hasChangedObjects(t.Context())
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		}
		requireChange(true)
		require.NoError(t, r.requireNeededObjects(t.Context()))
		require.NoError(t, r.recordObjectDigest(t.Context()))
		requireChange(false)

		for _, objects := range []objectstore.Store{r.Objects, r.destination} {
			require.NoError(t, objects.Delete(t.Context(), []string{earlierObject}))
		}
		requireChange(true)
		err := r.requireNeededObjects(t.Context())
		require.True(t, series.HasCode(err, series.CodeDataLoss), "error: %v", err)
		require.ErrorContains(t, err, earlierObject)
	}
}

type fixedConfigStore struct {
	snapshot.ConfigStore
	state *cluster.State
}

func (s fixedConfigStore) Snapshot() *cluster.State { return s.state }

func TestIntactObjectReplacesADamagedOneThatThePreviousBackupNeeds(t *testing.T) {
	r := newCopiedRun(t)
	r.ConfigStore = fixedConfigStore{state: r.next}
	previous := r.next.Clone()
	previous.ClusterID, previous.Revision = computeBackupID(r.next.ClusterID, ""), 5
	require.NoError(t, checkpoint.Save(t.Context(), r.destination, previous))
	expected, err := objectstore.ReadWhole(t.Context(), r.destination, earlierObject)
	require.NoError(t, err)
	require.NoError(t, r.destination.Put(t.Context(), earlierObject, make([]byte, len(expected))))
	require.NoError(t, r.verifyCopy(t.Context(), r.destination, r.next.ListRoots(), &pb.CopyRangesRequest{Bases: [][]byte{nil}}))
	actual, _ := objectstore.ReadWhole(t.Context(), r.destination, earlierObject)
	require.Equal(t, expected, actual)
}

func TestDamagedInventoryYieldsOnlyObjectNames(t *testing.T) {
	r := newCopiedRun(t)
	manifest := snapshot.FormatManifestName(3)
	require.NoError(t, r.writeInventory(t.Context(), r.destination, formatRunName(r.next), []string{"\x00\x00" + earlierObject, manifest, "../x", "0000000000000001/"}))
	r.next.Revision++
	inventories, actual, err := r.readEarlierInventories(t.Context())
	require.NoError(t, err)
	require.Len(t, inventories, 1)
	require.Equal(t, []string{earlierObject, manifest}, actual)
}
