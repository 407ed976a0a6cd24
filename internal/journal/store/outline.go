package store

import (
	"context"
	"fmt"

	"github.com/phasordb/phasordb/internal/journal/segment"
	"github.com/phasordb/phasordb/internal/journal/sharedlog"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/series"
)

// loadOutline returns the outline of a segment that has been complete, and computes it if necessary.
// The result is nil if the segment has a file whose index is evicted.
func (s *Store) loadOutline(ctx context.Context, stored *storedSegment) (*segment.Outline, error) {
	if !stored.outlineMutex.LockUnlessDone(ctx) {
		return nil, ctx.Err()
	}
	defer stored.outlineMutex.Unlock()
	s.mutex.Lock()
	outline, logged, isComplete, isOutlined := stored.outline, stored.records, stored.isComplete(), stored.isOutlined()
	s.mutex.Unlock()
	if isOutlined {
		return outline, nil
	}
	if !isComplete {
		return nil, fmt.Errorf("compute the outline of %s: %w", stored.getFileName(), sharedlog.ErrEntryLost)
	}
	builder := &stored.outlineBuilder
	if builder.CountRecords() > len(logged) { // The journal's end has discarded some of them.
		*builder = segment.OutlineBuilder{}
	}
	err := s.visitRecords(stored, logged[builder.CountRecords():], func(record *pb.Record) error {
		if err := builder.AddRecord(record); err != nil {
			return series.Errorf(series.CodeDataLoss, "%v", err)
		}
		return nil
	})
	if err != nil {
		return nil, fmt.Errorf("compute the outline of %s: %w", stored.getFileName(), err)
	}
	outline = builder.BuildOutline()
	*builder = segment.OutlineBuilder{}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !stored.isOutlined() {
		stored.outline, stored.unreleased = outline, outline.Coverage
		if !stored.isRemoved {
			stored.outlineBytes = outline.MeasureMemory()
			s.outlineBytes += stored.outlineBytes
		}
	}
	return stored.outline, nil
}

// extendOpenOutlines decodes the last segment of each journal while it grows. The resent writes of a takeover wait for its marks.
func (s *Store) extendOpenOutlines() {
	s.mutex.Lock()
	var open []*storedSegment
	for _, j := range s.listJournals() {
		if len(j.segments) > 0 {
			open = append(open, j.segments[len(j.segments)-1])
		}
	}
	s.mutex.Unlock()
	for _, stored := range open {
		s.extendOutline(stored)
	}
}

// extendOutline adds the cached, committed records that directly follow those of stored.outlineBuilder. It uses no disk.
func (s *Store) extendOutline(stored *storedSegment) {
	isLocked := stored.outlineMutex.TryLock()
	if !isLocked {
		return // loadOutline holds the records.
	}
	defer stored.outlineMutex.Unlock()
	for _, record := range s.listCachedRecords(stored, stored.outlineBuilder.CountRecords()) {
		if err := stored.outlineBuilder.AddRecord(record); err != nil {
			return // loadOutline reports it.
		}
	}
}

// listCachedRecords returns consecutive committed records of a segment without an outline, after its first skippedCount.
func (s *Store) listCachedRecords(stored *storedSegment, skippedCount int) (records []*pb.Record) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index := skippedCount; !stored.isOutlined() && index < len(stored.records); index++ {
		logged := stored.records[index]
		if logged.cached == nil || logged.sequence != stored.first+uint64(index) || logged.sequence > stored.journal.commit {
			break
		}
		records = append(records, logged.cached)
	}
	return records
}
