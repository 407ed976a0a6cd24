package rules

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/series"
)

func TestConflictIsEvaluatedAsItChangesAndOnceItHasSettled(t *testing.T) {
	watch, now := conflictWatch{}, time.Now()
	applyListing := func(end int64, runCount int) []series.Interval {
		conflict := series.Conflict{Interval: series.Interval{Start: 10, End: end}, Count: uint64(end - 10), Runs: make([]series.RunID, runCount)}
		return watch.applyListing(series.StreamID{1}, []series.Conflict{conflict}, now)
	}
	require.Equal(t, []series.Interval{{Start: 10, End: 20}}, applyListing(20, 2))
	require.Empty(t, applyListing(20, 2))
	require.Equal(t, []series.Interval{{Start: 20, End: 30}}, applyListing(30, 2))
	require.Equal(t, []series.Interval{{Start: 10, End: 30}}, applyListing(30, 3))
	now = now.Add(conflictSettleDelay)
	require.Equal(t, []series.Interval{{Start: 10, End: 30}}, applyListing(30, 3))
	now = now.Add(conflictSettleDelay)
	require.Empty(t, applyListing(30, 3))
}

func TestPreferenceDecidesOnlyAgainstEarlierRuns(t *testing.T) {
	first, second, third := series.MakeRunID(1, 1), series.MakeRunID(2, 2), series.MakeRunID(4, 3)
	require.Equal(t, []series.RunID{second}, listUndecidedRuns(series.Conflict{Runs: []series.RunID{first, second}}))
	preference := first.MakePreference(time.Unix(0, 3), first)
	require.Equal(t, []series.RunID{third}, listUndecidedRuns(series.Conflict{Runs: []series.RunID{preference, first, second, third}}))
}
