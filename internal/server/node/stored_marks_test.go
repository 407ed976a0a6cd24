package node

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/test/expectedfailure"
)

func TestKnownIssueEachFlushStoresTheMarksOfAllProducers(t *testing.T) {
	runWithNode(t, func(t *testing.T, f *fixture) {
		const producerCount = 200
		for producerID := range uint64(producerCount) {
			require.EqualValues(t, 1, f.writeNumberedPoint(1+producerID, 1, nil, 1).DurableCount)
		}
		require.NoError(t, <-f.startFlush())
		require.EqualValues(t, 1, f.writeNumberedPoint(1, 2, nil, 2).DurableCount)
		require.NoError(t, <-f.startFlush())
		root, err := treeformat.ParseRoot(f.getRange().Root)
		require.NoError(t, err)
		if root.Marks.Length > producerCount {
			err = fmt.Errorf("the flush of one point has stored %d bytes of marks", root.Marks.Length)
		}
		expectedfailure.RequireFailure(t, err, "bytes of marks")
	})
}
