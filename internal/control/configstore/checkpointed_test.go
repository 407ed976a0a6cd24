package configstore

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/cluster/lineage"
	"github.com/phasordb/phasordb/internal/control/configstore/etcd"
)

func (s testStore) readState() *cluster.State {
	state, err := s.ReadState(s.t.Context())
	require.NoError(s.t, err)
	return state
}

func TestAdvanceCheckpointedRevision(t *testing.T) {
	t.Run("concurrent callers share a checkpoint", func(t *testing.T) {
		s := startTestStore(t, 1)
		requiredRevision := s.Snapshot().Revision
		var saved atomic.Pointer[cluster.State]
		var callers errgroup.Group
		s.checkpointDuration.Store(int64(time.Minute)) // No caller gives up on the first.
		for range 64 {
			callers.Go(func() error {
				_, err := s.AdvanceCheckpointedRevision(t.Context(), requiredRevision, func(_ context.Context, state *cluster.State) error {
					if saved.Swap(state) != nil {
						return errors.New("a second checkpoint was saved")
					}
					return nil
				})
				return err
			})
		}
		require.NoError(t, callers.Wait())
		state := s.readState()
		require.Equal(t, saved.Load().Revision, state.Checkpointed.Revision)
		require.LessOrEqual(t, state.GetLastChangeRevision(), state.Checkpointed.Revision, "the record needs no further checkpoint")
		decoded, err := DecodeCheckpoint(EncodeCheckpoint(state))
		require.NoError(t, err)
		require.Equal(t, state.Checkpointed.Revision, decoded.Checkpointed.Revision)
		require.Equal(t, state.GetLastFlushRevision(), decoded.GetLastFlushRevision())
	})
	t.Run("a history without the marker needs its own checkpoint", func(t *testing.T) {
		s := startTestStore(t, 1)
		diverged, saveCount := errors.New("the states have diverged"), 0
		_, err := s.AdvanceCheckpointedRevision(t.Context(), s.Snapshot().Revision, func(context.Context, *cluster.State) error {
			if saveCount++; saveCount > 1 {
				return diverged
			}
			// A rollback removes the marker.
			s.commitOperations(etcd.Operation{Kind: etcd.DeletePrefix, Key: writerPrefix})
			s.update(cluster.SetRetention(time.Hour)) // The mirror follows.
			return nil
		})
		require.ErrorIs(t, err, diverged)
		require.Zero(t, s.readState().Checkpointed.Revision)
	})
	t.Run("a failed attempt records nothing, and does not block the next", func(t *testing.T) {
		s := startTestStore(t, 1)
		requiredRevision, outage := s.Snapshot().Revision, errors.New("the object store is down")
		_, err := s.AdvanceCheckpointedRevision(t.Context(), requiredRevision, func(context.Context, *cluster.State) error { return outage })
		require.ErrorIs(t, err, outage)
		require.Zero(t, s.readState().Checkpointed.Revision)
		s.checkpointDuration.Store(int64(time.Minute))
		ctx, cancel := context.WithTimeout(t.Context(), progressTimeout)
		defer cancel()
		actual, err := s.AdvanceCheckpointedRevision(ctx, requiredRevision, func(context.Context, *cluster.State) error { return nil })
		require.NoError(t, err)
		require.Greater(t, actual, requiredRevision)
	})
}

func TestMarkedStateIsNoAncestorOfAnEarlierState(t *testing.T) {
	s := startTestStore(t, 1)
	earlier := s.readState()
	marked, err := s.ReadMarkedState(t.Context())
	require.NoError(t, err)
	require.False(t, lineage.IncludesWriters(earlier.Writers, marked.Writers))
}
