package store

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/journal/protocol"
	"github.com/phasordb/phasordb/internal/platform/admission"
)

const (
	// A segment that is released before its delay is never written a second time.
	// That saves most of a replica's work for a node that keeps filling large
	// segments, because such a node also flushes within that time. Once it stops, as
	// after a backfill, its segments are rewritten, so that a takeover need not
	// wait for that.
	rewriteDelay = 4 * time.Second
	// A segment retains the released records that share its log files, whose space must return
	// within 60 s. After maxRewriteDelay, neither a busy journal nor admission postpones its rewrite.
	maxRewriteDelay = 45 * time.Second
	// A journal is busy while it has a large segment younger than busyDuration. While the group
	// writes enough to flush within maxRewriteDelay, 1/busyShareDivisor of the mean journal's bytes suffices.
	busyDuration      = 6 * time.Second
	largeSegmentBytes = 8 << 20
	busyShareDivisor  = 3
)

// ListRewrites returns a function for each segment that is due to move from the
// shared log to its own file, most urgent first. They may run concurrently, and the controller of ctx admits them.
func (s *Store) ListRewrites(ctx context.Context, now time.Time) []func() error {
	listedAt := s.config.Scheduler.Now()
	s.markNewSegments(now)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	var waiting []*storedSegment
	var recordBytes int64
	isBusy := s.findBusyJournals(now)
	for _, j := range s.listJournals() {
		for _, stored := range j.segments {
			if stored.directory != nil {
				continue
			}
			recordBytes += stored.size
			if stored.awaitsRewrite() {
				waiting = append(waiting, stored)
			}
		}
	}
	slices.SortStableFunc(waiting, func(a, b *storedSegment) int { return a.firstSeenAt.Compare(b.firstSeenAt) })
	// Writers flush from half of MaxLoggedBytes on, which makes a rewrite unnecessary.
	targetBytes := min(protocol.MaxLoggedBytes/4*3, s.quotaBytes/2, recordBytes-s.getExcessLogBytes())
	var urgent, due []func() error
	for _, stored := range waiting {
		age := now.Sub(stored.firstSeenAt)
		rewrite := func() error {
			return s.rewriteInBackground(ctx, stored, maxRewriteDelay-age-s.config.Scheduler.Since(listedAt))
		}
		isOld := age >= maxRewriteDelay || (age >= rewriteDelay && !isBusy[stored.journal])
		// A small segment can wait for its first reader, and so does not delay the backlog of the takeover.
		if stored.journal.hasEnd && stored.size >= largeSegmentBytes {
			urgent = append(urgent, rewrite) // Survivors are about to read it.
		} else if isOld || recordBytes > targetBytes || s.hasExcessOutlines() {
			due = append(due, rewrite)
			recordBytes -= stored.size
		}
	}
	return append(urgent, due...)
}

// findBusyJournals requires the mutex.
func (s *Store) findBusyJournals(now time.Time) map[*journal]bool {
	isBusy, recentBytes := map[*journal]bool{}, map[*journal]int64{}
	var totalBytes int64
	for _, j := range s.journals {
		for _, stored := range j.segments {
			if stored.directory == nil && now.Sub(stored.firstSeenAt) < busyDuration {
				isBusy[j] = isBusy[j] || stored.size >= largeSegmentBytes
				recentBytes[j] += stored.size
				totalBytes += stored.size
			}
		}
	}
	// Writers flush in turn, so each does once while the group writes about this much.
	flushedBytes := min(protocol.MaxLoggedBytes, min(s.maxStoredBytes, s.diskBytes)/2)
	if totalBytes*int64(maxRewriteDelay/busyDuration) >= flushedBytes {
		for j, sizeBytes := range recentBytes {
			isBusy[j] = isBusy[j] || sizeBytes*busyShareDivisor*int64(len(recentBytes)) >= totalBytes
		}
	}
	return isBusy
}

// markNewSegments starts the delays of new segments. Maintain calls it too, because the
// next ListRewrites follows only after the previous rewrites, which can take maxRewriteDelay.
func (s *Store) markNewSegments(now time.Time) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, j := range s.journals {
		for _, stored := range j.segments {
			if stored.firstSeenAt.IsZero() {
				stored.firstSeenAt = now
			}
		}
	}
}

// rewriteInBackground follows admission for admissionTimeout.
func (s *Store) rewriteInBackground(ctx context.Context, stored *storedSegment, admissionTimeout time.Duration) error {
	defer stored.pausedBuilder.Store(nil)
	isFinished, err := s.rewriteWhileAdmitted(ctx, stored, admissionTimeout)
	if !isFinished {
		err = s.rewriteOverdue(ctx, stored)
	}
	if errors.Is(err, context.Canceled) {
		return nil
	}
	return err
}

// rewriteWhileAdmitted waits for admission only between its steps, where it holds no lock and no token.
func (s *Store) rewriteWhileAdmitted(ctx context.Context, stored *storedSegment, timeout time.Duration) (isFinished bool, err error) {
	if timeout <= 0 {
		return false, nil
	}
	admissionContext, cancel := s.config.Scheduler.WithTimeout(ctx, timeout)
	defer cancel()
	admissionError := admission.RunInClass(admissionContext, admission.Maintenance, func(taskContext context.Context) error {
		for {
			err = s.rewriteUnlessReleased(ctx, stored, func() bool { return admission.IsYieldDue(taskContext) })
			if !errors.Is(err, errRewritePaused) {
				return nil
			}
			if err := admission.Yield(taskContext); err != nil {
				return err
			}
		}
	})
	return admissionError == nil, err
}

// rewriteOverdue takes at most one processor from live writes. It pauses for a compaction, which frees space sooner.
func (s *Store) rewriteOverdue(ctx context.Context, stored *storedSegment) error {
	if ctx.Err() != nil || !s.overdueRewriteMutex.LockUnlessDone(ctx) {
		return ctx.Err()
	}
	defer s.overdueRewriteMutex.Unlock()
	for {
		if err := s.rewriteUnlessReleased(ctx, stored, s.isCompacting.Load); !errors.Is(err, errRewritePaused) {
			return err
		}
		if !s.compactionMutex.LockUnlessDone(ctx) {
			return ctx.Err()
		}
		s.compactionMutex.Unlock()
	}
}

// rewriteUnlessReleased leaves a released segment to Maintain, which may not have reached it yet.
func (s *Store) rewriteUnlessReleased(ctx context.Context, stored *storedSegment, shouldPause func() bool) error {
	_, err := s.loadOutline(ctx, stored) // The rewrite encounters the same error.
	if err == nil && s.isReleased(stored) {
		return nil
	}
	return s.continueRewrite(ctx, stored, shouldPause)
}

// isReleased requires the outline of stored.
func (s *Store) isReleased(stored *storedSegment) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	released := s.releases.Advance(s.releaseState)
	return released != nil && len(released.SkipReleased(stored.unreleased, stored.last)) == 0
}
