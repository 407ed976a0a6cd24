package ingest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/marks"
)

// freezeProducers begins a flush after the mutation with the number last of producerCount producers from firstProducer.
func freezeProducers(tracker *markTracker, owned *ownedRange, firstProducer, producerCount, last uint64) (causesEviction bool) {
	owned.marks.unflushed, tracker.unflushedRanges = map[uint64]uint64{}, []*ownedRange{owned}
	for offset := range producerCount {
		owned.marks.unflushed[firstProducer+offset] = last
	}
	return tracker.freezeMarks(last, time.Now(), 1)
}

func TestFreezeLeavesTheMergeOfManyMarksToTheirReader(t *testing.T) {
	t.Parallel()
	const producerCount = 140
	tracker, owned := new(markTracker), new(ownedRange)
	require.True(t, freezeProducers(tracker, owned, 0, producerCount, 1))
	require.Empty(t, owned.marks.table.Marks, "marks were sorted while commits waited")

	require.True(t, freezeProducers(tracker, owned, producerCount, 1, 2))
	for producer := range uint64(producerCount) {
		require.Equal(t, marks.Stored, tracker.findOutcome(owned, producer, 1, cluster.Position{}))
		require.Equal(t, marks.NotStored, tracker.findOutcome(owned, producer, 2, cluster.Position{}))
	}
	require.Equal(t, marks.Stored, tracker.findOutcome(owned, producerCount, 2, cluster.Position{}))
}

func TestMarksOfFlushesWithoutARootAreMergedBeforeTheNextFreeze(t *testing.T) {
	t.Parallel()
	const producerCount, flushCount = 140, 3
	tracker, owned := new(markTracker), new(ownedRange)
	for index := range uint64(flushCount) {
		tracker.mergeFrozenRanges()
		require.Nil(t, owned.marks.frozen, "marks would be sorted while commits wait")
		freezeProducers(tracker, owned, index*producerCount, producerCount, index+1)
	}
	for producer := range uint64(flushCount * producerCount) {
		number := producer/producerCount + 1
		require.Equal(t, marks.Stored, tracker.findOutcome(owned, producer, number, cluster.Position{}))
		require.Equal(t, marks.NotStored, tracker.findOutcome(owned, producer, number+1, cluster.Position{}))
	}
}

func TestFreezeReportsAnEvictionOnlyAboveTheStoredCountOfDistinctProducers(t *testing.T) {
	t.Parallel()
	tracker, owned := new(markTracker), new(ownedRange)
	require.False(t, freezeProducers(tracker, owned, 0, marks.MaxStoredCount, 1))
	require.False(t, freezeProducers(tracker, owned, 0, marks.MaxStoredCount, 2))
	require.True(t, freezeProducers(tracker, owned, marks.MaxStoredCount, 1, 3))
}
