package lineage

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/series"
)

// makeRollbackOfSnapshot returns a checkpoint, and a state with a higher revision that lacks only its snapshot.
func makeRollbackOfSnapshot() (rolledBack, saved *cluster.State) {
	rolledBack = cluster.NewState(1, 1)
	saved = rolledBack.Clone()
	saved.Revision, saved.Snapshots["report"] = 10, &cluster.Snapshot{Snapshot: series.Snapshot{Name: "report"}}
	rolledBack.Revision, rolledBack.HasRecordRevisions = 10_000, true
	return rolledBack, saved
}

func TestRollbackThatPrecedesEveryRetainedWriter(t *testing.T) {
	rolledBack, saved := makeRollbackOfSnapshot()
	saved.Writers[1] = saved.Revision
	for index := range int64(cluster.MaxWriterCount) {
		rolledBack.Writers[cluster.WriterID(2+index)] = saved.Revision + 1 + index
	}
	require.ErrorContains(t, CheckKeepsAcknowledged(rolledBack, saved), `lacks the snapshot "report"`)

	backupName := series.FormatBackupSnapshotName(1)
	for name, change := range map[string]func(later, stored *cluster.State){
		"the snapshot exists":           func(later, stored *cluster.State) { later.Snapshots = stored.Snapshots },
		"the newest writer is retained": func(later, _ *cluster.State) { later.Writers[1] = later.Revision },
		"a restore has followed":        func(later, _ *cluster.State) { later.Generation++ },
		"the snapshot is incomplete":    func(_, stored *cluster.State) { stored.Snapshots["report"] = &cluster.Snapshot{Creator: 1} },
		"the snapshot is of a backup": func(_, stored *cluster.State) {
			stored.Snapshots = map[string]*cluster.Snapshot{backupName: {Snapshot: series.Snapshot{Name: backupName}}}
		},
	} {
		later, stored := rolledBack.Clone(), saved.Clone()
		change(later, stored)
		require.NoError(t, CheckKeepsAcknowledged(later, stored), name)
	}

	saved.Writers[2] = saved.Revision - 1
	require.Error(t, CheckKeepsAcknowledged(rolledBack, saved), "an earlier writer can continue after a rollback")
	rolledBack.Snapshots, rolledBack.Settings.Retention = saved.Snapshots, time.Hour
	require.ErrorContains(t, CheckKeepsAcknowledged(rolledBack, saved), "lacks the settings")
}
