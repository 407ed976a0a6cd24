package store

import (
	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/segment"
	"github.com/phasordb/phasordb/internal/journal/span"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/series"
)

// targetResponseBytes is the size at which a streamed response is sent.
const targetResponseBytes = 1 << 20

// ReadSlice sends the blocks of one range and epoch, in order. It fails at the
// first sequence number that is neither in a complete segment nor freed.
//
// The request must name a pending slice, whose end is committed and ends a
// segment. A freed segment counts as empty: the range has released it.
func (s *Store) ReadSlice(request *pb.ReadSliceRequest, send func(*pb.ReadSliceResponse) error) error {
	remaining, key := span.FromMessage(request.Span), cluster.RangeEpoch{Range: request.Range, Epoch: request.Epoch}
	for remaining.First <= remaining.Last {
		response := &pb.ReadSliceResponse{Span: &pb.Span{First: remaining.First}}
		var failure error
		for size, didDecode := 0, false; size < targetResponseBytes && !didDecode && remaining.First <= remaining.Last; {
			var block []byte
			var last uint64
			if block, last, didDecode, failure = s.readNext(cluster.JournalID(request.Journal), key, remaining); failure != nil {
				break
			}
			if block != nil {
				response.Blocks = append(response.Blocks, block)
			}
			size += len(block)
			response.Span.Last, remaining.First = last, last+1
		}
		if response.Span.Last != 0 {
			if err := send(response); err != nil {
				return series.AsError(err)
			}
		}
		if failure != nil {
			return failure
		}
	}
	return nil
}

// readNext returns the block of key in the segment that contains
// remaining.First, or nil, and the last sequence number that this accounts for.
func (s *Store) readNext(id cluster.JournalID, key cluster.RangeEpoch, remaining span.Span) (block []byte, last uint64, didDecode bool, err error) {
	s.mutex.Lock()
	j := s.journals[id]
	if j == nil {
		s.mutex.Unlock()
		return nil, 0, false, series.Errorf(series.CodeNotFound, "replica %v has no journal %v", s.config.ID, id)
	}
	j.commit = max(j.commit, remaining.Last)
	freed, isFreed := j.freed.Find(remaining.First)
	stored := j.findSegment(remaining.First)
	var index *segment.Index
	var records []*pb.Record
	var isOversized bool
	if stored != nil {
		index, records, isOversized = stored.index, stored.records, stored.isOversized
	}
	s.mutex.Unlock()

	switch {
	case isFreed:
		return nil, min(freed.Last, remaining.Last), false, nil
	case stored == nil:
		return nil, 0, false, series.Errorf(series.CodeUnavailable, "replica %v lacks the segment of record %d of journal %v", s.config.ID, remaining.First, id)
	case index == nil && isOversized:
		block, last, err = s.extractBlock(stored, records, key, remaining)
		return block, last, true, err
	case index == nil:
		if err := s.rewriteForRead(stored, remaining.Last); err != nil {
			return nil, 0, false, err
		}
		block, last, _, err = s.readNext(id, key, remaining)
		return block, last, true, err
	case !index.Covers(key):
		return nil, min(index.Span.Last, remaining.Last), false, nil
	}
	file, err := s.directory.Open(stored.getFileName())
	if err == nil {
		defer file.Close()
		block, err = index.ReadBlock(file, key)
	}
	if err != nil {
		return nil, 0, false, s.markDamaged(stored, err)
	}
	return block, min(index.Span.Last, remaining.Last), false, nil
}

// extractBlock reads the first of the remaining records of an oversized segment.
func (s *Store) extractBlock(stored *storedSegment, records []*pb.Record, key cluster.RangeEpoch, remaining span.Span,
) (block []byte, last uint64, err error) {
	release := s.acquireDecodeToken()
	defer release()
	block, last, err = segment.ExtractBlock(records, key, remaining)
	if err != nil {
		return nil, 0, series.Errorf(series.CodeDataLoss, "read %s: %v", stored.getFileName(), err)
	}
	return block, last, nil
}

// markDamaged makes repair replace the segment's file.
func (s *Store) markDamaged(stored *storedSegment, cause error) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	stored.isDamaged = true
	return series.Errorf(series.CodeUnavailable, "replica %v cannot read %s: %v", s.config.ID, stored.getFileName(), cause)
}
