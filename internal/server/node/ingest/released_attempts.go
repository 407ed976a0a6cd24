package ingest

import (
	"slices"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/series"
)

// A gateway of release 0.4.0 gives the first attempt of a request a number that its other attempts need not have. Its stamp
// shows instead that no other attempt can have reached a previous owner. This file is needed only at format version 4.

// staleStampError makes such a gateway return a new stamp to its client.
type staleStampError struct{ refusal *pb.AttemptRefusal }

func (e *staleStampError) Error() string { return e.Unwrap().Error() }

func (e *staleStampError) Unwrap() error {
	return series.Errorf(series.CodeNotOwner, "a range of request %d has moved since its stamp", e.refusal.Attempt.Request)
}

// assignAttempts gives the mutations of first attempts their attempts.
func assignAttempts(mutations []pendingMutation, spans []*pb.AttemptSpan) error {
	var previousEnd uint32
	for _, span := range spans {
		if span.Attempt == nil || span.Start < previousEnd || span.End < span.Start || int64(span.End) > int64(len(mutations)) {
			return series.Errorf(series.CodeInvalid, "attempt span has start=%d end=%d, expected an attempt and indexes within [%d, %d]",
				span.Start, span.End, previousEnd, len(mutations))
		}
		for index := span.Start; index < span.End && !span.Attempt.IsRepeated; index++ {
			mutations[index].firstAttempt = span.Attempt
		}
		previousEnd = span.End
	}
	return nil
}

// checkStamp requires the mutex.
func (s *Sequencer) checkStamp(pending pendingMutation) error {
	if pending.firstAttempt == nil {
		return nil
	}
	state, stamp := s.config.GetState(), pending.firstAttempt.Stamp
	isComparable := stamp != nil && stamp.ClusterId == state.ClusterID && stamp.Generation == state.Generation
	isStale := func(owned *ownedRange) bool { return !isComparable || stamp.Revision < owned.acquiredRevision }
	if !slices.ContainsFunc(pending.layout.ranges, isStale) {
		return nil
	}
	refusal := &pb.AttemptRefusal{
		Attempt: pending.firstAttempt, Stamp: &pb.OwnershipStamp{ClusterId: state.ClusterID, Generation: state.Generation, Revision: state.Revision},
	}
	for index, owned := range s.ranges {
		if isStale(owned) {
			refusal.StaleRanges = append(refusal.StaleRanges, index)
		}
	}
	slices.Sort(refusal.StaleRanges)
	return &staleStampError{refusal}
}
