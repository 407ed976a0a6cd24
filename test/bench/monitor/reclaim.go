package monitor

import (
	"context"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/test/bench/host"
)

const reclaimPollInterval = 25 * time.Millisecond

// Reclaim is the history of a journal whose records are all released. A time is
// zero until its stage is reached on every replica that answers.
type Reclaim struct {
	Journal    cluster.JournalID
	ReleasedAt time.Time
	// QuotaAt is when the replicas reported no bytes for the journal.
	QuotaAt time.Time
	// DiskAt is when, in addition, their directories had no segment file of it.
	DiskAt time.Time
}

// RecordRelease starts to measure the reclaim of an open journal whose node has
// just flushed and receives no more writes.
func (m *Monitor) RecordRelease(id cluster.JournalID, releasedAt time.Time) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.reclaims = append(m.reclaims, &Reclaim{Journal: id, ReleasedAt: releasedAt})
}

// Reclaims returns the reclaims in the order in which they were recorded.
func (m *Monitor) Reclaims() []Reclaim { return copyRecords(&m.mutex, &m.reclaims) }

// WaitForReclaims returns when every reclaim is complete, or ctx ends.
func (m *Monitor) WaitForReclaims(ctx context.Context) {
	for len(m.listIncompleteReclaims()) > 0 && task.System.Sleep(ctx, reclaimPollInterval) {
	}
}

func (m *Monitor) listIncompleteReclaims() []*Reclaim {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(m.reclaims), func(reclaim *Reclaim) bool { return !reclaim.DiskAt.IsZero() })
}

func (m *Monitor) pollReclaims(ctx context.Context) {
	task.System.Repeat(ctx, reclaimPollInterval, func() {
		incomplete := m.listIncompleteReclaims()
		if len(incomplete) == 0 {
			return
		}
		statuses := m.GetReplicaStatuses(ctx)
		answeredAt := time.Now()
		for _, reclaim := range incomplete {
			if len(statuses) == 0 || findJournalBytes(statuses, reclaim.Journal) > 0 {
				continue
			}
			hasFiles := m.hasSegmentFiles(statuses, reclaim.Journal)
			m.mutex.Lock()
			if reclaim.QuotaAt.IsZero() {
				reclaim.QuotaAt = answeredAt
			}
			if !hasFiles {
				reclaim.DiskAt = time.Now()
			}
			m.mutex.Unlock()
		}
	})
}

// hasSegmentFiles relies on the journal's ID being part of each segment file's name.
func (m *Monitor) hasSegmentFiles(statuses map[string]*pb.ReplicaStatus, id cluster.JournalID) bool {
	for address := range statuses {
		if directory, isLocal := m.findDirectory(address); isLocal {
			if size, err := host.SumFileSizes(directory, id.String()); err != nil || size > 0 {
				return true
			}
		}
	}
	return false
}
