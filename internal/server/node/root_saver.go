package node

import (
	"context"
	"sync/atomic"

	"github.com/phasordb/phasordb/internal/control/checkpoint"
	"github.com/phasordb/phasordb/internal/platform/task"
)

// rootSaver makes the roots of a node's ranges survive a restore of the config store. It is safe for concurrent use.
type rootSaver struct {
	node *Node
	// saving has one token, so that concurrent callers share a checkpoint.
	saving task.Semaphore
	// savedRevision is that of a checkpoint in the object store. A node does not outlive its generation.
	savedRevision atomic.Int64
}

func newRootSaver(n *Node) *rootSaver {
	return &rootSaver{node: n, saving: n.scheduler.NewSemaphore(1)}
}

// saveRoot returns once a checkpoint has the present root of an owned range, or a later one.
func (s *rootSaver) saveRoot(ctx context.Context, rangeIndex uint32) error {
	return s.saveRevision(ctx, s.node.configStore.Snapshot().Ranges[rangeIndex].FlushRevision)
}

// saveRevision returns once a checkpoint has at least requiredRevision.
func (s *rootSaver) saveRevision(ctx context.Context, requiredRevision int64) error {
	if s.savedRevision.Load() >= requiredRevision {
		return nil
	}
	if !s.saving.AcquireUnlessDone(ctx) {
		return ctx.Err()
	}
	defer s.saving.Release()
	if s.savedRevision.Load() >= requiredRevision {
		return nil
	}
	savedRevision, err := s.findOrSaveCheckpoint(ctx, requiredRevision)
	if err != nil {
		return err
	}
	s.savedRevision.Store(savedRevision)
	return nil
}

// findOrSaveCheckpoint returns the revision of a checkpoint, which is at least requiredRevision.
func (s *rootSaver) findOrSaveCheckpoint(ctx context.Context, requiredRevision int64) (int64, error) {
	savedRevision, err := checkpoint.ReadSavedRevision(ctx, s.node.objects, s.node.configStore.Snapshot())
	if err != nil || savedRevision >= requiredRevision {
		return savedRevision, err
	}
	state, err := s.node.configStore.ReadState(ctx)
	if err != nil {
		return 0, err
	}
	return state.Revision, s.node.saveCheckpoint(ctx, state)
}
