package cluster

import (
	"errors"
	"testing"

	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/expectedfailure"
)

func checkRollbackIsRefused(rolledBack, saved *State) error {
	if rolledBack.CheckSucceeds(saved) == nil {
		return errors.New("the rollback is accepted")
	}
	return nil
}

// makeRollbackOfSnapshot returns a checkpoint, and a state with a higher revision that lacks only its snapshot.
func makeRollbackOfSnapshot(version FormatVersion) (rolledBack, saved *State) {
	rolledBack = NewState(1, 1)
	rolledBack.FormatVersion = version
	saved = rolledBack.Clone()
	saved.Revision, saved.Snapshots["report"] = 10, &Snapshot{Snapshot: series.Snapshot{Name: "report"}}
	rolledBack.Revision, rolledBack.HasRecordRevisions = 10_000, true
	return rolledBack, saved
}

func TestRollbackThatLeavesNoEvidenceAtFormatVersion2(t *testing.T) {
	expectedfailure.RequireFailure(t, checkRollbackIsRefused(makeRollbackOfSnapshot(FormatVersion2)), "the rollback is accepted")
}

func TestRollbackThatPrecedesEveryRetainedWriter(t *testing.T) {
	rolledBack, saved := makeRollbackOfSnapshot(NewestFormatVersion)
	saved.Writers[1] = saved.Revision
	for index := range int64(MaxWriterCount) {
		rolledBack.Writers[WriterID(2+index)] = saved.Revision + 1 + index
	}
	expectedfailure.RequireFailure(t, checkRollbackIsRefused(rolledBack, saved), "the rollback is accepted")
}
