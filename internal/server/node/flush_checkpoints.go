package node

import (
	"cmp"
	"log/slog"
	"time"

	"github.com/phasordb/phasordb/internal/platform/task"
)

const (
	// flushCheckpointInterval is under half of the 10 s within which a copy of the object store has a flush.
	flushCheckpointInterval = 4500 * time.Millisecond
	flushCheckpointTimeout  = 30 * time.Second
	// lastCheckpointTimeout bounds what an unavailable store adds to a stop.
	lastCheckpointTimeout = 2 * time.Second
)

func (inc *incarnation) getFlushRevision() int64 {
	return cmp.Or(inc.configStore.Snapshot().Journals[inc.journal.ID], inc.journal).FlushRevision
}

// runFlushCheckpoints saves a checkpoint if no other node has saved one soon after a flush of inc.
func (n *Node) runFlushCheckpoints(inc *incarnation) {
	var dueRevision int64
	n.scheduler.Repeat(inc.ctx, flushCheckpointInterval, func() {
		nextRevision := inc.getFlushRevision()
		n.saveFlushes(inc, dueRevision, flushCheckpointTimeout)
		dueRevision = nextRevision
	})
}

func (n *Node) saveFlushes(inc *incarnation, revision int64, timeout time.Duration) {
	if !task.TryReceive(inc.storeGate.Confirmed()) {
		return // It has stored no mutation.
	}
	ctx, cancel := n.scheduler.WithTimeout(inc.ctx, timeout)
	defer cancel()
	if err := n.rootSaver.saveRevision(ctx, revision); err != nil && inc.ctx.Err() == nil {
		slog.Warn("no checkpoint has the last flush of this node", "error", err)
	}
}
