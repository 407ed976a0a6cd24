package store

import (
	"errors"
	"io/fs"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/journal/segment"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/series"
)

// Disk space outside the quota, for tail copies, repair, rewrites and the
// writes that are in flight when the quota fills.
const (
	minReserveBytes = 32 << 20
	maxReserveBytes = 2 << 30
)

// Maintain frees the released segments and returns their space. Only one call
// may run at a time.
func (s *Store) Maintain(now time.Time) error {
	coverageError := s.computeCoverage()
	if err := s.deleteReleased(now); err != nil {
		return WrapDiskError(err)
	}
	return coverageError
}

func (s *Store) deleteReleased(now time.Time) error {
	freed, removed, version := s.freeReleased()
	if s.config.BeforeDelete != nil && (freed != nil || len(removed) > 0) {
		s.mutex.Lock()
		state := s.state
		s.mutex.Unlock()
		if err := s.config.BeforeDelete(state); err != nil {
			return err
		}
	}
	if freed != nil {
		if err := publishDurably(s.directory, freedName, segment.EncodeEnvelope(freedMagic, freed)); err != nil {
			return err
		}
		s.mutex.Lock()
		s.durableFreedVersion = version
		s.mutex.Unlock()
	}
	for _, stored := range removed {
		if err := s.deleteSegment(stored); err != nil {
			return err
		}
	}
	return errors.Join(s.log.Trim(now), s.updateQuota())
}

// computeCoverage decodes the complete segments that have no file yet.
func (s *Store) computeCoverage() (failure error) {
	records := map[*storedSegment][]*pb.Record{}
	s.mutex.Lock()
	for _, j := range s.journals {
		for _, stored := range j.segments {
			if !stored.hasCoverage && stored.isComplete() {
				records[stored] = stored.records
			}
		}
	}
	s.mutex.Unlock()
	for stored, segmentRecords := range records {
		coverage, err := segment.ComputeCoverage(segmentRecords)
		if err != nil {
			failure = series.Errorf(series.CodeDataLoss, "compute coverage of %s: %v", stored.getFileName(), err)
			continue
		}
		s.mutex.Lock()
		stored.hasCoverage, stored.unreleased = true, coverage
		s.mutex.Unlock()
	}
	return failure
}

// freeReleased applies the release rule. It returns the new contents of the
// file of freed spans, or nil, the segments to delete once that is durable, and
// its version.
func (s *Store) freeReleased() (freed *pb.FreedSpans, removed []*storedSegment, version int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var spans pb.FreedSpans
	for _, j := range s.listJournals() {
		// Backward, because freeing removes the element.
		for _, stored := range slices.Backward(j.segments) {
			if !stored.hasCoverage {
				continue
			}
			if stored.unreleased = s.state.SkipReleased(stored.unreleased, stored.last); len(stored.unreleased) == 0 {
				s.addFreed(j, stored.getSpan())
			}
		}
		spans.Journals = append(spans.Journals, &pb.JournalFact{Journal: uint64(j.id), Freed: j.freed.ToMessages()})
	}
	if s.freedVersion != s.durableFreedVersion {
		freed = &spans
	}
	removed, s.removed = s.removed, nil
	return freed, removed, s.freedVersion
}

func (s *Store) deleteSegment(stored *storedSegment) error {
	stored.fileMutex.Lock()
	defer stored.fileMutex.Unlock()
	if stored.index != nil {
		if err := s.directory.Remove(stored.getFileName()); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.releaseRecords(stored, 0)
	s.resize(stored, 0)
	return nil
}

// updateQuota lowers the quota to what the disk can hold.
func (s *Store) updateQuota() error {
	freeBytes, err := s.directory.FreeBytes()
	if err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	capacity := s.usedBytes + freeBytes
	reserve := min(max(min(capacity, s.config.QuotaBytes)/4, minReserveBytes), maxReserveBytes)
	s.quotaBytes = max(min(s.config.QuotaBytes, capacity-reserve), 0)
	s.limitBytes = min(s.config.QuotaBytes+maxReserveBytes, capacity-reserve/2)
	return nil
}
