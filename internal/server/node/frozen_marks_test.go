package node

import (
	"reflect"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

// A flush that commits no root does not merge its marks.
func TestFlushMergesThePreviousMarksBeforeItsCommitCallback(t *testing.T) {
	runWithNode(t, func(t *testing.T, f *fixture) {
		inc, err := f.node.getIncarnation()
		require.NoError(t, err)
		// No method exposes a pending merge, because every reader performs it first.
		frozenRanges := reflect.ValueOf(inc.sequencer).Elem().FieldByName("marks").Elem().FieldByName("frozenRanges")
		for producerID := range uint64(17) {
			f.writeNumberedPoint(producerID, 1, nil, 1)
		}
		inc.writer.CloseSegment(inc.ingest.FreezeMarks) // This is all that such a flush does to the marks.
		synctest.Wait()
		require.Equal(t, 1, frozenRanges.Len())
		frozenMarks := frozenRanges.Index(0).Elem().FieldByName("marks").FieldByName("frozen")
		require.False(t, frozenMarks.IsNil())

		f.journal.setBehavior(journalBehavior{isSilent: true})
		f.writeNumberedPoint(0, 2, nil, 2) // The callback of the next flush waits for this record.
		result := f.startFlush()
		require.Empty(t, result)
		isMerged := frozenMarks.IsNil()
		f.journal.setBehavior(journalBehavior{})
		require.NoError(t, <-result)
		require.True(t, isMerged, "the marks were sorted while commits waited")
	})
}
