// Package fencing carries the attempt of an HTTP request from a gateway to its Writer, and the owners' refusals back.
package fencing

import (
	"cmp"
	"context"
	"errors"

	"github.com/phasordb/phasordb/internal/pb"
)

// ErrAttemptRefused is the cause of the failure of a write that is durable except in the RefusedRanges of its Attempt.
var ErrAttemptRefused = errors.New("the stamp or the number of the attempt is outdated, so repeat the request with new ones")

// RangeSet is a bitmap in which ranges whose indexes are congruent share a bit. It can contain ranges that were not added.
type RangeSet [128]byte

// AddRange adds rangeID to s.
func (s *RangeSet) AddRange(rangeID uint32) { s[rangeID/8%uint32(len(s))] |= 1 << (rangeID % 8) }

// HasRange reports whether s contains rangeID.
func (s *RangeSet) HasRange(rangeID uint32) bool {
	return s[rangeID/8%uint32(len(s))]&(1<<(rangeID%8)) != 0
}

// Attempt is one attempt of a request that its client may repeat through another producer. All of its writes must use one Writer.
type Attempt struct {
	Message *pb.WriteAttempt
	// StartTime is that of the request's marks.
	StartTime uint64
	// Ranges, if not nil, is the RefusedRanges of an earlier attempt. The other ranges are omitted.
	Ranges *RangeSet

	// The Writer sets the next fields. Read them only after all writes of the attempt have completed.
	RefusedRanges RangeSet
	MinNumber     uint64
	NextStamp     *pb.OwnershipStamp
}

type attemptKey struct{}

// WithAttempt returns a context whose writes, deletions and updates of tags belong to attempt.
func WithAttempt(ctx context.Context, attempt *Attempt) context.Context {
	return context.WithValue(ctx, attemptKey{}, attempt)
}

// GetAttempt returns the argument of WithAttempt, or nil.
func GetAttempt(ctx context.Context) *Attempt {
	attempt, _ := ctx.Value(attemptKey{}).(*Attempt)
	return attempt
}

// SelectNewerStamp returns the later of two stamps of one cluster. known may be nil.
func SelectNewerStamp(known, received *pb.OwnershipStamp) *pb.OwnershipStamp {
	if known == nil || cmp.Or(cmp.Compare(received.GetGeneration(), known.Generation), cmp.Compare(received.GetRevision(), known.Revision)) > 0 {
		return received
	}
	return known
}
