package coordinator

import (
	"context"
	"log/slog"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/failure"
	"github.com/phasordb/phasordb/internal/platform/task"
)

// maxCutOffTime is several times the lease, for which no coordinator leads after a resignation.
const maxCutOffTime = 10 * time.Second

// detectCutOff reports whether this coordinator cannot move ranges, although another one might. It needs the responses of
// most nodes, and the reports of their journal groups. A group that its own nodes cannot reach either is no fault of a coordinator.
func detectCutOff(state *cluster.State, statuses nodeStatuses, unreachableGroups map[string]bool) bool {
	journals := state.ListOpenJournals()
	for _, journal := range journals {
		if status := statuses[journal.ID]; status != nil && status.WriteStallMs == 0 && unreachableGroups[journal.Group] {
			return true
		}
	}
	return 2*len(statuses) < len(journals)
}

// missesReachableNode reports whether a node that other nodes reach has not answered this coordinator, which then gives it no ranges.
func (m *monitor) missesReachableNode(state *cluster.State, statuses nodeStatuses) (isMissing bool) {
	m.detector.inspect(func(detector *failure.Detector) {
		isMissing = slices.ContainsFunc(state.ListOpenJournals(), func(journal *cluster.Journal) bool {
			return statuses[journal.ID] == nil && detector.ReachesPeers(journal.ID)
		})
	})
	return isMissing
}

// waitUntilCutOff returns when ctx ends, or this coordinator has been cut off for maxCutOffTime.
func (c *Controller) waitUntilCutOff(ctx context.Context, scheduler task.Scheduler) {
	for connectedAt := scheduler.Now(); scheduler.Sleep(ctx, monitorInterval); {
		if !c.isCutOff.Load() {
			connectedAt = scheduler.Now()
		} else if scheduler.Since(connectedAt) >= maxCutOffTime {
			slog.Warn("resigning as the leading coordinator, because it does not reach a node or a majority of a journal group")
			return
		}
	}
}
