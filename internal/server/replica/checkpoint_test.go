package replica

import (
	"context"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/configstore"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/platform/vfs/memfs"
)

func TestFormatVersionIsSavedAtOnceAndALaterOneIsNotTakenForDamage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, replicas := startGroup(t)
		finalized := g.Snapshot().Clone()
		finalized.Revision++
		finalized.FormatVersion = cluster.NewestFormatVersion + 1
		require.NoError(t, replicas[0].applyState(finalized))
		_, err := replicas[0].checkHistory(g.Snapshot())
		require.ErrorIs(t, err, configstore.ErrUnsupportedVersion)
	})
}

func TestDiskOfAClusterThatWasJustUsedRefusesAnotherCluster(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, replicas := startGroup(t)
		writer := replicas[0].checkpoints
		unused := cluster.NewState(g.Snapshot().ClusterID, 1)
		unused.Revision, unused.Replicas = g.Snapshot().Revision+1, g.Snapshot().Replicas
		require.NoError(t, writer.save(unused))
		used := unused.Clone()
		used.Revision++
		used.Ranges[0] = used.Ranges[0].Transfer(1, 0)
		require.NoError(t, writer.saveIfUrgent(used))
		_, err := replicas[0].checkHistory(cluster.NewState(used.ClusterID+1, 1))
		require.ErrorContains(t, err, "phasordb restore")
	})
}

func TestDiskJoinsAnotherClusterAfterAnyFailureOfItsStartInAnUnusedOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		openStore := func(disk *memfs.Disk, clusterID uint64) error {
			directory, err := disk.Open()
			require.NoError(t, err)
			defer directory.Close()
			g := &testGroup{t: t, state: cluster.NewState(clusterID, 1)}
			dependencies := Dependencies{Scheduler: task.System, Network: g, ConfigStore: g, Directory: directory}
			return New(dependencies, Config{ID: cluster.ReplicaID{Group: "a"}, GroupSize: 3}).openStore(t.Context())
		}
		for operationNumber, hasFailed := 1, true; hasFailed; operationNumber++ {
			disk := memfs.New()
			disk.FailOperation(operationNumber, io.ErrShortWrite)
			hasFailed = openStore(disk, 1) != nil
			disk.InjectErrors(nil)
			require.NoError(t, openStore(disk, 2), "operationNumber=%d", operationNumber)
		}
	})
}

func TestEndOfARebuildIsSavedAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, replicas := startGroup(t)
		replacement := g.startReplica(0, "new")
		id, writer := replacement.config.ID, replicas[1].checkpoints
		require.True(t, writer.saved.Load().Replicas[id].Rebuilding)
		time.Sleep(2 * time.Second) // The next periodic checkpoint is then 4 s later.
		g.commit(cluster.FinishRebuild(id, g.Snapshot().Replicas[id].DiskID))
		require.False(t, writer.saved.Load().Replicas[id].Rebuilding)
	})
}

func TestSavedStartOfAnotherReplicaIsSavedAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, replicas := startGroup(t)
		id, copied := replicas[0].config.ID, replicas[0].checkpoints.saved.Load()
		started := g.Snapshot().Replicas[id].OutdateCopies()
		g.commit(func(*cluster.State) ([]cluster.Step, error) { return []cluster.Step{{Replica: started}}, nil })
		g.commit(cluster.RecordSavedStart(id, started.StartToken))
		require.True(t, replicas[1].checkpoints.saved.Load().Replicas[id].HasSavedStartAfter(copied))
	})
}

func TestStoppedReplicaRefusesAStateThatPrecedesItsLastOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, replicas := startGroup(t)
		earlier := g.Snapshot()
		g.commit(cluster.BeginDrain(journalID))
		replicas[2].stop(context.Canceled) // Its first periodic checkpoint would be 2 s later.
		require.ErrorIs(t, <-replicas[2].result, context.Canceled)
		_, err := replicas[2].checkHistory(earlier)
		require.ErrorContains(t, err, "went backward")
	})
}
