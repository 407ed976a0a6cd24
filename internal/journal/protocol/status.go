package protocol

import (
	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
)

// WriterStatus is the group's opinion of a writer.
type WriterStatus int

// The statuses.
const (
	// Undecided means that too few members have the same opinion.
	Undecided WriterStatus = iota
	// Alive means that a majority hears the writer.
	Alive
	// Failed means that too many members do not hear the writer for it to commit.
	Failed
)

// ClassifyWriters combines the current reports of a group, indexed by member, with
// nil for a member that does not report.
func ClassifyWriters(reports []*pb.WatchWritersResponse) map[cluster.JournalID]WriterStatus {
	aliveCounts, failedCounts := map[uint64]int{}, map[uint64]int{}
	for _, report := range reports {
		for _, id := range report.GetAlive() {
			aliveCounts[id]++
		}
		for _, id := range report.GetFailed() {
			failedCounts[id]++
		}
	}
	statuses := map[cluster.JournalID]WriterStatus{}
	for id, aliveCount := range aliveCounts {
		if aliveCount >= cluster.Majority(len(reports)) {
			statuses[cluster.JournalID(id)] = Alive
		}
	}
	for id, failedCount := range failedCounts {
		if failedCount >= cluster.IntersectingQuorum(len(reports)) {
			statuses[cluster.JournalID(id)] = Failed
		}
	}
	return statuses
}

// ClassifyAllWriters returns the status on the writer of each open journal, from the
// current reports of all groups.
func ClassifyAllWriters(state *cluster.State, reports map[cluster.ReplicaID]*pb.WatchWritersResponse) map[cluster.JournalID]WriterStatus {
	statuses := map[cluster.JournalID]WriterStatus{}
	type voterSet struct {
		group     string
		nonVoters cluster.MemberSet
	}
	statusesByVoters := map[voterSet]map[cluster.JournalID]WriterStatus{}
	for id, journal := range state.Journals {
		if journal.State != cluster.Open {
			continue
		}
		key := voterSet{journal.Group, journal.NonVoters}
		if statusesByVoters[key] == nil {
			var voterReports []*pb.WatchWritersResponse
			for _, voter := range state.ListVoters(journal) {
				voterReports = append(voterReports, reports[voter.ID])
			}
			statusesByVoters[key] = ClassifyWriters(voterReports)
		}
		if status := statusesByVoters[key][id]; status != Undecided {
			statuses[id] = status
		}
	}
	return statuses
}

// FindJournalStatus returns nil if report is nil or does not list the journal.
func FindJournalStatus(report *pb.ReplicaStatus, id cluster.JournalID) *pb.ReplicaJournalStatus {
	for _, journal := range report.GetJournals() {
		if cluster.JournalID(journal.Journal) == id {
			return journal
		}
	}
	return nil
}
