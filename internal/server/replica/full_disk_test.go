package replica

import (
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/configstore"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/platform/vfs"
	"github.com/phasordb/phasordb/internal/platform/vfs/memfs"
	"github.com/phasordb/phasordb/series"
)

func failCheckpointWrite(operation memfs.Operation) error {
	if operation.Method == "WriteAt" && operation.Name == checkpointName+vfs.TemporarySuffix {
		return syscall.ENOSPC
	}
	return nil
}

func TestReplicaThatStartsWithoutSpaceForItsCheckpointSealsAndStoresNoRecord(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, replicas := startGroup(t)
		r := testReplica{disk: replicas[0].disk.Clone(), result: make(chan error, 1)}
		r.disk.InjectErrors(failCheckpointWrite)
		directory, err := r.disk.Open()
		require.NoError(t, err)
		r.Replica = New(Dependencies{Scheduler: task.System, Network: g, ConfigStore: g, Directory: directory}, replicas[0].config)
		g.replicas.Store(r.config.Address, r.Replica)
		go func() { r.result <- r.Run(t.Context()) }()
		time.Sleep(time.Second)
		g.commit(cluster.BeginSeal(journalID))
		require.Empty(t, r.result)

		_, err = r.Seal(t.Context(), &pb.SealRequest{Journal: journalID, Revision: g.Snapshot().Journals[journalID].CreateRevision})
		require.NoError(t, err)
		require.True(t, series.HasCode(g.storeRecord(r), series.CodeJournalFull))

		r.disk.InjectErrors(nil)
		require.NoError(t, g.storeRecord(r))
		data, err := readCheckpoint(directory)
		require.NoError(t, err)
		saved, err := configstore.DecodeCheckpoint(data)
		require.NoError(t, err)
		require.Equal(t, r.startToken, saved.Replicas[r.config.ID].StartToken)
	})
}
