package cluster

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func newFlushedState(flushRevision, checkpointedRevision int64) *State {
	state := NewState(1, 1)
	state.Ranges[0].FlushRevision, state.Checkpointed.Revision = flushRevision, checkpointedRevision
	return state
}

func TestReleaseTracker(t *testing.T) {
	t.Run("waits for the checkpoint", func(t *testing.T) {
		var tracker ReleaseTracker
		first, last := newFlushedState(10, 9), newFlushedState(20, 20)
		require.Nil(t, tracker.Advance(first))
		require.Same(t, first, tracker.Advance(newFlushedState(20, 19)))
		require.Same(t, last, tracker.Advance(last))
	})
	t.Run("advances although each state has a later flush", func(t *testing.T) {
		const lag = 5 * maxWaitingStates
		var tracker ReleaseTracker
		for revision := int64(1); revision < 1000; revision++ {
			released := tracker.Advance(newFlushedState(revision, revision-lag))
			require.LessOrEqual(t, len(tracker.waiting), maxWaitingStates)
			if revision > lag {
				require.LessOrEqual(t, released.GetLastFlushRevision(), revision-lag)
				require.Greater(t, released.GetLastFlushRevision(), revision-2*lag)
			}
		}
	})
	t.Run("needs no checkpoint at version 4", func(t *testing.T) {
		state := newFlushedState(10, 0)
		state.FormatVersion = FormatVersion4
		require.Same(t, state, new(ReleaseTracker).Advance(state))
	})
}

func TestNoFlushIsReleasedWhileOnlyOneOfSeveralStoresIsSelfSufficient(t *testing.T) {
	findSouth := func(state *State) Store {
		store, _ := state.Stores.FindStore("south")
		return store
	}
	exclude := func(store Store) Decision { return ExcludeStore(store, "") }
	for name, changes := range map[string][]func(Store) Decision{
		"until it has returned":  {exclude, BeginJoin, exclude, BeginJoin, CompleteJoin, RecordStoreCheckpoint},
		"until it is removed":    {exclude, func(store Store) Decision { return RemoveStore(store.Name) }},
		"until a node ends that": {exclude, BeginJoin, func(Store) Decision { return EndFlushRetention() }},
	} {
		var tracker ReleaseTracker
		first := newFlushedState(1, 1)
		first.Stores.Stores = []Store{{Name: "north"}, {Name: "south"}}
		state := tracker.Advance(first)
		for index, change := range changes {
			steps, err := change(findSouth(state))(state)
			require.NoError(t, err)
			state = newFlushedState(int64(2+index), int64(2+index))
			state.Stores = *steps[0].Stores
			if index < len(changes)-1 {
				require.Same(t, first, tracker.Advance(state), "%s, step %d", name, index)
			}
		}
		require.Same(t, state, tracker.Advance(state), name)
	}
}

func TestEndOfTheRetentionReleasesFlushesWithoutAFurtherCheckpoint(t *testing.T) {
	var tracker ReleaseTracker
	retaining := newFlushedState(10, 10)
	retaining.Stores.RetainsFlushes = true
	require.Nil(t, tracker.Advance(retaining))
	require.Same(t, retaining, tracker.Advance(newFlushedState(20, 10)))
}
