package restore

import (
	"context"
	"fmt"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/span"
	"github.com/phasordb/phasordb/internal/pb"
)

// tailBatchBytes is a quarter of the limit of a request. The tail of each journal can have 16 MiB.
const tailBatchBytes = 64 << 20

// copyTails does for the restored ends what a seal does. A record within them can be on a
// single disk, and the loss of that disk would block the replay of its journal for ever.
func (r *restorer) copyTails(ctx context.Context, answers []answer, restoreID uint64) error {
	disks, replicas := chooseDisks(r.result.Base, answers), r.result.State.ListReplicas()
	missing := make([][]*pb.ReplicationEntry, len(replicas))
	for index, target := range replicas {
		if disks[target.ID] == nil || target.Rebuilding {
			continue // It counts as a lost disk until it has every record.
		}
		missing[index] = listMissingTails(r.result.State, disks, target.ID)
		if len(missing[index]) > 0 {
			r.result.State.Replicas[target.ID] = target.OutdateCopies()
		}
	}
	return r.scheduler.ForEach(ctx, len(replicas), len(replicas), func(ctx context.Context, index int) error {
		target := replicas[index]
		for _, batch := range batchEntries(missing[index]) {
			request := &pb.InspectDiskRequest{RestoreId: restoreID, DiskId: disks[target.ID].id, Tails: batch}
			if err := r.sendTails(ctx, target, request); err != nil {
				return err
			}
		}
		return nil
	})
}

func (r *restorer) sendTails(ctx context.Context, target *cluster.Replica, request *pb.InspectDiskRequest) error {
	ctx, cancel := r.scheduler.WithTimeout(ctx, r.config.ReplicaTimeout)
	defer cancel()
	if _, err := r.network.Replica(target.Address).InspectDisk(ctx, request); err != nil {
		return fmt.Errorf("copy %d records to replica %v: %w; run the restore again", len(request.Tails), target.ID, err)
	}
	return nil
}

// batchEntries ends each batch with the entry that reaches tailBatchBytes.
func batchEntries(entries []*pb.ReplicationEntry) (batches [][]*pb.ReplicationEntry) {
	var start, sizeBytes int
	for index, entry := range entries {
		sizeBytes += len(entry.Record.Body)
		if sizeBytes >= tailBatchBytes || index == len(entries)-1 {
			batches = append(batches, entries[start:index+1])
			start, sizeBytes = index+1, 0
		}
	}
	return batches
}

// listMissingTails returns the records within the ends of state that target lacks, and that its peers have in their tails.
func listMissingTails(state *cluster.State, disks map[cluster.ReplicaID]*disk, target cluster.ReplicaID) []*pb.ReplicationEntry {
	var missing []*pb.ReplicationEntry
	for _, journal := range state.ListJournals() {
		var known span.Set
		for _, message := range disks[target].findJournal(journal.ID).GetKnown() {
			known.Add(span.FromMessage(message))
		}
		for _, peer := range state.ListMembers(target.Group) {
			for _, record := range disks[peer.ID].findJournal(journal.ID).GetTail() {
				if record.Sequence <= journal.End && !known.Contains(record.Sequence) {
					known.Add(span.Span{First: record.Sequence, Last: record.Sequence})
					missing = append(missing, &pb.ReplicationEntry{Journal: uint64(journal.ID), Record: record})
				}
			}
		}
	}
	return missing
}

// findJournal returns nil if d is nil or holds nothing of the journal.
func (d *disk) findJournal(id cluster.JournalID) *pb.JournalInventory {
	if d == nil {
		return nil
	}
	for _, inventory := range d.journals {
		if cluster.JournalID(inventory.Journal) == id {
			return inventory
		}
	}
	return nil
}
