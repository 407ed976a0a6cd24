package tree

import (
	"bytes"
	"log"
	"testing"

	"github.com/stretchr/testify/require"
)

// The test is not parallel, because it redirects the output of the default logger.
func TestHintsOfACollectedSnapshotLogNoDamage(t *testing.T) {
	r := newTestRange(t, defaultShape)
	r.write(testIDs[0], makeRamp(0, 10))
	r.deleteAndFlush(1, testIDs[0])
	snapshotRoot := r.state.Root
	r.write(testIDs[1], makeRamp(0, 10))
	r.flush(Maintenance{ForgetDeletionsBefore: 2})
	r.collectGarbage()
	r.restart()

	var output bytes.Buffer
	previousWriter := log.Writer()
	t.Cleanup(func() { log.SetOutput(previousWriter) })
	log.SetOutput(&output)
	require.NoError(t, r.store.HintDifferences(t.Context(), "reclaimer", [][]byte{snapshotRoot}, [][]byte{r.state.Root}))
	require.Empty(t, output.String())

	_, err := r.store.ListDeletions(t.Context(), RangeState{Root: snapshotRoot})
	require.Error(t, err)
	require.Contains(t, output.String(), "ERROR a part of an undo log is damaged", "other readers still log it")
}
