package restore

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestInterruptedRestoreLeavesItsLossOnlyInItsGeneration(t *testing.T) {
	stored, disks := newTestCluster()
	stored.Revision, stored.Ranges[0].Root = 1, nil
	r := newRestorerWithCheckpoint(t, stored)
	require.NoError(t, r.readObjectStore(t.Context()))
	require.NoError(t, r.planResult(t.Context(), nil))
	require.NoError(t, r.saveUnreportedLoss(t.Context()))
	interrupted := r.result

	// The restore is killed before its checkpoint, and all replicas answer its repetition.
	r.config.AcceptsDataLoss = false
	require.NoError(t, r.readUnreportedLosses(t.Context()))
	require.NoError(t, r.planResult(t.Context(), makeAnswers(disks)))
	require.NotEmpty(t, interrupted.Risks)
	require.Equal(t, interrupted.Risks, r.getUnreportedLoss(interrupted.State).risks)

	// The object of release 0.4.0 names no generation.
	require.NoError(t, r.objects.Put(t.Context(), lossPrefix, []byte("damaged")))
	require.NoError(t, r.readUnreportedLosses(t.Context()))
	require.ErrorContains(t, r.planResult(t.Context(), makeAnswers(disks)), inheritedRiskSuffix)
}
