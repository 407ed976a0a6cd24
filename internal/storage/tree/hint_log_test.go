package tree

import (
	"bytes"
	"fmt"
	"log"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/test/expectedfailure"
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
	var checkError error
	if output.Len() > 0 {
		checkError = fmt.Errorf("HintDifferences logged %q", output.String())
	}
	expectedfailure.RequireFailure(t, checkError, "ERROR a part of an undo log is damaged")
}
