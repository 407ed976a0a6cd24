package store

import (
	"cmp"
	"context"
	"errors"
	"math"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/segment"
	"github.com/phasordb/phasordb/internal/journal/span"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/vfs"
	"github.com/phasordb/phasordb/series"
)

// ReadSlice sends the blocks of one range and epoch, in order. It fails at the
// first sequence number that is neither in a complete segment nor freed.
//
// The request must name a pending slice, whose end is committed and ends a
// segment. A freed segment counts as empty: the range has released it. That
// suits only a replay, whose commit fails if the range has advanced.
// A request with a filter gets the result of FilterSlice instead.
func (s *Store) ReadSlice(ctx context.Context, request *pb.ReadSliceRequest, send func(*pb.ReadSliceResponse) error) error {
	sender := &sliceSender{send: send, memory: s.responseMemory.NewRequestLease(ctx), acceptsParts: request.AcceptsParts}
	defer sender.memory.Release()
	if request.Filter != nil {
		return s.sendFilteredSlice(ctx, request, sender)
	}
	remaining, key := span.FromMessage(request.Span), cluster.RangeEpoch{Range: request.Range, Epoch: request.Epoch}
	maxBytes := cmp.Or(request.MaxBytes, math.MaxInt64)
	for remaining.First <= remaining.Last && sender.totalBytes < maxBytes {
		if err := ctx.Err(); err != nil {
			return err
		}
		block, marks, last, didDecode, failure := s.readNext(ctx, cluster.JournalID(request.Journal), key, remaining, sender)
		if failure != nil {
			_ = sender.flush() // The reader continues on another replica, from what it has received.
			return failure
		}
		sender.add(block, marks, span.Span{First: remaining.First, Last: last})
		remaining.First = last + 1
		if didDecode || sender.blockBytes >= targetResponseBytes {
			if err := sender.flush(); err != nil {
				return err
			}
		}
	}
	return sender.flush()
}

func (s *Store) sendFilteredSlice(ctx context.Context, request *pb.ReadSliceRequest, sender *sliceSender) error {
	for {
		response, err := s.FilterSlice(ctx, request)
		if err != nil {
			return err
		}
		missingBytes := responseCopyCount*int64(response.SizeVT()) - sender.memory.SizeBytes()
		if missingBytes <= 0 || sender.memory.TryGrow(missingBytes) {
			return sender.sendResponse(response)
		}
		// No limit would cover response during this wait, so it is computed again.
		if err := sender.memory.Grow(ctx, missingBytes); err != nil {
			return err
		}
	}
}

// readNext returns the block of key in the segment that contains
// remaining.First, or nil, its marks, and the last sequence number that this accounts for.
// If sender accepts parts, it receives the start of a large block.
func (s *Store) readNext(ctx context.Context, id cluster.JournalID, key cluster.RangeEpoch, remaining span.Span, sender *sliceSender,
) (block []byte, marks string, last uint64, didDecode bool, err error) {
	s.mutex.Lock()
	j, err := s.findSliceJournal(id, remaining)
	if err != nil {
		s.mutex.Unlock()
		return nil, "", 0, false, err
	}
	freed, isFreed := j.freed.Find(remaining.First)
	stored := j.findSegment(remaining.First)
	var records []loggedRecord
	var hasFile, isOversized bool
	if stored != nil {
		hasFile, records, isOversized = stored.directory != nil, stored.records, stored.isOversized
		last = min(stored.last, remaining.Last)
	}
	s.mutex.Unlock()

	switch {
	case isFreed:
		return nil, "", min(freed.Last, remaining.Last), false, nil
	case stored == nil:
		return nil, "", 0, false, s.newMissingSegmentError(id, remaining.First)
	case !hasFile && isOversized:
		summary, _, err := s.loadSummary(ctx, stored, key)
		if err != nil {
			return nil, "", 0, false, err
		}
		if err := sender.reserveBlock(ctx, segment.MaxPartBytes); err != nil {
			return nil, "", 0, false, err
		}
		block, last, err = s.extractBlock(ctx, stored, records, key, remaining)
		return block, summary.Marks, last, true, err
	case !hasFile:
		if err := s.rewriteForRead(ctx, stored, remaining.Last); err != nil {
			return nil, "", 0, false, err
		}
		block, marks, last, _, err = s.readNext(ctx, id, key, remaining, sender)
		return block, marks, last, true, err
	}
	located, err := s.locateBlock(stored, key, true)
	index := located.index
	if err != nil || !index.Covers(key) {
		return nil, "", last, false, err
	}
	if err := sender.reserveBlock(ctx, index.BlockSize(key)); err != nil {
		return nil, "", 0, false, err
	}
	block, err = s.readBlock(stored, located, key, sender.makePartWriter(index.BlockSize(key)))
	return block, index.GetSummary(key).Marks, last, false, err
}

// findSliceJournal returns the journal of a pending slice, whose span is committed. It requires the mutex.
func (s *Store) findSliceJournal(id cluster.JournalID, slice span.Span) (*journal, error) {
	j := s.journals[id]
	if j == nil {
		return nil, series.Errorf(series.CodeNotFound, "replica %v has no journal %v", s.config.ID, id)
	}
	j.commit = max(j.commit, slice.Last)
	return j, nil
}

func (s *Store) newMissingSegmentError(id cluster.JournalID, sequence uint64) error {
	return series.Errorf(series.CodeUnavailable,
		"replica %v lacks the segment of record %d of journal %v", s.config.ID, sequence, id)
}

// readBlock is segment.Index.ReadBlockInParts for the file of stored.
func (s *Store) readBlock(
	stored *storedSegment, located locatedBlock, key cluster.RangeEpoch, writePart func([]byte) error,
) (block []byte, _ error) {
	if located.prefetched != nil {
		return located.prefetched, nil
	}
	file, err := s.directory.Open(stored.getFileName())
	if err == nil {
		defer file.Close()
		block, err = located.index.ReadBlockInParts(file, key, writePart)
	}
	if errors.Is(err, segment.ErrOutput) {
		return nil, series.AsError(err)
	}
	if err != nil {
		return nil, s.markDamaged(stored, err)
	}
	return block, nil
}

// extractBlock reads the first of the remaining records of an oversized segment.
func (s *Store) extractBlock(ctx context.Context, stored *storedSegment, logged []loggedRecord, key cluster.RangeEpoch, remaining span.Span,
) (block []byte, last uint64, err error) {
	if !s.decodeTokens.AcquireUnlessDone(ctx) {
		return nil, 0, ctx.Err()
	}
	defer s.decodeTokens.Release()
	records, err := s.loadRecords(stored, logged)
	if err != nil {
		return nil, 0, series.Errorf(series.CodeUnavailable, "read %s: %v", stored.getFileName(), err)
	}
	block, last, err = segment.ExtractBlock(records, key, remaining)
	if err != nil {
		return nil, 0, series.Errorf(series.CodeDataLoss, "read %s: %v", stored.getFileName(), err)
	}
	return block, last, nil
}

// markDamaged makes repair replace the segment's file, unless cause says nothing about that.
func (s *Store) markDamaged(stored *storedSegment, cause error) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !vfs.IsOutOfDescriptors(cause) {
		stored.isDamaged = true
	}
	return series.Errorf(series.CodeUnavailable, "replica %v cannot read %s: %v", s.config.ID, stored.getFileName(), cause)
}
