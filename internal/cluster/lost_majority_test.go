package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestReleasedPrefixEndsWhereAnyRangeNeedsTheJournal(t *testing.T) {
	const journal, other JournalID = 1, 2
	state := NewState(1, 2)
	state.Ranges[0] = state.Ranges[0].Transfer(journal, 0).Advance(nil, 9)
	state.Ranges[1] = state.Ranges[1].Transfer(journal, 0).Advance(nil, 5)
	require.EqualValues(t, 5, state.ComputeReleasedPrefixes()[journal])
	state.Ranges[1] = state.Ranges[1].Transfer(other, 7)
	require.Zero(t, state.ComputeReleasedPrefixes()[journal], "a slice awaits its replay")
	require.Zero(t, state.ComputeReleasedPrefixes()[other], "the flushed position is in another journal")
	state.Ranges[1] = state.Ranges[1].Advance(nil, 7)
	require.EqualValues(t, 9, state.ComputeReleasedPrefixes()[journal])
}
