// Package store is the state of a journal replica on its disk. It has no
// background task and uses no network: a driver calls Sync, Maintain,
// EvictRecords and the functions of ListRewrites, and delivers the responses.
//
// Invariants:
//   - A record is acknowledged only after it is durable, and never after the
//     journal is sealed here.
//   - A segment is freed only after every range that it covers has released it in a state
//     that the chain of checkpoints includes, and its bytes are deleted only after that is durable.
//   - A full disk is no DiskError: the store refuses what does not fit, and continues to seal, read and free.
//   - Every wait of a request ends with its context, and no request waits behind work that waits for admission.
//   - A seal need not be stored. Open takes a state that either shows the seal, or whose
//     announcement of this start keeps its end from committing: see cluster.SealDirectly.
package store

import (
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/segment"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/budget"
	"github.com/phasordb/phasordb/internal/platform/lru"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/platform/vfs"
	"github.com/phasordb/phasordb/series"
)

// Config describes a replica.
type Config struct {
	ID     cluster.ReplicaID
	DiskID uint64
	// QuotaBytes bounds the directory.
	QuotaBytes int64
	// MemoryLimitBytes bounds the records in memory. They are evicted above half of it, writers wait
	// at it, and the replica refuses appends at 5/4 of it. Zero suits DefaultProcessMemoryBytes.
	// The indexes of segment files take up to a further quarter of it.
	MemoryLimitBytes int64
	// SegmentMemoryLimitBytes bounds what stays in memory for each segment, by lowering the quota. Separately, writers wait
	// while the outlines of the segments without a file exceed it. Zero means a third of MemoryLimitBytes.
	SegmentMemoryLimitBytes int64
	// LogFileBytes is the size of one file of the shared log.
	LogFileBytes int64
	// ProcessorCount, if not zero, bounds the concurrent rewrites.
	ProcessorCount int
	Random         *rand.Rand
	// Scheduler supplies the locks that are held during disk operations.
	Scheduler task.Scheduler
	// BeforeDelete, if set, receives a state that justifies the frees and deletions
	// that Maintain is about to make durable. Its error is a disk failure.
	BeforeDelete func(*cluster.State) error
	// BeforeWrite, if set, precedes each append to the log and each new segment file. Its error counts as one of that write.
	BeforeWrite func() error
}

func (s *Store) prepareWrite() error {
	if s.config.BeforeWrite == nil {
		return nil
	}
	return s.config.BeforeWrite()
}

// DiskError is a failed change of the disk. The process must stop after it,
// because a failed fsync cannot be retried.
type DiskError struct{ Cause error }

func (e *DiskError) Error() string { return "disk failure: " + e.Cause.Error() }

func (e *DiskError) Unwrap() error { return e.Cause }

// WrapDiskError returns cause as a *DiskError, or nil if that is nil.
func WrapDiskError(cause error) error {
	if cause == nil {
		return nil
	}
	return &DiskError{cause}
}

// WrapWriteError is WrapDiskError for a write that can be repeated. A full disk is then no failure of the disk.
func WrapWriteError(cause error) error {
	if errors.Is(cause, vfs.ErrDiskFull) {
		return series.Errorf(series.CodeJournalFull, "%v", cause)
	}
	return WrapDiskError(cause)
}

// Store is safe for concurrent use.
type Store struct {
	directory  vfs.FS
	config     Config
	generation uint64

	// decodeTokens has an element for each segment that is being decoded.
	decodeTokens        task.Semaphore
	filterTokens        filterTokens
	streamPages         *lru.Cache[pagedBlock, *segment.StreamPages]
	overdueRewriteMutex task.Mutex
	responseMemory      *budget.Pool
	// pacedRewriteMutex is held during a rewrite for a reader, and the pause after it, while areAppendsLate is set.
	pacedRewriteMutex task.Mutex
	areAppendsLate    atomic.Bool

	// compactionMutex is held while isCompacting is set.
	compactionMutex task.Mutex
	isCompacting    atomic.Bool

	syncMutex  task.Mutex // Precedes mutex.
	logFailure error

	mutex sync.Mutex
	state *cluster.State
	// releaseState is at least as new as the state that justifies any free. It is state, or a newer argument of ApplyCheckpoint.
	releaseState *cluster.State
	releases     cluster.ReleaseTracker
	journalIndex
	queue []queuedRecord
	// durableFreedVersion is the freedVersion that the disk has.
	durableFreedVersion int64

	scrubCount int64
	// directoryLimitBytes is the size of the directory at which writers wait.
	directoryLimitBytes int64
	// maxStoredBytes is that size if the disk is no limit. Writers leave rewriteReserveBytes of it to rewrites.
	maxStoredBytes, rewriteReserveBytes int64
	// quotaBytes is the usage at which writers refuse writes.
	quotaBytes  int64
	limitBytes  int64 // The usage at which the replica itself refuses appends.
	writerCount int64
	// diskBytes is the space that the disk has for the log and the segment files, including their present size.
	diskBytes        int64
	diskReserveBytes int64
	// queuedBytes and rewritingBytes are about to be written: the records that await a Sync, and the files of rewrites.
	queuedBytes, rewritingBytes int64
	spaceReserveNeededAt        time.Time
}

// Close closes the files. No other call may be running.
func (s *Store) Close() { s.log.Close() }

// ApplyState applies a state of the config store.
func (s *Store) ApplyState(state *cluster.State) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.state != nil && state.Revision <= s.state.Revision {
		return
	}
	s.state, s.writerCount = state, 0
	if s.releaseState == nil || state.Revision >= s.releaseState.Revision {
		s.releaseState = state
	}
	for _, j := range s.listJournals() {
		// A journal is deleted once no range refers to it.
		if record := state.Journals[j.id]; j.revision <= state.Revision && (record == nil || record.CreateRevision != j.revision) {
			j.isSealed = true
			s.removeSegments(j, 0, len(j.segments))
			delete(s.journals, j.id)
		}
	}
	for _, record := range state.ListMatchingJournals(func(record *cluster.Journal) bool { return record.Group == s.config.ID.Group }) {
		j := s.getJournal(record.ID, record.CreateRevision)
		if record.State == cluster.Open {
			s.writerCount++
			continue
		}
		j.isSealed = true
		if record.State == cluster.Sealed && !j.hasEnd {
			s.setEnd(j, record.End)
		}
	}
}

// CheckTarget refuses a request for another disk or another generation. A
// request without a target is for any disk.
func (s *Store) CheckTarget(target *pb.ReplicaTarget) error {
	if target == nil || (target.DiskId == s.config.DiskID && target.Generation == s.generation) {
		return nil
	}
	return series.Errorf(series.CodeUnavailable, "replica %v is the disk %016x of generation %d, expected the disk %016x of generation %d",
		s.config.ID, s.config.DiskID, s.generation, target.DiskId, target.Generation)
}

// findJournal returns the journal of a request for target, which was created at
// revision. It may be newer than the replica's view of the config store.
func (s *Store) findJournal(target *pb.ReplicaTarget, id cluster.JournalID, revision int64) (*journal, error) {
	if err := s.CheckTarget(target); err != nil {
		return nil, err
	}
	j := s.journals[id]
	if j == nil && revision > s.state.Revision {
		// Revisions restart with each generation, so a journal from before a restore also looks new.
		if target.GetGeneration() != s.generation {
			return nil, series.Errorf(series.CodeUnavailable, "journal %v is not known in generation %d", id, s.generation)
		}
		j = s.getJournal(id, revision)
	}
	if j == nil || j.revision != revision {
		return nil, series.Errorf(series.CodeNotFound, "journal %v of revision %d is not in group %s", id, revision, s.config.ID.Group)
	}
	return j, nil
}

// IsCaughtUp reports whether the replica abstains for no journal, and its disk accounts for every committed record
// but those that are queued for it. No writer counts on those, and a slow replica always has some.
func (s *Store) IsCaughtUp() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.durableFreedVersion == s.freedVersion &&
		!slices.ContainsFunc(s.listJournals(), func(j *journal) bool { return j.abstains || j.countMissing(0) > 0 })
}

// SampleCommits makes GetStatus count a queued record as missing if that was
// committed before the previous call.
func (s *Store) SampleCommits() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, j := range s.journals {
		j.recentCommit, j.overdueCommit = j.commit, j.recentCommit
	}
}

// GetStatus describes the replica's journals, and the ranges that pin their segments.
func (s *Store) GetStatus() *pb.ReplicaStatus {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	status := &pb.ReplicaStatus{Usage: s.getUsage(), LogBytes: s.log.SizeBytes()}
	for _, j := range s.listJournals() {
		entry := &pb.ReplicaJournalStatus{Journal: uint64(j.id), SegmentCount: uint32(len(j.segments)), Commit: j.commit,
			MissingRecordCount: j.countMissing(j.overdueCommit), Abstains: j.abstains}
		entry.QueuedRecordCount = j.getMissing().Count() - entry.MissingRecordCount
		status.Journals = append(status.Journals, entry)
		var pin *pb.SegmentPin
		for _, stored := range j.segments {
			entry.Bytes += stored.size
			if len(stored.unreleased) == 0 {
				continue
			}
			if pinning := stored.unreleased[0].Range; pin == nil || pin.Range != pinning {
				pin = &pb.SegmentPin{Span: stored.getSpan().ToMessage(), Range: pinning}
				entry.Pins = append(entry.Pins, pin)
			}
			pin.Span.Last = stored.last
			pin.SegmentCount++
			pin.Bytes += stored.size
		}
	}
	return status
}
