package restore

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/snapshot"
	"github.com/phasordb/phasordb/series"
)

func TestRestoreAtANewLocationRequiresTheSnapshots(t *testing.T) {
	stored := makeVersionedState(cluster.FormatVersion5, 20)
	stored.Replicas[cluster.ReplicaID{Group: "group"}] = &cluster.Replica{ID: cluster.ReplicaID{Group: "group"}}
	stored.Snapshots["kept"] = &cluster.Snapshot{Snapshot: series.Snapshot{ID: 1, Name: "kept"}}
	r := newRestorerWithCheckpoint(t, stored)
	r.config.StoreLocationDigest = "new"
	_, risks, err := r.verifyRoots(t.Context(), stored, stored)
	require.NoError(t, err)
	require.Contains(t, strings.Join(risks, " "), "lacks objects of a snapshot")

	require.NoError(t, snapshot.WriteManifest(t.Context(), r.objects, 1, stored.ListRoots()))
	_, risks, err = r.verifyRoots(t.Context(), stored, stored)
	require.NoError(t, err)
	require.Empty(t, risks)
}

func TestRestoreRequiresASnapshotThatFollowsTheCheckpointOfTheStore(t *testing.T) {
	stored, base := makeVersionedState(cluster.FormatVersion5, 20), makeVersionedState(cluster.FormatVersion5, 30)
	base.Snapshots["later"] = &cluster.Snapshot{Snapshot: series.Snapshot{ID: 1, Name: "later"}}
	r := newRestorerWithCheckpoint(t, stored)
	_, risks, err := r.verifyRoots(t.Context(), base, stored)
	require.NoError(t, err)
	require.Contains(t, strings.Join(risks, " "), `lacks objects of snapshot "later"`)

	require.NoError(t, snapshot.WriteManifest(t.Context(), r.objects, 1, base.ListRoots()))
	_, risks, err = r.verifyRoots(t.Context(), base, stored)
	require.NoError(t, err)
	require.Empty(t, risks)
}
