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
