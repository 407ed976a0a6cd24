package httpapi

import (
	"context"
	"errors"
	"testing"

	"github.com/google/uuid"
	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/series"
)

func newWritersWithStreams(stored map[series.StreamID]*series.Stream, lookupError *error) *sharedWriters {
	return newSharedWriters(func() *client.Writer { return new(client.Writer) }, func(_ context.Context, ids []series.StreamID) (streams []*series.Stream, _ error) {
		for _, id := range ids {
			streams = append(streams, stored[id])
		}
		return streams, *lookupError
	})
}

func TestSmallWritesShareNoWriterWithLargeOnesOrOtherKindsOfID(t *testing.T) {
	writers, isSelected := newWritersWithStreams(nil, new(error)), map[*client.Writer]bool{nil: true}
	for _, stream := range []series.Stream{series.Named("a"), {ID: uuid.New(), Name: "a"}, {ID: series.IDFromName("b"), Name: "a"}} {
		for _, memoryBytes := range []int64{writeMemory.SmallBytes, writeMemory.SmallBytes + 1} {
			writer, _ := writers.selectWriter(t.Context(), memoryBytes, []client.Run{{Stream: stream}})
			require.False(t, isSelected[writer], "id=%s memoryBytes=%d", stream.ID, memoryBytes)
			isSelected[writer] = true
		}
	}
}

func TestOnlyWritesThatCanWaitForAnOutageHaveTheUncertainWriter(t *testing.T) {
	existing, created := series.Stream{ID: series.IDFromName("a"), Name: "existing"}, series.Stream{ID: series.IDFromName("b"), Name: "created"}
	var lookupError error
	writers := newWritersWithStreams(map[series.StreamID]*series.Stream{existing.ID: &existing}, &lookupError)
	requireClass := func(expected idClass, stream series.Stream, outcome error) {
		t.Helper()
		writer, recordOutcome := writers.selectWriter(t.Context(), 0, []client.Run{{Stream: stream}})
		require.Same(t, writers.byClass[writerClass{ids: expected}], writer)
		recordOutcome(outcome)
	}
	failure := errors.New("the object store is down")
	requireClass(ownIDs, existing, nil)
	requireClass(uncertainIDs, created, failure)
	requireClass(uncertainIDs, created, nil)
	requireClass(ownIDs, created, nil)

	lookupError = failure
	requireClass(uncertainIDs, series.Stream{ID: uuid.New(), Name: "random"}, failure)
	requireClass(ownIDs, existing, failure)
	requireClass(uncertainIDs, existing, failure)
}
