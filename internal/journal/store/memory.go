package store

import (
	"context"
	"errors"
	"log/slog"
	"slices"

	"github.com/phasordb/phasordb/internal/journal/sharedlog"
	"github.com/phasordb/phasordb/internal/pb"
)

// A record without a segment file is always in the shared log, and in memory while there is
// space. Evicting it costs nothing unless it is needed again. See journal/decisions/replica-memory.md.
const (
	// DefaultProcessMemoryBytes is the default size of a replica's process.
	DefaultProcessMemoryBytes = 2 << 30
	// recordOverheadBytes is the memory of a record besides its body.
	recordOverheadBytes = 160
	// segmentOverheadBytes is the memory of a storedSegment and its mutexes.
	segmentOverheadBytes  = 768
	minSegmentMemoryBytes = 64 << 20
	// Writers wait for evictions, so those get more than one thread's share of a busy host.
	maxConcurrentEvictions = 4
)

// GetRecordMemoryLimit returns the Config.MemoryLimitBytes of a process of
// processBytes. It leaves half to indexes, rewrites, reads and the garbage collector.
func GetRecordMemoryLimit(processBytes int64) int64 { return processBytes / 2 / 5 * 4 }

// loggedRecord is a record in the shared log.
type loggedRecord struct {
	sequence uint64
	entry    sharedlog.Entry
	// cached is nil after an eviction, which happens only to committed records.
	cached *pb.Record
}

func (r *loggedRecord) getMemoryBytes() int64 {
	if r.cached == nil {
		return 0
	}
	return int64(len(r.cached.Body)) + recordOverheadBytes
}

// isOutOfMemory is true only for a replica that is slower than its group,
// because writers wait at the limit of a majority.
func (s *Store) isOutOfMemory() bool { return s.memoryBytes > s.config.MemoryLimitBytes/4*5 }

// EvictRecords reduces the records in memory to half of the limit. It first adds them to the outlines of their
// segments, which can then be freed without reading the log. Writers wait for it, so it uses no
// disk, and the driver calls it independently of Maintain, which can take seconds.
func (s *Store) EvictRecords() {
	candidates := s.listEvictionCandidates()
	_ = s.config.Scheduler.ForEach(context.Background(), len(candidates), maxConcurrentEvictions, func(_ context.Context, index int) error {
		s.evictIfNeeded(candidates[index])
		return nil
	})
}

// needsEviction requires the mutex.
func (s *Store) needsEviction() bool { return s.memoryBytes > s.config.MemoryLimitBytes/2 }

// listEvictionCandidates starts with the segments that need not be decoded again.
func (s *Store) listEvictionCandidates() []*storedSegment {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.needsEviction() {
		return nil
	}
	var outlined, others []*storedSegment
	for _, j := range s.listJournals() {
		for _, stored := range j.segments {
			switch {
			case len(stored.records) == 0:
			case stored.outline != nil && !stored.isOversized:
				outlined = append(outlined, stored)
			default:
				others = append(others, stored)
			}
		}
	}
	return append(outlined, others...)
}

func (s *Store) evictIfNeeded(stored *storedSegment) {
	s.mutex.Lock()
	isNeeded, commit := s.needsEviction(), stored.journal.commit
	s.mutex.Unlock()
	if !isNeeded {
		return
	}
	s.extendOutline(stored)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.evictSegment(stored, commit)
}

// visitRecords passes records, which stored had at some time, to visit. It reads the evicted ones
// from the log. It fails with sharedlog.ErrEntryLost if one is damaged or has been released.
func (s *Store) visitRecords(stored *storedSegment, records []loggedRecord, visit func(*pb.Record) error) error {
	reader := s.log.NewReader()
	defer reader.Close()
	for _, logged := range records {
		record := logged.cached
		if record == nil {
			message, err := reader.ReadMessage(logged.entry)
			if errors.Is(err, sharedlog.ErrEntryLost) {
				s.discardRecord(stored, logged)
			}
			if err != nil {
				return err
			}
			record = message.Record
		}
		if err := visit(record); err != nil {
			return err
		}
	}
	return nil
}

// loadRecords collects the results of visitRecords.
func (s *Store) loadRecords(stored *storedSegment, records []loggedRecord) ([]*pb.Record, error) {
	loaded := make([]*pb.Record, 0, len(records))
	err := s.visitRecords(stored, records, func(record *pb.Record) error {
		loaded = append(loaded, record)
		return nil
	})
	return loaded, err
}

// discardRecord makes repair replace a record that the log has lost, unless that was released.
func (s *Store) discardRecord(stored *storedSegment, lost loggedRecord) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	position := slices.Index(stored.records, lost)
	if position < 0 || stored.isRemoved {
		return
	}
	slog.Warn("discarding a damaged record", "journal", stored.journal.id, "sequence", lost.sequence)
	s.releaseRecords(stored, position, position+1)
	stored.journal.known.Remove(lost.sequence)
}
