package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/journal/segment"
	"github.com/phasordb/phasordb/internal/journal/sharedlog"
	"github.com/phasordb/phasordb/internal/platform/vfs"
	"github.com/phasordb/phasordb/series"
)

const (
	// readAheadSegments is the number of segments of one journal that its readers rewrite at once.
	readAheadSegments = 4
	// maxConcurrentDecodes bounds the rewrites and the reads of oversized segments
	// of all journals together. Package segment bounds the memory of each.
	maxConcurrentDecodes = 6
	// A file that exceeds its records by more than smallGrowthBytes needs free disk space.
	smallGrowthBytes = 1 << 20
	// maxRewritePause bounds the pause after a rewrite that has waited for a stalled disk.
	maxRewritePause = time.Second
)

var errRewritePaused = errors.New("the rewrite is paused")

// getDecodeLimit leaves a third of the processors to appends, because admission does not delay the rewrites for readers.
func getDecodeLimit(processorCount int) int {
	if processorCount == 0 {
		return maxConcurrentDecodes
	}
	return min(max(processorCount*2/3, 1), maxConcurrentDecodes)
}

func (s *storedSegment) awaitsRewrite() bool {
	return s.directory == nil && !s.isOversized && s.isComplete()
}

// rewriteForRead is rewrite for a reader that needs the records up to last. All
// readers reach a segment together, so those that find it busy first rewrite one of the next.
func (s *Store) rewriteForRead(ctx context.Context, stored *storedSegment, last uint64) error {
	if isPaced, err := s.rewriteIfAppendsAreLate(ctx, stored); isPaced {
		return err
	}
	s.mutex.Lock()
	segments := stored.journal.segments
	position, _ := stored.journal.searchSegments(stored.first)
	candidates := slices.DeleteFunc(slices.Clone(segments[position:min(position+readAheadSegments, len(segments))]),
		func(next *storedSegment) bool { return next.first > last || !next.awaitsRewrite() })
	s.mutex.Unlock()
	for _, next := range candidates {
		if next.fileMutex.TryLock() {
			err := s.continueRewriteLocked(ctx, next, segment.NeverPause)
			if next.fileMutex.Unlock(); err != nil {
				return err
			}
			break
		}
	}
	return s.rewrite(ctx, stored)
}

// SetAppendsLate reports whether the records of most writers wait for this replica. Until that ends, the rewrites for
// readers take at most half of a processor, and the hedges of those readers find another replica.
func (s *Store) SetAppendsLate(areLate bool) { s.areAppendsLate.Store(areLate) }

func (s *Store) rewriteIfAppendsAreLate(ctx context.Context, stored *storedSegment) (isPaced bool, _ error) {
	if !s.areAppendsLate.Load() {
		return false, nil
	}
	if !s.pacedRewriteMutex.LockUnlessDone(ctx) {
		return true, ctx.Err()
	}
	if !s.areAppendsLate.Load() {
		s.pacedRewriteMutex.Unlock()
		return false, nil
	}
	start := s.config.Scheduler.Now()
	err := s.rewrite(ctx, stored)
	s.config.Scheduler.AfterFunc(min(max(s.config.Scheduler.Since(start), 0), maxRewritePause), s.pacedRewriteMutex.Unlock)
	return true, err
}

// rewrite gives a complete segment its file, unless it has one, is oversized or was freed. Admission does not
// delay it. Its waits end with ctx, but work that has begun is finished, because the next reader needs it too.
func (s *Store) rewrite(ctx context.Context, stored *storedSegment) error {
	return s.continueRewrite(ctx, stored, segment.NeverPause)
}

// continueRewrite is rewrite, but returns errRewritePaused once shouldPause returns true.
func (s *Store) continueRewrite(ctx context.Context, stored *storedSegment, shouldPause func() bool) error {
	if !stored.fileMutex.LockUnlessDone(ctx) {
		return ctx.Err()
	}
	defer stored.fileMutex.Unlock()
	return s.continueRewriteLocked(ctx, stored, shouldPause)
}

// continueRewriteLocked requires stored.fileMutex.
func (s *Store) continueRewriteLocked(ctx context.Context, stored *storedSegment, shouldPause func() bool) error {
	s.mutex.Lock()
	logged, isDone := stored.records, !stored.awaitsRewrite() || stored.isRemoved
	s.mutex.Unlock()
	if isDone {
		return nil
	}
	if !s.decodeTokens.AcquireUnlessDone(ctx) {
		return ctx.Err()
	}
	defer s.decodeTokens.Release()
	builder, err := s.takeBuilder(ctx, stored, logged)
	if errors.Is(err, sharedlog.ErrEntryLost) {
		return nil // The segment is incomplete until its repair.
	}
	if err != nil {
		return fmt.Errorf("rewrite %s: %w", stored.getFileName(), err)
	}
	file, err := builder.Continue(shouldPause)
	switch {
	case errors.Is(err, segment.ErrTooLarge):
		s.mutex.Lock()
		defer s.mutex.Unlock()
		stored.isOversized = true
		return nil
	case err != nil:
		return series.Errorf(series.CodeDataLoss, "rewrite %s: %v", stored.getFileName(), err)
	case file == nil:
		stored.pausedBuilder.Store(builder)
		return errRewritePaused
	}
	index, err := segment.ReadIndex(bytes.NewReader(file), int64(len(file)))
	if err != nil {
		return err
	}
	return s.writeFileIfFits(stored, index, file)
}

// writeFileIfFits publishes the file of a rewrite, or else makes stored oversized. It requires stored.fileMutex.
func (s *Store) writeFileIfFits(stored *storedSegment, index *segment.Index, file []byte) error {
	fileBytes := int64(len(file))
	if s.reserveFileSpace(stored, fileBytes) {
		err := s.publishSegment(stored, index, func(name string) error { return vfs.PublishDurably(s.directory, name, file) })
		s.mutex.Lock()
		s.rewritingBytes -= fileBytes
		s.mutex.Unlock()
		if !series.HasCode(err, series.CodeJournalFull) {
			return err
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	stored.isOversized, stored.refusedFileBytes = true, fileBytes
	return nil
}

func (s *Store) reserveFileSpace(stored *storedSegment, fileBytes int64) (isReserved bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.hasSpaceFor(stored, fileBytes) {
		return false
	}
	s.rewritingBytes += fileBytes
	return true
}

// resumeRewrites permits the rewrites that lacked space, if their files now fit. It requires the mutex.
func (s *Store) resumeRewrites() {
	for _, j := range s.journals {
		for _, stored := range j.segments {
			if stored.refusedFileBytes > 0 && s.hasSpaceFor(stored, stored.refusedFileBytes) {
				stored.isOversized, stored.refusedFileBytes = false, 0
			}
		}
	}
}

// takeBuilder returns the paused builder of stored, or a new one for its records logged.
func (s *Store) takeBuilder(ctx context.Context, stored *storedSegment, logged []loggedRecord) (*segment.FileBuilder, error) {
	if paused := stored.pausedBuilder.Swap(nil); paused != nil {
		return paused, nil
	}
	records, err := s.loadRecords(stored, logged)
	if err != nil {
		return nil, err
	}
	outline, err := s.loadOutline(ctx, stored)
	if err != nil {
		return nil, err
	}
	return segment.NewFileBuilder(stored.journal.id, records, outline), nil
}

// hasSpaceFor reports whether the disk can take the file of a segment, even if
// each concurrent rewrite grows as much. The quota admitted only its records. It requires the mutex.
func (s *Store) hasSpaceFor(stored *storedSegment, fileBytes int64) bool {
	if !s.canCopy(fileBytes) || !s.isWithinQuota(fileBytes) {
		return false
	}
	growthBytes := fileBytes - stored.size
	freeBytes := min(s.limitBytes-s.usedBytes, s.getDirectoryFreeBytes())
	return growthBytes <= smallGrowthBytes || maxConcurrentDecodes*growthBytes <= freeBytes
}

// publishSegment requires stored.fileMutex, which makes Maintain wait with the
// deletion of a segment that is freed meanwhile.
func (s *Store) publishSegment(stored *storedSegment, index *segment.Index, publish func(name string) error) error {
	err := s.prepareWrite()
	if err == nil {
		err = publish(stored.getFileName())
	}
	if err != nil {
		return WrapWriteError(fmt.Errorf("write %s: %w", stored.getFileName(), err))
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.addFile(stored, index)
	return nil
}
