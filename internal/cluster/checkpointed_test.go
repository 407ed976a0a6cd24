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
