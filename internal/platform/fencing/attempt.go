// Package fencing carries the attempt of an HTTP request from a gateway to its Writer, and the owners' refusals back.
package fencing

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/phasordb/phasordb/internal/pb"
)

// ErrAttemptRefused is the cause of the failure of a write that is durable except in the RefusedRanges of its Attempt.
var ErrAttemptRefused = errors.New("the stamp or the number of the attempt is outdated, so repeat the request with new ones")

// maxStartTimeAdvance is far below the lead at which an owner attributes a start time to a wrong clock.
const maxStartTimeAdvance = 5 * time.Minute

// Attempt is one attempt of a request that its client may repeat through another producer. All of its writes must use one Writer.
type Attempt struct {
	Message *pb.WriteAttempt
	// StartTime is that of the attempt's marks. It is at most that of the earlier attempts' marks in the same ranges.
	StartTime uint64
	// Ranges, if not nil, is the RefusedRanges of an earlier attempt. The other ranges are omitted.
	Ranges *RangeSet

	// The Writer sets the next fields. Read them only after all writes of the attempt have completed.
	RefusedRanges RangeSet
	WrittenRanges RangeSet // Those in which a mutation of this attempt may be stored.
	MinNumber     uint64
	NextStamp     *pb.OwnershipStamp
	isSubmitted   bool
}

// RecordSubmission precedes the transmission of each write. Unless an earlier attempt may have marks,
// the first call advances StartTime, so that the marks of a slow upload are not the first that a range evicts.
func (a *Attempt) RecordSubmission(now time.Time) {
	if !a.isSubmitted && !a.Message.IsRepeated {
		a.StartTime += uint64(min(max(now.Sub(time.Unix(0, int64(a.StartTime))), 0), maxStartTimeAdvance))
	}
	a.isSubmitted = true
}

// GetRemainder requires that each mutation of a is durable or refused.
func (a *Attempt) GetRemainder() *Remainder {
	mayBeStored := a.Message.IsRepeated || a.RefusedRanges.intersectsSet(&a.WrittenRanges)
	return &Remainder{Ranges: a.RefusedRanges, StartTime: a.StartTime, MayBeStored: mayBeStored}
}

// RestrictToRemainder makes a continue the attempt that has left remainder.
func (a *Attempt) RestrictToRemainder(remainder *Remainder) {
	a.Ranges, a.StartTime = &remainder.Ranges, max(a.StartTime, remainder.StartTime)
	a.Message.IsRepeated = a.Message.IsRepeated || remainder.MayBeStored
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
