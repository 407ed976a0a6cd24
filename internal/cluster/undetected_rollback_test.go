package cluster

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/series"
)

// makeRollbackOfSnapshot returns a checkpoint, and a state with a higher revision that lacks only its snapshot.
func makeRollbackOfSnapshot() (rolledBack, saved *State) {
	rolledBack = NewState(1, 1)
	saved = rolledBack.Clone()
	saved.Revision, saved.Snapshots["report"] = 10, &Snapshot{Snapshot: series.Snapshot{Name: "report"}}
	rolledBack.Revision, rolledBack.HasRecordRevisions = 10_000, true
	return rolledBack, saved
}

func TestRollbackThatPrecedesEveryRetainedWriter(t *testing.T) {
	rolledBack, saved := makeRollbackOfSnapshot()
	saved.Writers[1] = saved.Revision
	for index := range int64(MaxWriterCount) {
		rolledBack.Writers[WriterID(2+index)] = saved.Revision + 1 + index
	}
	require.ErrorContains(t, rolledBack.CheckKeepsAcknowledged(saved), `lacks the snapshot "report"`)

	backupName := series.FormatBackupSnapshotName(1)
	for name, change := range map[string]func(later, stored *State){
		"the snapshot exists":           func(later, stored *State) { later.Snapshots = stored.Snapshots },
		"the newest writer is retained": func(later, _ *State) { later.Writers[1] = later.Revision },
		"a restore has followed":        func(later, _ *State) { later.Generation++ },
		"the snapshot is incomplete":    func(_, stored *State) { stored.Snapshots["report"] = &Snapshot{Creator: 1} },
		"the snapshot is of a backup": func(_, stored *State) {
			stored.Snapshots = map[string]*Snapshot{backupName: {Snapshot: series.Snapshot{Name: backupName}}}
		},
	} {
		later, stored := rolledBack.Clone(), saved.Clone()
		change(later, stored)
		require.NoError(t, later.CheckKeepsAcknowledged(stored), name)
	}

	saved.Writers[2] = saved.Revision - 1
	require.Error(t, rolledBack.CheckKeepsAcknowledged(saved), "an earlier writer can continue after a rollback")
	rolledBack.Snapshots, rolledBack.Settings.Retention = saved.Snapshots, time.Hour
	require.ErrorContains(t, rolledBack.CheckKeepsAcknowledged(saved), "lacks the settings")
}
