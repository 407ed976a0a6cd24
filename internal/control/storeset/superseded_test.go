package storeset

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/checkpoint"
)

func TestCheckpointReportsALaterGeneration(t *testing.T) {
	runWithStores(t, "in the other site", func(t *testing.T, f *fixture) {
		var cause error
		f.OnSuperseded = func(err error) { cause = err }
		saveCheckpoint := func() error {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			return f.SaveCheckpoint(ctx, f.state)
		}
		require.NoError(t, checkpoint.Fence(t.Context(), f.far, f.state.ClusterID, 1))
		require.Error(t, saveCheckpoint())
		require.NoError(t, cause, "a restore that has only begun can be abandoned")

		restored := cluster.NewState(f.state.ClusterID, 1)
		restored.Generation, restored.Revision = 1, 1
		require.NoError(t, checkpoint.NewChain(f.scheduler, f.far).Save(t.Context(), restored))
		require.Error(t, saveCheckpoint())
		require.ErrorIs(t, cause, checkpoint.ErrSuperseded)
	})
}
