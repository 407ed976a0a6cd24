package node

import (
	"context"
	"sync/atomic"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/checkpoint"
	"github.com/phasordb/phasordb/internal/control/configstore"
	"github.com/phasordb/phasordb/internal/platform/task"
)

// rootSaver makes committed changes survive a restore of the config store, which lets the replicas free their records.
// It is safe for concurrent use.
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
	if err := s.node.WaitUntilStoreConfirmed(ctx); err != nil {
		return 0, err
	}
	if state := s.node.configStore.Snapshot(); !state.Permits(cluster.FormatVersion5) {
		savedRevision, err := checkpoint.ReadVersion4Revision(ctx, s.node.objects, state)
		if err != nil || savedRevision >= requiredRevision {
			return savedRevision, err
		}
		if state, err = s.node.configStore.ReadState(ctx); err != nil {
			return 0, err
		}
		if !state.Permits(cluster.FormatVersion5) {
			return state.Revision, s.node.objects.SaveCheckpoint(ctx, state)
		}
	}
	return s.node.configStore.AdvanceCheckpointedRevision(ctx, requiredRevision, s.node.objects.SaveCheckpoint)
}

// WaitUntilStoreConfirmed must precede a change to the object store from outside an incarnation.
func (n *Node) WaitUntilStoreConfirmed(ctx context.Context) error {
	inc, err := n.getIncarnation()
	if err != nil {
		return err
	}
	return inc.storeGate.WaitUntilConfirmed(ctx)
}

// SaveCheckpoint makes a state of the mirror survive a restore.
func (n *Node) SaveCheckpoint(ctx context.Context, state *cluster.State) error {
	if err := n.WaitUntilStoreConfirmed(ctx); err != nil {
		return err
	}
	return n.saveCompleteState(ctx, state)
}

// saveCompleteState saves a checkpoint that includes state.
func (n *Node) saveCompleteState(ctx context.Context, state *cluster.State) error {
	state, err := configstore.CompleteState(ctx, state, n.configStore.ReadState)
	if err != nil {
		return err
	}
	return n.objects.SaveCheckpoint(ctx, state)
}
