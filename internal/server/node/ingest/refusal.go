package ingest

import (
	"context"
	"errors"
	"time"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/series"
)

const (
	// A final refusal follows the acknowledgements of the accepted mutations, unless they take outcomeTimeout. A shorter
	// wait would make a client that cannot continue its count resend what a slow journal has, and never make progress.
	outcomeTimeout = 30 * time.Second
	// refusalTimeout bounds the wait for the client to read a final refusal.
	refusalTimeout = time.Second
)

// noSpaceError is the refusal of a mutation that has waited admissionTimeout for journal or buffer space, or for its turn as a backfill.
type noSpaceError struct{ error }

func (e *noSpaceError) Unwrap() error { return e.error }

// sendResumableRefusal discards the mutations that are not yet accepted, and keeps the session. The producer
// sends them again without any refused ranges, so its other ranges lose only one round trip.
func (s *session) sendResumableRefusal(cause error) {
	s.pending, s.isAwaitingAudit, s.isDiscarding = nil, false, true
	acceptedCount, _ := s.counter.getCounts()
	response := s.recordRefusal(cause)
	response.AcceptedCount = &acceptedCount
	if failure := series.AsError(cause); response.FailedNumber != 0 && !failure.Retryable() {
		// Up to release 0.5.0, a producer would fail all of its mutations for this node with a permanent refusal.
		response.Failure, response.Refusal = response.Refusal, pb.NewError(series.Errorf(series.CodeUnavailable, "%s", failure.Message))
	}
	s.stream.Send(response)
}

// sendFinalRefusal sends the last response, after the acknowledgements of the accepted mutations.
func (s *session) sendFinalRefusal(ctx context.Context, cause error) {
	s.waitForAcknowledgements(ctx)
	response := s.recordRefusal(cause)
	acceptedCount, _ := s.counter.getCounts()
	response.Refusal.MayBeStored = response.DurableCount < acceptedCount
	s.stream.Send(response)
	s.stream.DiscardInput(refusalTimeout)
}

// recordRefusal counts a refusal, and returns its response.
func (s *session) recordRefusal(cause error) *pb.WriteResponse {
	_, durableCount := s.counter.getCounts()
	response := &pb.WriteResponse{DurableCount: durableCount, Refusal: pb.NewError(cause)}
	if notOwner, ok := errors.AsType[*notOwnerError](cause); ok {
		response.RefusedRanges = notOwner.ranges
	}
	if refused, ok := errors.AsType[*staleStampError](cause); ok {
		response.AttemptRefusal = refused.refusal
	}
	if failed, ok := errors.AsType[*failedMutationError](cause); ok {
		response.FailedNumber, response.IsUnstored = failed.number, failed.isUnstored
	}
	_, response.FailsAuditedMutations = errors.AsType[*auditError](cause)
	refusedWrites.WithLabelValues(response.Refusal.Code).Inc()
	s.onRefused(cause)
	return response
}

func (s *session) waitForAcknowledgements(ctx context.Context) {
	ctx, cancel := s.scheduler.WithTimeout(ctx, outcomeTimeout)
	defer cancel()
	for {
		hasAdvanced := s.counter.watchAcknowledgements(s.stream)
		if hasAdvanced == nil || !s.scheduler.Wait(ctx, hasAdvanced) {
			return
		}
	}
}
