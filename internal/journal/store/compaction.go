package store

import (
	"errors"
	"math"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/journal/sharedlog"
	"github.com/phasordb/phasordb/internal/pb"
)

const (
	// compactionDelay leaves a log file to the rewrites first. Its deletion must follow within the 60 s in which released space returns.
	compactionDelay = maxRewriteDelay + 5*time.Second
	// Once a rewrite has missed that time, the replica is overloaded, and all of its steps are slow.
	overloadedCompactionDelay = 30 * time.Second
	// One step of a compaction empties log files of maxCompactionBytes, or of 1/logFileDivisor of the directory if that is less.
	maxCompactionBytes = 64 << 20
)

// compactLog moves the records that still keep released ones on the disk to log files of their own. Unlike a rewrite, that
// decodes nothing. It therefore needs little processor time, and also works for an oversized or incomplete segment.
func (s *Store) compactLog(now time.Time) error {
	selections := s.selectRetainingRecords(now)
	if len(selections) == 0 {
		return nil
	}
	s.compactionMutex.Lock()
	defer s.compactionMutex.Unlock()
	s.isCompacting.Store(true)
	defer s.isCompacting.Store(false)
	for ; len(selections) > 0; selections = s.selectRetainingRecords(now) {
		if err := s.moveRecords(selections); err != nil {
			return err
		}
		if err := s.log.Trim(now, math.MaxInt64); err != nil {
			return WrapDiskError(err)
		}
	}
	return nil
}

// moveRecords copies the selected records, and releases their earlier entries.
func (s *Store) moveRecords(selections []recordSelection) error {
	var messages []*pb.ReplicationEntry
	for _, selected := range selections {
		err := s.visitRecords(selected.stored, selected.records, func(record *pb.Record) error {
			messages = append(messages, &pb.ReplicationEntry{Journal: uint64(selected.stored.journal.id), Record: record})
			return nil
		})
		if errors.Is(err, sharedlog.ErrEntryLost) {
			return nil // The next selection omits that record.
		}
		if err != nil {
			return err
		}
	}
	entries, err := s.log.WriteCopies(messages)
	if err != nil {
		return WrapWriteError(err)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, selected := range selections {
		s.replaceEntries(selected, entries[:len(selected.records)])
		entries = entries[len(selected.records):]
	}
	return nil
}

// selectRetainingRecords returns nothing if the copies would not fit on the disk.
func (s *Store) selectRetainingRecords(now time.Time) (selections []recordSelection) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	isSelected := s.log.SelectRetainingEntries(now, s.getCompactionDelay(now), min(maxCompactionBytes, s.directoryLimitBytes/logFileDivisor))
	if isSelected == nil {
		return nil
	}
	var sizeBytes int64
	for _, j := range s.listJournals() {
		for _, stored := range j.segments {
			selected := recordSelection{stored: stored}
			for _, logged := range stored.records {
				if isSelected(logged.entry) {
					selected.records = append(selected.records, logged)
					sizeBytes += logged.entry.SizeBytes
				}
			}
			if len(selected.records) > 0 {
				selections = append(selections, selected)
			}
		}
	}
	if !s.canCopy(sizeBytes) {
		return nil
	}
	return selections
}

// getCompactionDelay requires the mutex.
func (s *Store) getCompactionDelay(now time.Time) time.Duration {
	isLate := func(stored *storedSegment) bool {
		return stored.awaitsRewrite() && !stored.firstSeenAt.IsZero() && now.Sub(stored.firstSeenAt) >= compactionDelay
	}
	for _, j := range s.journals {
		if slices.ContainsFunc(j.segments, isLate) {
			return overloadedCompactionDelay
		}
	}
	return compactionDelay
}

// replaceEntries gives each selected record its element of copies, unless it has been released meanwhile. It requires the mutex.
func (s *Store) replaceEntries(selected recordSelection, copies []sharedlog.Entry) {
	stored := selected.stored
	stored.records = slices.Clone(stored.records) // A running rewrite may be reading the old list.
	for index, original := range selected.records {
		position := stored.searchRecords(original.sequence)
		if position < len(stored.records) && stored.records[position].entry == original.entry {
			stored.records[position].entry = copies[index]
			s.log.Release(original.entry)
		} else {
			s.log.Release(copies[index])
		}
	}
}
