package roles

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
)

func TestTakeoverIsMeasuredAfterAnAssignmentThatChangedNoJournal(t *testing.T) {
	created := cluster.NewState(1, 1)
	created.Journals[1], created.Journals[2] = &cluster.Journal{ID: 1}, &cluster.Journal{ID: 2}
	assigned := created.Clone()
	assigned.Ranges[0] = assigned.Ranges[0].Transfer(1, 0)
	reassigned := assigned.Clone()
	reassigned.Journals[1] = &cluster.Journal{ID: 1, State: cluster.Sealed, Revision: 1}
	reassigned.Ranges[0] = reassigned.Ranges[0].Transfer(2, 0)

	observeState := (&takeoverTimer{startTimes: map[cluster.JournalID]time.Time{}}).newStateObserver()
	require.False(t, observeState(created))
	require.False(t, observeState(assigned))
	require.True(t, observeState(reassigned))
	require.False(t, observeState(reassigned))
}
