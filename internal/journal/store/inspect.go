package store

import (
	"context"
	"maps"
	"slices"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/segment"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/vfs"
)

// ListJournals describes the contents of the disk.
func (r *Recovery) ListJournals() (inventories []*pb.JournalInventory, _ error) {
	if r.coverageError != nil {
		return nil, r.coverageError
	}
	for _, j := range r.store.listJournals() {
		inventories = append(inventories, r.inspectJournal(j))
	}
	return inventories, nil
}

// CheckComplete fails if ListJournals omits the records of an unreadable file.
func (r *Recovery) CheckComplete() error { return r.store.log.CheckComplete() }

func (r *Recovery) inspectJournal(j *journal) *pb.JournalInventory {
	inventory := &pb.JournalInventory{Journal: uint64(j.id), Known: j.known.ToMessages(), Commit: j.commit, Tail: j.listTail()}
	for _, stored := range j.segments {
		if stored.directory == nil {
			inventory.Logged = append(inventory.Logged, stored.getSpan().ToMessage())
			continue
		}
		inventory.LastInFile = stored.last
	}
	for _, key := range slices.SortedFunc(maps.Keys(r.coverage[j]), segment.CompareCoverage) {
		inventory.Ranges, inventory.Epochs = append(inventory.Ranges, key.Range), append(inventory.Epochs, key.Epoch)
	}
	return inventory
}

// StoreTails makes the record of each entry durable on a disk that no Store has open.
func StoreTails(directory vfs.FS, config Config, entries []*pb.ReplicationEntry) error {
	recovery, err := Recover(directory, config)
	if err != nil {
		return err
	}
	s := recovery.store
	defer s.Close()
	tails := map[*journal][]*pb.Record{}
	for _, entry := range entries {
		j := s.getJournal(cluster.JournalID(entry.Journal), 0)
		tails[j] = append(tails[j], entry.Record)
	}
	for _, j := range s.listJournals() {
		if err := s.storeRecords(context.Background(), j, tails[j]); err != nil {
			return err
		}
	}
	return nil
}
