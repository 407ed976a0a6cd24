package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyAMigrationFromBeforeVersion3RecordsTheEpochSum(t *testing.T) {
	for version, expected := range map[FormatVersion]uint64{FormatVersion1: 7, FormatVersion2: 7, FormatVersion3: 0} {
		state := NewState(1, 2)
		state.FormatVersion, state.Upgrade.IsHeld, state.Ranges[0].Epoch, state.Ranges[1].Epoch = version, true, 3, 4
		state.FormatVersion, state.Upgrade = state.RaiseFormatVersion(OldestServedFormatVersion)
		require.Equal(t, Upgrade{IsHeld: true, MigratedEpochSum: expected}, state.Upgrade)
		state.Ranges[0].Epoch++
		_, finalized := state.RaiseFormatVersion(NewestFormatVersion)
		require.Equal(t, Upgrade{MigratedEpochSum: expected}, finalized)
	}
}
