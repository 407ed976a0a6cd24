package ingest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/journal/marks"
	"github.com/phasordb/phasordb/internal/journal/requestmarks"
	"github.com/phasordb/phasordb/internal/pb"
)

func TestBusyRangeEvictsOnlyItsOwnOldRequestMarks(t *testing.T) {
	const requestCount = maxCachedRequestMarks + 10
	var tracker markTracker
	busy, idle := &boundLayout{ranges: []*ownedRange{{}}}, &boundLayout{ranges: []*ownedRange{{}}}
	tracker.countCachedRequests(map[uint32]*ownedRange{0: busy.ranges[0], 1: idle.ranges[0]})
	mark := &pb.RequestMark{Index: 1}
	tracker.recordRequest(pendingMutation{layout: idle, request: mark})
	for key := range uint64(requestCount) {
		mark.Key, mark.StartTime = key, key
		tracker.recordRequest(pendingMutation{layout: busy, request: mark})
	}
	getOutcome := func(layout *boundLayout, key uint64) marks.Outcome {
		return tracker.findRequest(layout.ranges[0], key).getOutcome(1, key, time.Now())
	}
	require.LessOrEqual(t, len(busy.ranges[0].marks.cachedRequests.Marks), maxCachedRequestMarks)
	require.Equal(t, marks.Stored, getOutcome(idle, 0))
	require.Equal(t, marks.Unknown, getOutcome(busy, 0))
	require.Equal(t, marks.Stored, getOutcome(busy, requestCount-1))
	require.Equal(t, marks.NotStored, getOutcome(busy, requestCount))
}

func TestRepetitionTakesEffectAtMostOnceAfterAnOwnerWithASlowClock(t *testing.T) {
	t.Parallel()
	const evictedKey, keptKey = 1, 2
	now := time.Now()
	startTime, slowTime := convertTime(now), now.Add(-2*time.Hour)
	tracker, slow, next := new(markTracker), new(ownedRange), new(ownedRange)
	kept := requestmarks.Mark{Key: keptKey, StartTime: startTime + 1, Index: 1}
	tracker.addInherited(slow, marks.Table{Requests: requestmarks.Table{Marks: []requestmarks.Mark{kept}, MinStartTime: startTime + 1}})
	tracker.addInherited(next, slow.marks.table)

	require.Equal(t, marks.Unknown, tracker.findRequest(slow, evictedKey).getOutcome(1, startTime, slowTime))
	for _, owned := range []*ownedRange{slow, next} {
		require.Equal(t, marks.Unknown, tracker.findRequest(owned, evictedKey).getOutcome(1, startTime, now))
		require.Equal(t, marks.Stored, tracker.findRequest(owned, keptKey).getOutcome(1, kept.StartTime, now))
	}
}

func TestLongRequestTakesEffectAtMostOnceAtAnOwnerWithASlowClock(t *testing.T) {
	t.Parallel()
	const evictedKey, clockLag = 1, 65 * time.Minute
	movedAt := time.Now()
	startTime := convertTime(movedAt.Add(-36 * time.Minute))
	tracker, owned := new(markTracker), new(ownedRange)
	tracker.addInherited(owned, marks.Table{Requests: requestmarks.Table{MinStartTime: convertTime(movedAt)}})
	require.Equal(t, marks.Unknown, tracker.findRequest(owned, evictedKey).getOutcome(1, startTime, movedAt.Add(-clockLag)))
}
