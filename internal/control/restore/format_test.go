package restore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/checkpoint"
	"github.com/phasordb/phasordb/internal/control/configstore"
	"github.com/phasordb/phasordb/internal/control/storeidentity"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/storage/objectstore/memory"
	"github.com/phasordb/phasordb/internal/storage/tree"
)

func makeVersionedState(version cluster.FormatVersion, revision int64) *cluster.State {
	state := cluster.NewState(7, 1)
	state.FormatVersion, state.Revision = version, revision
	return state
}

// newRestorerWithCheckpoint returns a restorer that accepts every risk.
func newRestorerWithCheckpoint(t *testing.T, stored *cluster.State) *restorer {
	objects := memory.New()
	require.NoError(t, checkpoint.Save(t.Context(), objects, stored))
	return &restorer{scheduler: task.System, objects: objects, config: Config{AcceptsDataLoss: true},
		newPresenceCheck: func() storeidentity.PresenceCheck { return tree.NewPresenceCheck(objects) }}
}

func TestRestoredStateHasTheHighestFormatVersionOfItsSources(t *testing.T) {
	for _, test := range []struct{ backup, stored, replaced, expected cluster.FormatVersion }{
		{1, 1, 1, 1}, {2, 1, 1, 2}, {1, 2, 1, 2}, {1, 1, 2, 2},
	} {
		r := newRestorerWithCheckpoint(t, makeVersionedState(test.stored, 20))
		r.replaced = makeVersionedState(test.replaced, 30)
		r.offerState(candidate{state: makeVersionedState(test.backup, 10), source: "the backup"})
		require.NoError(t, r.readObjectStore(t.Context()))
		require.NoError(t, r.planResult(t.Context(), nil))
		require.Equal(t, test.expected, r.result.State.FormatVersion, "%+v", test)
	}
}

func TestRestoreKeepsTheHoldAndTheEpochSumOfAMigration(t *testing.T) {
	stored := makeVersionedState(cluster.FormatVersion4, 20)
	stored.Upgrade = cluster.Upgrade{IsHeld: true, MigratedEpochSum: 9}
	r := newRestorerWithCheckpoint(t, stored)
	require.NoError(t, r.readObjectStore(t.Context()))
	require.NoError(t, r.planResult(t.Context(), nil))
	require.Equal(t, stored.Upgrade, r.result.State.Upgrade)
}

func TestCheckpointOfALaterFormatVersionIsNotTakenForDamaged(t *testing.T) {
	r := newRestorerWithCheckpoint(t, makeVersionedState(cluster.NewestFormatVersion+1, 20))
	require.ErrorIs(t, r.readObjectStore(t.Context()), configstore.ErrUnsupportedVersion)
}
