package ingest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/dedup"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/test/expectedfailure"
)

// freezeProducers begins a flush after the mutation with the number last of producerCount producers from firstProducer.
func freezeProducers(tracker *markTracker, owned *ownedRange, firstProducer, producerCount, last uint64) (hasNewMarks bool) {
	owned.marks.unflushed, tracker.unflushedRanges = map[uint64]uint64{}, []*ownedRange{owned}
	for offset := range producerCount {
		owned.marks.unflushed[firstProducer+offset] = last
	}
	return tracker.freezeMarks(time.Unix(0, 0).Add(time.Duration(last)*markLifetime/4), last, dedup.NoLimits)
}

func TestFreezeLeavesTheMergeOfManyMarksToTheirReader(t *testing.T) {
	t.Parallel()
	const producerCount = 140
	tracker, owned := newMarkTracker(nil), new(ownedRange)
	require.True(t, freezeProducers(tracker, owned, 0, producerCount, 1))
	require.Empty(t, owned.marks.table.Marks, "marks were sorted while commits waited")

	require.True(t, freezeProducers(tracker, owned, producerCount, 1, 2))
	for producer := range uint64(producerCount) {
		require.Equal(t, dedup.Stored, tracker.findWriterOutcome(owned, dedup.Mark{Producer: producer, Number: 1}))
		require.Equal(t, dedup.NotStored, tracker.findWriterOutcome(owned, dedup.Mark{Producer: producer, Number: 2}))
	}
	require.Equal(t, dedup.Stored, tracker.findWriterOutcome(owned, dedup.Mark{Producer: producerCount, Number: 2}))
}

func TestMarksOfFlushesWithoutARootAreMergedBeforeTheNextFreeze(t *testing.T) {
	t.Parallel()
	const producerCount, flushCount = 140, 3
	tracker, owned := newMarkTracker(nil), new(ownedRange)
	for index := range uint64(flushCount) {
		tracker.mergeFrozenRanges()
		require.Nil(t, owned.marks.frozen, "marks would be sorted while commits wait")
		freezeProducers(tracker, owned, index*producerCount, producerCount, index+1)
	}
	for producer := range uint64(flushCount * producerCount) {
		number := producer/producerCount + 1
		require.Equal(t, dedup.Stored, tracker.findWriterOutcome(owned, dedup.Mark{Producer: producer, Number: number}))
		require.Equal(t, dedup.NotStored, tracker.findWriterOutcome(owned, dedup.Mark{Producer: producer, Number: number + 1}))
	}
}

func TestMarksExpire(t *testing.T) {
	t.Parallel()
	tracker, owned := newMarkTracker(nil), new(ownedRange)
	findOutcome := func(producer, number, sentAfter uint64) dedup.Outcome {
		return tracker.findWriterOutcome(owned, dedup.Mark{Producer: producer, Number: number, Position: cluster.Position{Sequence: sentAfter}})
	}
	// Each producer writes once, before one of four flushes in each markLifetime.
	for last := uint64(1); last <= 41; last++ {
		freezeProducers(tracker, owned, last, 1, last)
		for producer := max(last, 5) - 4; producer <= last; producer++ {
			require.Equal(t, dedup.Stored, findOutcome(producer, producer, producer-1))
		}
		require.LessOrEqual(t, len(owned.marks.table.Marks), 8)
	}
	require.Equal(t, dedup.Unknown, findOutcome(1, 1, 0), "an expired mark must not permit a duplicate")
	require.Equal(t, dedup.NotStored, findOutcome(1, 2, 41))
}

func TestBusyRangeEvictsOnlyItsOwnEarliestRequests(t *testing.T) {
	t.Parallel()
	const requestCount = 3 * maxRecentCount
	tracker := newMarkTracker(func() uint64 { return requestCount })
	busy, idle := &boundLayout{ranges: []*ownedRange{{}}}, &boundLayout{ranges: []*ownedRange{{}}}
	makeMutation := func(layout *boundLayout, number uint64) pendingMutation {
		return pendingMutation{layout: layout, request: &pb.RequestMark{Producer: number, Number: number, Index: 1}}
	}
	tracker.recordRequest(makeMutation(idle, 0))
	for number := range uint64(requestCount) {
		tracker.recordRequest(makeMutation(busy, number))
	}
	require.Equal(t, 2*maxRecentCount+1, tracker.cachedCount)
	require.Equal(t, dedup.Stored, tracker.findRequestOutcome(makeMutation(idle, 0)))
	require.Equal(t, dedup.Unknown, tracker.findRequestOutcome(makeMutation(busy, maxRecentCount-1)))
	require.Equal(t, dedup.Stored, tracker.findRequestOutcome(makeMutation(busy, maxRecentCount)))
	require.Equal(t, dedup.NotStored, tracker.findRequestOutcome(makeMutation(busy, requestCount)))
}

func TestManyBusyRangesShareTheLimitOfTheCaches(t *testing.T) {
	t.Parallel()
	const rangeCount, requestCount = 64, maxCachedCount + maxCachedCount/3
	tracker, ranges := newMarkTracker(func() uint64 { return requestCount }), map[uint32]*ownedRange{}
	var layouts []*boundLayout
	for index := range uint32(rangeCount) {
		ranges[index] = new(ownedRange)
		layouts = append(layouts, &boundLayout{ranges: []*ownedRange{ranges[index]}})
	}
	tracker.countCachedMarks(ranges)
	mark := &pb.RequestMark{Index: 1}
	for number := range uint64(requestCount) {
		mark.Producer, mark.Number = number, number
		tracker.recordRequest(pendingMutation{layout: layouts[number%rangeCount], request: mark})
	}
	require.LessOrEqual(t, tracker.cachedCount, maxCachedCount)
	require.Equal(t, dedup.Stored, tracker.findRequestOutcome(pendingMutation{layout: layouts[mark.Number%rangeCount], request: mark}))
	for number := range uint64(rangeCount) {
		mark.Producer, mark.Number = number, number
		require.NotEqual(t, dedup.NotStored, tracker.findRequestOutcome(pendingMutation{layout: layouts[number], request: mark}))
	}
}

func TestRestoreMakesStoredRequestsUnknown(t *testing.T) {
	t.Parallel()
	writer, request := dedup.Mark{Number: 1, Position: cluster.Position{Epoch: 1}}, dedup.Mark{Number: 5, Index: 1}
	for epoch, expected := range map[uint64]dedup.Outcome{2: dedup.Stored, cluster.GetFirstEpoch(1): dedup.Unknown} {
		inherited := evictRestoredRequests(dedup.Table{Marks: []dedup.Mark{writer, request}}, epoch)
		require.Equal(t, expected, inherited.FindOutcome(request))
		require.Equal(t, dedup.Stored, inherited.FindOutcome(writer))
	}
}

func TestKnownIssueEvictedRequestsFromFastClocksFailLaterOnes(t *testing.T) {
	t.Parallel()
	const presentNumber, fastNumber = 1000, 2000
	var stored dedup.Table
	for producer := range uint64(minStoredCount + 1) {
		stored.Marks = append(stored.Marks, dedup.Mark{Producer: producer, Number: fastNumber, Index: 1})
	}
	tracker, next := newMarkTracker(nil), new(ownedRange)
	tracker.addInherited(next, stored, dedup.Limits{RequestCount: minStoredCount, PresentNumber: fastNumber})
	request := &pb.RequestMark{Producer: minStoredCount + 1, Number: presentNumber, Index: 1}
	var err error
	if tracker.findRequestOutcome(pendingMutation{layout: &boundLayout{ranges: []*ownedRange{next}}, request: request}) == dedup.Unknown {
		err = errUnknownOutcome
	}
	expectedfailure.RequireFailure(t, err, "cannot tell")
}
