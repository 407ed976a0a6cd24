package replica

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/diskid"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/vfs"
	"github.com/phasordb/phasordb/internal/platform/vfs/memfs"
	"github.com/phasordb/phasordb/series"
)

func newTailRequest(diskID uint64) *pb.InspectDiskRequest {
	return &pb.InspectDiskRequest{DiskId: diskID, Tails: []*pb.ReplicationEntry{{Journal: journalID, Record: newFirstRecord()}}}
}

// registerReplica returns a replica that is registered in cluster 1 and does not run, and the ID of its disk.
func registerReplica(t *testing.T) (*testGroup, testReplica, uint64) {
	g := &testGroup{t: t, state: cluster.NewState(1, 1)}
	r := g.newReplica(0, "0")
	state, err := r.registerDisk(t.Context())
	require.NoError(t, err)
	return g, r, state.Replicas[r.config.ID].DiskID
}

func TestRestoreStoresTailsOnlyOnTheInspectedDisk(t *testing.T) {
	g, inspected, diskID := registerReplica(t)
	inventory, err := inspected.InspectDisk(t.Context(), newTailRequest(diskID))
	require.NoError(t, err)
	require.Len(t, inventory.Journals, 1)

	emptied := g.newReplica(0, "0")
	_, err = emptied.InspectDisk(t.Context(), newTailRequest(diskID))
	require.ErrorContains(t, err, "expected the inspected disk")
	inventory, err = emptied.InspectDisk(t.Context(), &pb.InspectDiskRequest{})
	require.NoError(t, err)
	require.Empty(t, inventory.Journals)
}

func TestDiskOfAnotherClusterWithADamagedCheckpointIsRefused(t *testing.T) {
	for name, hasJournal := range map[string]bool{"with a journal": true, "without a journal": false} {
		t.Run(name, func(t *testing.T) {
			g, r, diskID := registerReplica(t)
			if hasJournal {
				_, err := r.InspectDisk(t.Context(), newTailRequest(diskID))
				require.NoError(t, err)
			}
			require.NoError(t, vfs.Publish(r.directory, checkpointName, []byte("damaged")))
			g.state = cluster.NewState(2, 1)
			g.state.Ranges[0] = g.state.Ranges[0].Transfer(journalID, 0)

			_, err := r.registerDisk(t.Context())
			require.ErrorContains(t, err, "data directory belongs to replica a/0 of cluster 0000000000000001")
			const remedy = `delete the file "identity"`
			if hasJournal {
				require.NotContains(t, err.Error(), remedy)
				return
			}
			require.ErrorContains(t, err, remedy)
			require.True(t, series.HasCode(err, series.CodeDataLoss))
			require.NoError(t, diskid.Remove(r.directory))
			_, err = r.registerDisk(t.Context())
			require.NoError(t, err)
		})
	}
}

func TestInspectionCountsADiskAsLostForADamagedIdentityButNotForAReadError(t *testing.T) {
	_, r, diskID := registerReplica(t)
	r.disk.InjectErrors(func(operation memfs.Operation) error {
		if operation.Name == "identity" {
			return syscall.EIO
		}
		return nil
	})
	_, err := r.InspectDisk(t.Context(), &pb.InspectDiskRequest{})
	require.ErrorIs(t, err, syscall.EIO)

	r.disk.InjectErrors(nil)
	inventory, err := r.InspectDisk(t.Context(), &pb.InspectDiskRequest{})
	require.NoError(t, err)
	require.Equal(t, diskID, inventory.DiskId)

	require.NoError(t, r.disk.FlipBit("identity", 200))
	inventory, err = r.InspectDisk(t.Context(), &pb.InspectDiskRequest{})
	require.NoError(t, err)
	require.Zero(t, inventory.DiskId)
}
