package replica

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/configstore"
)

func TestFormatVersionIsSavedAtOnceAndALaterOneIsNotTakenForDamage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, replicas := startGroup(t)
		finalized := g.Snapshot().Clone()
		finalized.Revision++
		finalized.FormatVersion = cluster.NewestFormatVersion + 1
		replicas[0].applyState(finalized)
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
