package node

import (
	"cmp"
	"log/slog"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/platform/task"
)

const (
	flushCheckpointRetryDelay = time.Second
	flushCheckpointTimeout    = 30 * time.Second
	// lastCheckpointTimeout bounds what an unavailable store adds to a stop.
	lastCheckpointTimeout = 2 * time.Second
)

func (inc *incarnation) getFlushRevision() int64 {
	return cmp.Or(inc.configStore.Snapshot().Journals[inc.journal.ID], inc.journal).FlushRevision
}

// runFlushCheckpoints saves a checkpoint directly after each flush of inc, unless another node has saved one.
// Until then, the replicas keep the records of that flush.
func (n *Node) runFlushCheckpoints(inc *incarnation) {
	var savedRevision int64
	isDue := func(*cluster.State) bool { return inc.getFlushRevision() > savedRevision }
	for inc.ctx.Err() == nil && inc.storeGate.WaitUntilConfirmed(inc.ctx) == nil {
		if _, err := n.configStore.WaitUntil(inc.ctx, isDue); err != nil {
			return
		}
		if revision := inc.getFlushRevision(); n.saveFlushes(inc, revision, flushCheckpointTimeout) {
			savedRevision = revision
		} else {
			n.scheduler.Sleep(inc.ctx, flushCheckpointRetryDelay)
		}
	}
}

func (n *Node) saveFlushes(inc *incarnation, revision int64, timeout time.Duration) (isSaved bool) {
	if !task.TryReceive(inc.storeGate.Confirmed()) {
		return true // It has stored no mutation.
	}
	ctx, cancel := n.scheduler.WithTimeout(inc.ctx, timeout)
	defer cancel()
	err := n.rootSaver.saveRevision(ctx, revision)
	if err != nil && inc.ctx.Err() == nil {
		slog.Warn("no checkpoint has the last flush of this node", "error", err)
	}
	return err == nil
}
