//go:build e2e

package configstore

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
)

func TestSlowCheckpointDoesNotExtendTheWaitForAStoppedNode(t *testing.T) {
	s := startTestStore(t, 1)
	s.commitOperations(makePut(attemptKey, ""))
	s.checkpointDuration.Store(int64(time.Hour))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	_, err := s.AdvanceCheckpointedRevision(ctx, s.Snapshot().Revision, func(context.Context, *cluster.State) error { return nil })
	require.NoError(t, err)
}
