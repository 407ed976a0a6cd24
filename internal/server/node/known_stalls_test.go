package node

import (
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/expectedfailure"
)

// The probe that precedes the handoff succeeds, and the transfer has no known outcome.
func TestKnownIssueQuorumIsLostWithinTheCommitOfAHandoff(t *testing.T) {
	runWithNode(t, func(t *testing.T, f *fixture) {
		f.addTargetJournal()
		p := f.connectNamingProducer(1)
		f.configStore.refusesUpdates.Store(true)
		defer f.configStore.refusesUpdates.Store(false)
		require.Empty(t, p.writeStream(testStream, 1), "without a handoff, the outage stops no write")
		f.requireTimes(1)

		require.Error(t, <-f.startHandOff(1))
		require.Equal(t, f.journalID, f.getRange().Owner)
		var writeError error
		if code := p.writeStream(testStream, 2); code != "" {
			writeError = fmt.Errorf("the only owner refuses a write with code=%s", code)
		}
		expectedfailure.RequireFailure(t, writeError, "code="+string(series.CodeNotOwner))
		_, queryError := f.queryTimes()
		if series.HasCode(queryError, series.CodeNotOwner) {
			queryError = fmt.Errorf("the only owner refuses a query: %w", queryError)
		}
		expectedfailure.RequireFailure(t, queryError, "refuses a query")
	})
}

func TestKnownIssueOwnIDWaitsForTheNamesOfAPendingSlice(t *testing.T) {
	runWithNode(t, func(t *testing.T, f *fixture) {
		own := series.Stream{ID: ownID, Name: "own"}
		require.Empty(t, f.connectNamingProducer(1).writeStream(own, 1))
		require.NoError(t, <-f.startFlush())
		mayFilter := make(chan struct{})
		allowReplay := f.inheritSlice(func(filter *pb.SliceFilter) *pb.FilterResult {
			<-mayFilter
			return &pb.FilterResult{Interval: filter.Interval}
		})
		defer allowReplay()
		p := f.connectNamingProducer(2)
		require.Empty(t, p.writeStream(testStream, 2), "a derived ID needs no name")
		var err error
		if code := p.writeStream(own, 2); code != "" {
			err = fmt.Errorf("the write waits for the read of the names, with code=%s", code)
		}
		expectedfailure.RequireFailure(t, err, "code="+string(series.CodeNotOwner))
		close(mayFilter)
		synctest.Wait()
		require.Empty(t, p.writeStream(own, 3))
	})
}

func TestKnownIssueEachFlushStoresTheMarksOfIdleProducers(t *testing.T) {
	const idleProducerCount, maxMarkBytes = 1000, 1 << 10
	runWithNode(t, func(t *testing.T, f *fixture) {
		flushMarks := func() treeformat.Pointer {
			require.NoError(t, <-f.startFlush())
			root, err := treeformat.ParseRoot(f.getRange().Root)
			require.NoError(t, err)
			return root.Marks
		}
		for producerID := range uint64(idleProducerCount) {
			f.writeNumberedPoint(1+producerID, 1, nil, 1)
		}
		first := flushMarks()
		f.writeNumberedPoint(1+idleProducerCount, 1, nil, 2)
		var err error
		if second := flushMarks(); second != first && second.Length > maxMarkBytes {
			err = fmt.Errorf("the flush of one point stores %d bytes of marks, expected at most %d", second.Length, maxMarkBytes)
		}
		expectedfailure.RequireFailure(t, err, "bytes of marks")
	})
}
