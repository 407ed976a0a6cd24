package node

import (
	"cmp"
	"log/slog"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/protocol"
	"github.com/phasordb/phasordb/internal/platform/admission"
	"github.com/phasordb/phasordb/internal/platform/task"
)

const (
	flushCheckpointRetryDelay = time.Second
	flushCheckpointTimeout    = 30 * time.Second
	spaceCheckInterval        = 100 * time.Millisecond
	// lastCheckpointTimeout bounds what an unavailable store adds to a stop.
	lastCheckpointTimeout = 2 * time.Second
)

func (inc *incarnation) getFlushRevision() int64 {
	return cmp.Or(inc.configStore.Snapshot().Journals[inc.journal.ID], inc.journal).FlushRevision
}

// runFlushCheckpoints saves a checkpoint after each flush of inc, unless another node has saved one.
// Until then, the replicas keep the records of that flush.
func (n *Node) runFlushCheckpoints(inc *incarnation) {
	var savedRevision int64
	isDue := func(*cluster.State) bool { return inc.getFlushRevision() > savedRevision }
	for inc.ctx.Err() == nil && inc.storeGate.WaitUntilConfirmed(inc.ctx) == nil {
		if _, err := n.configStore.WaitUntil(inc.ctx, isDue); err != nil {
			return
		}
		revision := inc.getFlushRevision()
		inc.delayCheckpoint()
		if n.saveFlushes(inc, revision, flushCheckpointTimeout) {
			savedRevision = revision
		} else {
			n.scheduler.Sleep(inc.ctx, flushCheckpointRetryDelay)
		}
	}
}

// delayCheckpoint lets the flushes of a large cluster share a checkpoint, unless the journal group needs their space.
func (inc *incarnation) delayCheckpoint() {
	for remaining := inc.configStore.Snapshot().GetCheckpointDelay(); remaining > 0; remaining -= spaceCheckInterval {
		isShort := protocol.GetPressure(inc.writer.GetUsage(), 0).Utilization >= admission.FlushWatermark || inc.writer.HasFillingMember()
		if isShort || !inc.scheduler.Sleep(inc.ctx, min(remaining, spaceCheckInterval)) {
			return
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
