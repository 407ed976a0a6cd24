package producer

import (
	"encoding/binary"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/fencing"
)

// hashStream returns a hash of its arguments and of the first stream of s.
func (s *shard) hashStream(first, second uint64) uint64 {
	var hashed [32]byte
	binary.LittleEndian.PutUint64(hashed[:], first)
	binary.LittleEndian.PutUint64(hashed[8:], second)
	copy(hashed[16:], s.getColumn(0).stream.Id)
	return xxhash.Sum64(hashed[:])
}

// makeRequestMark returns the identity of p in all attempts of its request. The key of points depends on all blocks, so an owner
// never skips other content with the same index. Other mutations have a key for each stream, because attempts can select different streams.
func (p *part) makeRequestMark() *pb.RequestMark {
	attempt := p.write.Attempt
	mark := &pb.RequestMark{Key: attempt.Message.Request ^ p.write.blockDigest, StartTime: attempt.StartTime, Index: p.payload.requestIndex}
	if p.payload.block == nil {
		mark.Key, mark.Index = p.shard.hashStream(attempt.Message.Request, uint64(p.payload.kind)), 1
	}
	return mark
}

// isOmitted reports whether the attempts before a have stored all columns of s. a may be nil.
func (s *shard) isOmitted(a *fencing.Attempt) bool {
	return a != nil && a.Ranges != nil && !s.containsRange(a.Ranges.HasRange)
}

func (s *shard) containsRange(isSelected func(rangeID uint32) bool) bool {
	return slices.ContainsFunc(s.columns, func(column int32) bool { return isSelected(s.layout.columns[column].rangeID) })
}

func (s *shard) addRangesTo(set *fencing.RangeSet) {
	for index := range s.columns {
		set.AddRange(s.getColumn(index).rangeID)
	}
}

// isRefused reports whether refusal applies to the columns of s in a. It covers all attempts with the
// refused stamp, so that a change of owner costs one round trip however many requests are queued.
func (s *shard) isRefused(a *fencing.Attempt, refusal *pb.AttemptRefusal) bool {
	if a.Message.Request == refusal.Attempt.GetRequest() && a.Message.Number < refusal.MinNumber {
		return true
	}
	own, refused := a.Message.Stamp, refusal.Attempt.GetStamp()
	hasSameStamp := own.GetClusterId() == refused.GetClusterId() && own.GetGeneration() == refused.GetGeneration() &&
		own.GetRevision() == refused.GetRevision()
	return hasSameStamp && s.containsRange(func(rangeID uint32) bool {
		_, isStale := slices.BinarySearch(refusal.StaleRanges, rangeID)
		return isStale
	})
}

// discardRefusedParts removes the unsent parts of l to which refusal applies.
func (q *Queue) discardRefusedParts(l *link, refusal *pb.AttemptRefusal) {
	for next := l.firstUnsent; next != nil; {
		p := next
		next = p.next
		attempt := p.write.Attempt
		if attempt == nil || !p.shard.isRefused(attempt, refusal) {
			continue
		}
		p.shard.addRangesTo(&attempt.RefusedRanges)
		if attempt.Message.Request == refusal.Attempt.GetRequest() {
			attempt.MinNumber = max(attempt.MinNumber, refusal.MinNumber)
		}
		attempt.NextStamp = fencing.SelectNewerStamp(attempt.NextStamp, refusal.Stamp)
		p.write.isRefused = true
		q.discardPart(l, p)
	}
}

// addToAttemptSpan assigns the next mutation of the message of r to attempt.
func (r *Request) addToAttemptSpan(attempt *pb.WriteAttempt) {
	index, spans := uint32(len(r.message.Mutations)), r.message.Attempts
	if last := len(spans) - 1; last >= 0 && spans[last].Attempt == attempt && spans[last].End == index {
		spans[last].End++
	} else {
		r.message.Attempts = append(spans, &pb.AttemptSpan{Attempt: attempt, Start: index, End: index + 1})
	}
}
