package placement

import (
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
)

// A journal that keeps all nodes from confirming the object store for confirmationTimeout is sealed.
const confirmationTimeout = 5 * time.Second

// findConfirmationBlockers returns the journals because of which no node can confirm a working object store, and so none can flush.
// The first confirmation needs the node of the oldest open journal, and an answer from every other node.
func findConfirmationBlockers(state *cluster.State, statuses map[cluster.JournalID]*pb.NodeStatus) map[cluster.JournalID]bool {
	open := state.ListOpenJournals()
	isConfirmed := func(journal *cluster.Journal) bool {
		return statuses[journal.ID] != nil && statuses[journal.ID].PendingConfirmation == nil
	}
	awaitsPeers := func(journal *cluster.Journal) bool {
		return statuses[journal.ID].GetPendingConfirmation().GetAwaitsPeers()
	}
	if slices.ContainsFunc(open, isConfirmed) || !slices.ContainsFunc(open, awaitsPeers) {
		return nil
	}
	firstIndex := slices.IndexFunc(open, func(journal *cluster.Journal) bool {
		return statuses[journal.ID] != nil && !statuses[journal.ID].PendingConfirmation.AwaitsGroup
	})
	blockers := map[cluster.JournalID]bool{}
	if firstIndex > 0 {
		for _, older := range open[:firstIndex] {
			blockers[older.ID] = true
		}
		return blockers
	}
	var respondingCount int
	for _, id := range statuses[open[0].ID].PendingConfirmation.SilentJournals {
		blockers[cluster.JournalID(id)] = true
		if statuses[cluster.JournalID(id)] != nil {
			respondingCount++
		}
	}
	if 2*respondingCount > len(statuses) { // The oldest is on the smaller side of a partition.
		return map[cluster.JournalID]bool{open[0].ID: true}
	}
	return blockers
}
