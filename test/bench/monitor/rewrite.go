package monitor

import (
	"context"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/test/bench/host"
)

const (
	rewritePollInterval = 100 * time.Millisecond
	// maxLogBytes is about what the last seconds of a journal occupy in the shared log under a steady load.
	maxLogBytes = 4 << 20
)

// WaitForRewrites returns when the replicas on this host hold all but maxLogBytes
// of a journal in segment files, or ctx ends.
func (m *Monitor) WaitForRewrites(ctx context.Context, id cluster.JournalID) {
	for m.hasRewriteBacklog(ctx, id) && task.System.Sleep(ctx, rewritePollInterval) {
	}
}

func (m *Monitor) hasRewriteBacklog(ctx context.Context, id cluster.JournalID) bool {
	for address, status := range m.GetReplicaStatuses(ctx) {
		if directory, isLocal := m.findDirectory(address); isLocal {
			fileBytes, err := host.SumFileSizes(directory, id.String())
			if err != nil || findJournalBytes(map[string]*pb.ReplicaStatus{address: status}, id)-fileBytes > maxLogBytes {
				return true
			}
		}
	}
	return false
}
