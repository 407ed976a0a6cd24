package flush

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/gc"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/server/node/writebuffer"
	"github.com/phasordb/phasordb/internal/storage/memtable"
	"github.com/phasordb/phasordb/internal/storage/objectstore/memory"
	"github.com/phasordb/phasordb/internal/storage/stamp"
	"github.com/phasordb/phasordb/internal/storage/tree"
	"github.com/phasordb/phasordb/series"
)

// closedGate is the gate of an object store that is never confirmed.
type closedGate struct{ StoreGate }

func (closedGate) WaitUntilConfirmed(context.Context) error { return cluster.ErrFenced }

func TestUnconfirmedStoreReceivesNoObjectButEmptySlicesAreCommitted(t *testing.T) {
	state, objects := cluster.NewState(1, 1), memory.New()
	state.Ranges[0] = state.Ranges[0].Transfer(1, 0)
	commitCount := 0
	committer := NewCommitter(CommitterConfig{
		TakeStamp: func() stamp.Stamp { return stamp.Stamp{} },
		Scheduler: task.System, JournalID: 1, Trees: tree.NewStore(objects, 1<<20), StoreGate: closedGate{},
		Pins: gc.NewTracker(func() *cluster.State { return state }), Health: NewHealth(task.System),
		UpdateState: func(context.Context, cluster.Decision) (*cluster.State, error) {
			commitCount++
			return state, nil
		},
	})
	var buffer memtable.Buffer
	buffer.Append([]int64{1}, []float64{1})
	deltas := writebuffer.Deltas{series.IDFromName("a"): {buffer.Take()}}
	_, err := committer.CommitUpdates(t.Context(), []writebuffer.Update{{Base: state.Ranges[0], Deltas: deltas, Sequence: 1}})
	require.ErrorIs(t, err, cluster.ErrFenced)
	repair := Maintenance{Maintenance: tree.Maintenance{DropsDamage: new(tree.Verification)}}
	require.ErrorIs(t, committer.commitMaintenance(t.Context(), state.Ranges, repair), cluster.ErrFenced)
	require.Zero(t, commitCount)

	_, err = committer.CommitUpdates(t.Context(), []writebuffer.Update{{Base: state.Ranges[0], Sequence: 1}})
	require.NoError(t, err)
	require.Equal(t, 1, commitCount)
	require.Zero(t, committer.GetFlushCount(), "an empty flush is no proof that the store works")
	for info, err := range objects.List(t.Context(), "") {
		t.Errorf("the store lists object %q with error %v, expected no object", info.Name, err)
	}
}
