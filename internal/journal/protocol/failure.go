package protocol

import (
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
)

// An isolated writer has this long to reach a majority again.
const isolationTimeout = 2 * time.Second

// ClassifyAllWriters returns the status on the writer of each open journal, from the
// current reports of all groups.
func ClassifyAllWriters(state *cluster.State, reports map[cluster.ReplicaID]*pb.WatchWritersResponse) map[cluster.JournalID]WriterStatus {
	statuses := map[cluster.JournalID]WriterStatus{}
	for id := range state.Replicas {
		if id.Member != 0 {
			continue
		}
		var groupReports []*pb.WatchWritersResponse
		for _, member := range state.ListMembers(id.Group) {
			groupReports = append(groupReports, reports[member.ID])
		}
		for journal, status := range ClassifyWriters(groupReports) {
			if state.IsOpen(journal) {
				statuses[journal] = status
			}
		}
	}
	return statuses
}

// FailureDetector turns successive statuses into decisions to seal. The zero value is ready.
type FailureDetector struct {
	isolatedSince map[cluster.JournalID]time.Time
}

// FindFailed returns the journals to seal, with the reason for each.
func (d *FailureDetector) FindFailed(now time.Time, statuses map[cluster.JournalID]WriterStatus) map[cluster.JournalID]string {
	failed, isolatedSince := map[cluster.JournalID]string{}, map[cluster.JournalID]time.Time{}
	for id, status := range statuses {
		switch status {
		case Failed:
			failed[id] = "it exited, or sends nothing to a majority of its journal group"
		case Isolated:
			since, ok := d.isolatedSince[id]
			if !ok {
				since = now
			}
			if isolatedSince[id] = since; now.Sub(since) > isolationTimeout {
				failed[id] = "it reaches no majority of its journal group"
			}
		}
	}
	d.isolatedSince = isolatedSince
	return failed
}
