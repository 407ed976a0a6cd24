package store

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/journal/segment"
	"github.com/phasordb/phasordb/internal/journal/sharedlog"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/vfs"
	"github.com/phasordb/phasordb/series"
)

// An overloaded replica can lack the outlines of gigabytes, so Maintain frees segments after each outlineBatchBytes.
const outlineBatchBytes = 64 << 20

// Maintain frees the released segments and returns their space. Only one call
// may run at a time.
func (s *Store) Maintain(now time.Time) error {
	startedAt := s.config.Scheduler.Now()
	if s.log.CheckComplete() != nil && s.IsCaughtUp() {
		if err := s.log.RemoveUnreadableFiles(); err != nil {
			return WrapDiskError(err)
		}
	}
	s.markNewSegments(now)
	var outlineError error
	for _, segments := range s.listOutlineBatches() {
		outlineError = cmp.Or(s.computeOutlines(segments), outlineError)
		now := now.Add(s.config.Scheduler.Since(startedAt)) // An overloaded replica takes seconds for each batch.
		if err := s.deleteReleased(now); err != nil {
			return err
		}
		if err := s.compactLog(now); err != nil {
			return err
		}
	}
	s.extendOpenOutlines()
	return outlineError
}

func (s *Store) deleteReleased(now time.Time) error {
	err := WrapWriteError(s.deleteFreedSegments())
	if err != nil && !series.HasCode(err, series.CodeJournalFull) {
		return err
	}
	s.mutex.Lock()
	excessBytes := s.getExcessLogBytes()
	s.mutex.Unlock()
	return cmp.Or(WrapDiskError(errors.Join(s.log.Trim(now, excessBytes), s.updateQuota())), err)
}

// deleteFreedSegments leaves the segments in s.removed if it fails, so that the next call deletes them.
func (s *Store) deleteFreedSegments() error {
	s.advanceEvictedSegments()
	freed, removed, version := s.freeReleased()
	if s.config.BeforeDelete != nil && freed != nil {
		s.mutex.Lock()
		state := s.releaseState
		s.mutex.Unlock()
		if err := s.config.BeforeDelete(state); err != nil {
			return err
		}
	}
	if freed != nil {
		if err := vfs.PublishDurably(s.directory, freedName, segment.EncodeEnvelope(freedMagic, freed)); err != nil {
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
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, stored := range removed {
		s.releaseOutline(stored)
		s.segmentBytes -= segmentOverheadBytes
	}
	s.removed = slices.Delete(s.removed, 0, len(removed))
	return nil
}

// listOutlineBatches divides the complete segments that have no outline. It returns at least one batch.
func (s *Store) listOutlineBatches() (batches [][]*storedSegment) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var segments []*storedSegment
	var sizeBytes int64
	for _, j := range s.listJournals() {
		for _, stored := range j.segments {
			if stored.isOutlined() || !stored.isComplete() {
				continue
			}
			if sizeBytes >= outlineBatchBytes {
				batches = append(batches, segments)
				segments, sizeBytes = nil, 0
			}
			segments = append(segments, stored)
			sizeBytes += stored.size
		}
	}
	return append(batches, segments)
}

// computeOutlines decodes segments, and returns the last error.
func (s *Store) computeOutlines(segments []*storedSegment) (failure error) {
	for _, stored := range segments {
		// A segment with a lost entry has a file now, or awaits repair.
		if _, err := s.loadOutline(context.Background(), stored); err != nil && !errors.Is(err, sharedlog.ErrEntryLost) {
			failure = err
		}
	}
	return failure
}

// freeReleased applies the release rule. It returns the new contents of the
// file of freed spans, or nil, the segments to delete once that is durable, and
// its version.
func (s *Store) freeReleased() (freed *pb.FreedSpans, removed []*storedSegment, version int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	released := s.releases.Advance(s.releaseState)
	s.freeReleasedPrefixes(released)
	var spans pb.FreedSpans
	for _, j := range s.listJournals() {
		// Backward, because freeing removes the element.
		for _, stored := range slices.Backward(j.segments) {
			if !stored.isOutlined() || released == nil {
				continue
			}
			if !stored.isIndexEvicted() {
				stored.unreleased = released.SkipReleased(stored.unreleased, stored.last)
			}
			if len(stored.unreleased) == 0 {
				s.addFreed(j, stored.getSpan())
			}
		}
		spans.Journals = append(spans.Journals, &pb.ReplicationEntry{Journal: uint64(j.id), Freed: j.freed.ToMessages()})
	}
	spans.FreedBy = &pb.StateVersion{ClusterId: s.releaseState.ClusterID, Generation: s.releaseState.Generation, Revision: s.releaseState.Revision}
	if s.freedVersion != s.durableFreedVersion || len(s.removed) > 0 {
		freed = &spans
	}
	return freed, slices.Clone(s.removed), s.freedVersion
}

func (s *Store) deleteSegment(stored *storedSegment) error {
	stored.fileMutex.Lock()
	defer stored.fileMutex.Unlock()
	if stored.directory != nil {
		if err := s.directory.Remove(stored.getFileName()); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.releaseRecords(stored, 0, len(stored.records))
	s.resize(stored, 0)
	return nil
}
