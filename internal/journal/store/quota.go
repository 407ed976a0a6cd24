package store

import (
	"math"
	"strings"
	"time"

	"github.com/phasordb/phasordb/internal/journal/protocol"
	"github.com/phasordb/phasordb/internal/journal/sharedlog"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/admission"
	"github.com/phasordb/phasordb/series"
)

const (
	// minDirectoryBytes lets a replica with a tiny quota have a log, whose writes are padded.
	minDirectoryBytes = 256 << 20
	// Disk space that writers cannot fill, for the shared log, tail copies, repair,
	// rewrites and the writes that are in flight when the quota fills.
	minReserveBytes = 32 << 20
	maxReserveBytes = 2 << 30
	// maxHeadroomBytes is the free space of a large directory at which rewrites lose their delay.
	maxHeadroomBytes = 512 << 20
	// At least 1/rewriteReserveDivisor of the directory stays free for the files of rewrites.
	rewriteReserveDivisor = 8
	// Nodes flush when the files have this share of the rest. See journal/decisions/cost-of-grid.md.
	flushedDirectoryShare = 0.6
	// spaceReserveRetention keeps the space reserve between a flush that frees all records and the next write.
	spaceReserveRetention = 10 * time.Second
)

// IsRecordFile reports whether the file called name holds records. The other files are needed to start and to free space.
func IsRecordFile(name string) bool {
	return sharedlog.IsLogFile(name) || strings.HasPrefix(name, segmentPrefix) || name == partialFileName
}

// updateQuota derives the limits from the configured quota, and from what the disk can hold.
//
// Each use of the disk leaves a part of diskReserveBytes free. New writes leave all of it, and 3/4 once their
// segment files exist. The appends and repairs of a replica that is fuller than its group leave 1/2, and rewrites 1/4.
// The rest is for the records without which a flush, a seal or a replay cannot finish.
func (s *Store) updateQuota() error {
	// In this order, a concurrent write makes diskBytes too small, and never too large.
	s.mutex.Lock()
	storedBytes := s.getStoredBytes()
	s.mutex.Unlock()
	freeBytes, err := s.directory.FreeBytes()
	if err != nil {
		return err
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	directoryBytes := max(s.config.QuotaBytes, minDirectoryBytes)
	directoryReserve := min(directoryBytes/8, maxReserveBytes)
	dataBytes := min(s.config.QuotaBytes, directoryBytes-directoryReserve)

	capacity := s.usedBytes + freeBytes
	s.diskBytes = storedBytes + freeBytes
	s.diskReserveBytes = min(max(min(capacity, dataBytes)/4, minReserveBytes), maxReserveBytes)
	s.quotaBytes = max(min(dataBytes, capacity-s.diskReserveBytes), 0)
	s.quotaBytes = min(s.quotaBytes, s.getMemoryQuotaBytes())
	s.maxStoredBytes = directoryBytes - directoryReserve/2
	s.directoryLimitBytes = min(s.maxStoredBytes, s.getDiskLimitBytes())
	s.rewriteReserveBytes = max(s.maxStoredBytes/rewriteReserveDivisor, s.sumLargestLoggedSegments())
	s.limitBytes = dataBytes + maxReserveBytes
	s.resumeRewrites()
	return nil
}

// NeedsSpaceReserve reports whether the store has had records to free, or an almost full disk, within spaceReserveRetention.
// The first call also starts that time.
func (s *Store) NeedsSpaceReserve() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.getStoredBytes() > 0 || s.quotaBytes == 0 || s.spaceReserveNeededAt.IsZero() {
		s.spaceReserveNeededAt = s.config.Scheduler.Now()
		return true
	}
	return s.config.Scheduler.Since(s.spaceReserveNeededAt).Abs() < spaceReserveRetention
}

// The remaining methods require the mutex.

// getMemoryQuotaBytes returns the usage at which segments of the present mean size would reach Config.SegmentMemoryLimitBytes.
// That is no limit below half of it, where a few small segments would give a wrong estimate.
func (s *Store) getMemoryQuotaBytes() int64 {
	if s.segmentBytes <= s.config.SegmentMemoryLimitBytes/2 {
		return math.MaxInt64
	}
	return int64(float64(s.usedBytes) * float64(s.config.SegmentMemoryLimitBytes) / float64(s.segmentBytes))
}

func (s *Store) getStoredBytes() int64 { return s.usedBytes - s.loggedBytes + s.log.SizeBytes() }

func (s *Store) getDiskFreeBytes() int64 { return s.diskBytes - s.getStoredBytes() - s.queuedBytes }

// canCopy reports whether a rewrite or a compaction may write sizeBytes. Its input keeps its space until those log files are empty.
func (s *Store) canCopy(sizeBytes int64) bool {
	return sizeBytes <= s.getDiskFreeBytes()-s.rewritingBytes-s.diskReserveBytes/4
}

// checkSpace refuses sizeBytes of data that the group can store without this replica.
func (s *Store) checkSpace(sizeBytes int64) error {
	freeBytes := min(s.limitBytes-s.usedBytes, s.getDiskFreeBytes()-s.loggedBytes-s.diskReserveBytes/2)
	if sizeBytes > freeBytes {
		return series.Errorf(series.CodeJournalFull, "replica %v uses %d bytes and has space for %d more, expected at least %d",
			s.config.ID, s.usedBytes, max(freeBytes, 0), sizeBytes)
	}
	return nil
}

func (s *Store) getDiskLimitBytes() int64 { return max(s.diskBytes-s.diskReserveBytes/4*3, 0) }

// sumLargestLoggedSegments bounds the rewrites that empty the oldest file of the log, which has a segment of each journal.
func (s *Store) sumLargestLoggedSegments() (sizeBytes int64) {
	for _, j := range s.journals {
		var largestBytes int64
		for _, stored := range j.segments {
			if stored.directory == nil {
				largestBytes = max(largestBytes, stored.size)
			}
		}
		sizeBytes += largestBytes
	}
	return sizeBytes
}

// getDirectoryFreeBytes returns the space for new records. The disk reserves a future file for each record
// without one. The quota reserves only rewriteReserveBytes, because the log shrinks as the rewrites advance.
func (s *Store) getDirectoryFreeBytes() int64 {
	return min(s.getDiskLimitBytes()-s.loggedBytes, s.maxStoredBytes-min(s.loggedBytes, s.rewriteReserveBytes)) - s.getStoredBytes()
}

// isWithinQuota reports whether the quota has space for the file of a rewrite. It does not bound a replica whose group has admitted more.
func (s *Store) isWithinQuota(fileBytes int64) bool {
	return s.usedBytes > s.maxStoredBytes || s.getStoredBytes()+s.rewritingBytes+fileBytes <= s.maxStoredBytes
}

// getDirectoryUtilization reaches admission.FlushWatermark when nodes should flush.
func (s *Store) getDirectoryUtilization() float64 {
	disk := admission.Space{UsedBytes: s.getStoredBytes() + s.loggedBytes, LimitBytes: s.diskBytes}
	logged := admission.Space{UsedBytes: s.loggedBytes, LimitBytes: protocol.MaxLoggedBytes}
	files := admission.Space{UsedBytes: s.getStoredBytes(), LimitBytes: s.maxStoredBytes - min(s.loggedBytes, s.rewriteReserveBytes)}
	const freeSpaceWeight = (1 - admission.FlushWatermark) / (1 - flushedDirectoryShare)
	return min(max(disk.GetUtilization(), logged.GetUtilization(), 1-freeSpaceWeight*(1-files.GetUtilization())), 1)
}

// getExcessLogBytes returns how much the log should shrink, so that writers need not wait. It can be negative.
func (s *Store) getExcessLogBytes() int64 {
	return min(s.directoryLimitBytes/4, maxHeadroomBytes) - s.getDirectoryFreeBytes()
}

// hasExcessOutlines reports whether rewrites should not wait, because only a segment with a file can drop its outline.
func (s *Store) hasExcessOutlines() bool { return s.outlineBytes > s.config.SegmentMemoryLimitBytes/2 }

// getUsage reports as FreeMemoryBytes the smallest of the limits that rewrites relieve without a flush.
func (s *Store) getUsage() *pb.JournalUsage {
	directoryBytes := min(protocol.MaxLoggedBytes-s.loggedBytes, s.getDirectoryFreeBytes()/2)
	freeBytes := min(s.config.MemoryLimitBytes-s.memoryBytes, directoryBytes)
	if s.hasExcessOutlines() {
		freeBytes = min(freeBytes, s.config.SegmentMemoryLimitBytes-s.outlineBytes)
	}
	return &pb.JournalUsage{UsedBytes: s.usedBytes, QuotaBytes: s.quotaBytes, WriterCount: s.writerCount,
		FreeMemoryBytes: freeBytes, FreeDirectoryBytes: directoryBytes, DirectoryPercent: int64(100 * s.getDirectoryUtilization())}
}
