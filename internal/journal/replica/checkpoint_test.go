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
