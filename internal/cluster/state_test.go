package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestUnreadyRangesAreCountedUpToALimit(t *testing.T) {
	const open, sealed, absent = 1, 1025, 2049 // They share an entry of the cache.
	state := NewState(1, 6)
	state.Journals[open], state.Journals[sealed] = &Journal{ID: open}, &Journal{ID: sealed, State: Sealed}
	for index, owner := range []JournalID{open, sealed, absent, open} {
		state.Ranges[index] = state.Ranges[index].Transfer(owner, 0)
	}
	state.Ranges[4] = state.Ranges[4].Transfer(sealed, 0).Transfer(open, 7)
	require.Equal(t, 4, state.CountUnreadyRanges(len(state.Ranges)))
	require.Equal(t, 2, state.CountUnreadyRanges(2))
}

func TestRangeCountsFollowTransfers(t *testing.T) {
	previous, counts := NewState(1, 3), RangeCounts{}
	previous.Ranges[0] = previous.Ranges[0].Transfer(1, 0)
	counts.ApplyChanges(nil, previous)
	require.Equal(t, RangeCounts{1: 1}, counts)
	state := previous.Clone()
	state.Ranges[0], state.Ranges[1] = state.Ranges[0].Transfer(2, 0), state.Ranges[1].Transfer(2, 0)
	counts.ApplyChanges(previous, state)
	require.Equal(t, RangeCounts{2: 2}, counts)
}
