package ingest

import (
	"slices"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/series"
)

const attemptTableSize = 1 << 16

// attemptTable has the highest number of the retries of each request. Requests share its entries, so
// it never evicts one. A collision only refuses an attempt, and its client repeats that with a higher number.
type attemptTable map[uint64]uint64

func (t attemptTable) getMinNumber(attempt *pb.WriteAttempt) uint64 {
	return t[attempt.Request%attemptTableSize]
}

// attemptError refuses a mutation that could follow a later attempt of its request.
type attemptError struct{ refusal *pb.AttemptRefusal }

func (e *attemptError) Error() string { return e.Unwrap().Error() }

func (e *attemptError) Unwrap() error {
	return series.Errorf(series.CodeNotOwner, "attempt %d of request %d may be superseded", e.refusal.Attempt.Number, e.refusal.Attempt.Request)
}

// assignAttempts gives the mutations of a request their attempts.
func assignAttempts(mutations []pendingMutation, spans []*pb.AttemptSpan) error {
	var previousEnd uint32
	for _, span := range spans {
		if span.Attempt == nil || span.Start < previousEnd || span.End < span.Start || int64(span.End) > int64(len(mutations)) {
			return series.Errorf(series.CodeInvalid, "attempt span has start=%d end=%d, expected an attempt and indexes within [%d, %d]",
				span.Start, span.End, previousEnd, len(mutations))
		}
		for index := span.Start; index < span.End; index++ {
			mutations[index].attempt = span.Attempt
			mutations[index].isRepeated = span.Attempt.IsRepeated && mutations[index].request != nil
		}
		previousEnd = span.End
	}
	return nil
}

// admitAttempt refuses pending if this node has admitted a later attempt of its request, or a
// previous owner may have. Otherwise it supersedes the earlier attempts. It requires the mutex.
func (s *Sequencer) admitAttempt(pending pendingMutation) error {
	attempt := pending.attempt
	if attempt == nil {
		return nil
	}
	state, stamp := s.config.GetState(), attempt.Stamp
	isComparable := stamp != nil && stamp.ClusterId == state.ClusterID && stamp.Generation == state.Generation
	isStale := func(owned *ownedRange) bool { return !isComparable || stamp.Revision < owned.acquiredRevision }
	minNumber := s.attempts.getMinNumber(attempt)
	if attempt.Number >= minNumber && !slices.ContainsFunc(pending.layout.ranges, isStale) {
		if attempt.IsRetry {
			s.attempts[attempt.Request%attemptTableSize] = attempt.Number
		}
		return nil
	}
	refusal := &pb.AttemptRefusal{
		Attempt: attempt, MinNumber: minNumber,
		Stamp: &pb.OwnershipStamp{ClusterId: state.ClusterID, Generation: state.Generation, Revision: state.Revision},
	}
	for index, owned := range s.ranges {
		if isStale(owned) {
			refusal.StaleRanges = append(refusal.StaleRanges, index)
		}
	}
	slices.Sort(refusal.StaleRanges)
	return &attemptError{refusal}
}
