package restore

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/test/expectedfailure"
)

func TestRestoreForgetsALossThatAnInterruptedOneNeverCaused(t *testing.T) {
	stored, disks := newTestCluster()
	stored.Revision, stored.Ranges[0].Root = 1, nil
	r := newRestorerWithCheckpoint(t, stored)
	require.NoError(t, r.readObjectStore(t.Context()))
	require.NoError(t, r.planResult(t.Context(), nil))
	require.NoError(t, r.saveUnreportedLoss(t.Context()))

	// The restore is killed before its checkpoint, and all replicas answer its repetition.
	r.config.AcceptsDataLoss = false
	require.NoError(t, r.planResult(t.Context(), makeAnswers(disks)))
	require.NoError(t, r.readUnreportedLoss(t.Context()))
	expectedfailure.RequireFailure(t, r.planResult(t.Context(), makeAnswers(disks)), inheritedRiskSuffix)
}
