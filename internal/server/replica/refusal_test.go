package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/configstore"
	"github.com/phasordb/phasordb/internal/platform/vfs"
)

func TestRefusalOfFormatVersion2LastsUntilARestore(t *testing.T) {
	saved := cluster.NewState(1, 1)
	saved.FormatVersion = cluster.FormatVersion2
	migrated := saved.Clone()
	migrated.Revision, migrated.FormatVersion = saved.Revision+1, cluster.OldestServedFormatVersion
	r := (&testGroup{t: t, state: migrated}).newReplica(0, "0")
	require.NoError(t, vfs.PublishDurably(r.directory, checkpointName, configstore.EncodeCheckpoint(saved)))
	_, err := r.checkHistory(migrated)
	require.NoError(t, err)

	require.NoError(t, vfs.PublishDurably(r.directory, refusalName, []byte("the settings were rolled back")))
	_, err = r.checkHistory(migrated)
	require.ErrorContains(t, err, "the settings were rolled back")
	migrated.Generation++
	require.NoError(t, r.checkStoredRefusal(migrated, saved))
}
