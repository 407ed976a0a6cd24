package ingest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/journal/marks"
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
