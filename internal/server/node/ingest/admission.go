package ingest

import (
	"context"
	"errors"
	"time"

	"github.com/phasordb/phasordb/internal/journal/record"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/admission"
	"github.com/phasordb/phasordb/internal/platform/retry"
	"github.com/phasordb/phasordb/internal/platform/transport"
	"github.com/phasordb/phasordb/internal/server/node/writebuffer"
	"github.com/phasordb/phasordb/series"
)

// A write waits this long for space before it is refused, so that a short shortage causes no resend.
const admissionTimeout = time.Second

// The polls for memory slow down, so that they leave the processors to the flush.
var pollBackoff = retry.Backoff{Initial: 2 * time.Millisecond, Max: 64 * time.Millisecond}

// portion is consecutive mutations of a session, of which the journal takes all or none.
type portion struct {
	mutations   []pendingMutation
	hasRequests bool
	sizeBytes   int64 // Encoded.
	// costBytes is the size by which producers share. It exceeds sizeBytes if the mutations compress very well.
	costBytes int64
	// bufferBytes is the most that the mutations add to the buffers.
	bufferBytes int64
}

func getCostBytes(sizeBytes int64, decoded record.DecodedSize) int64 {
	return max(sizeBytes, decoded.PointCount, decoded.MemoryBytes)
}

// selectPortion returns the longest prefix of mutations within maxCostBytes, or else the first mutation.
// It ends before a mutation that may be stored already, or needs a check of its tags.
func selectPortion(mutations []pendingMutation, maxCostBytes int64) (selected portion) {
	var decoded record.DecodedSize
	var order attemptOrder
	followsStreamDeletion := false
	for index, pending := range mutations {
		columnCount := len(pending.layout.ids)
		decoded.Add(pending.decoded)
		switch kind := pending.mutation.Kind; {
		case kind == pb.Mutation_KIND_DELETE_STREAM:
			followsStreamDeletion = true
		case kind.HasPoints() && followsStreamDeletion:
			// The node may journal the metadata of the whole layout again.
			decoded.Add(record.MeasureMutation(pending.layout.makeDescription(), columnCount))
		}
		sizeBytes := selected.sizeBytes + pending.sizeBytes
		costBytes := getCostBytes(sizeBytes, decoded)
		repeatsMutation := pending.request != nil && !order.addMutation(pending.request)
		if index > 0 && (costBytes > maxCostBytes || pending.isOmitted() || repeatsMutation || pending.needsTagCheck() || pending.startsPortion) {
			break
		}
		selected = portion{mutations[:index+1], order != nil, sizeBytes, costBytes, writebuffer.GetMaxCostBytes(decoded)}
	}
	return selected
}

// admitPending journals the pending mutations, and waits for space if mayBlock.
func (s *session) admitPending(ctx context.Context, mayBlock bool) error {
	if err := s.resolveOutcomes(ctx, mayBlock); err != nil {
		return err
	}
	if err := s.completeTagChecks(ctx, mayBlock); err != nil {
		return err
	}
	if err := s.waitForAudit(ctx, mayBlock); err != nil {
		return err
	}
	if err := s.checkDeletions(ctx, mayBlock); err != nil {
		return err
	}
	for len(s.pending) > 0 {
		err := s.admitPortion(ctx, mayBlock)
		if errors.Is(err, errOutcomeOutdated) {
			for index := range s.pending {
				s.pending[index].isResolved = false
			}
			if err = s.resolveOutcomes(ctx, mayBlock); err == nil { // That has cleared the refusals.
				err = s.checkDeletions(ctx, mayBlock)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// admitPortion can return nil without progress, after it has removed an obstacle.
func (s *session) admitPortion(ctx context.Context, mayBlock bool) error {
	err := s.appendNextPortion(ctx, mayBlock)
	pendingNames, isPending := errors.AsType[*pendingNamesError](err)
	switch {
	case isPending && !mayBlock:
		return transport.ErrWouldBlock
	case isPending:
		s.sequencer.prefetchNames(s.pending)
		return s.waitForNames(ctx, pendingNames.ranges)
	case errors.Is(err, errPortionOutdated):
		return nil
	}
	return err
}

func (s *session) appendNextPortion(ctx context.Context, mayBlock bool) error {
	if s.pending[0].isOmitted() {
		return s.skipDuplicates()
	}
	if s.pending[0].needsTagCheck() {
		if !mayBlock {
			return transport.ErrWouldBlock
		}
		return s.admitTagUpdates(ctx)
	}
	if err := s.waitForBackfillTurn(ctx, mayBlock); err != nil {
		return err
	}
	_, err := s.tryAppend()
	if !isShortage(err) {
		return err
	}
	if !mayBlock {
		return transport.ErrWouldBlock
	}
	for {
		err = s.retryAppend(ctx)
		if ctx.Err() == nil && (series.HasCode(err, series.CodeOverloaded) || series.HasCode(err, series.CodeJournalFull)) {
			return &noSpaceError{err}
		}
		if ctx.Err() != nil || !s.isJournalOnlySlow(err) {
			return err
		}
	}
}

// isShortage reports whether a result of tryAppend is a lack of space, which can end.
func isShortage(err error) bool { return err != nil && !series.HasCode(err, series.CodeNotOwner) }

// isJournalOnlySlow reports whether err comes from the full window of a journal
// that still commits. A refusal would add resends to its load.
func (s *session) isJournalOnlySlow(err error) bool {
	if !series.HasCode(err, series.CodeUnavailable) {
		return false
	}
	stall, _ := s.journal.GetStall()
	return stall < admissionTimeout/2
}

// retryAppend repeats tryAppend during a shortage, for at most admissionTimeout.
func (s *session) retryAppend(ctx context.Context) error {
	ctx, cancel := s.scheduler.WithTimeout(ctx, admissionTimeout)
	defer cancel()
	for pollCount := 0; ; {
		progressed, err := s.tryAppend()
		if !isShortage(err) {
			return err
		}
		if progressed != nil {
			s.scheduler.Wait(ctx, progressed)
		} else {
			pollCount++
			pollBackoff.Wait(ctx, s.scheduler, pollCount)
		}
		if ctx.Err() != nil {
			return err
		}
	}
}

// tryAppend journals the next portion of the pending mutations. It has the results of Sequencer.appendPortion.
func (s *session) tryAppend() (progressed <-chan struct{}, err error) {
	next := selectPortion(s.pending, s.sequencer.window.GetPortionBytes())
	sizeBytes, receivedAt, isLive := next.sizeBytes, s.receivedAt, next.mutations[len(next.mutations)-1].liveTime != 0
	s.source.flow.LiveBytesPerSecond = 0
	if isLive {
		s.source.flow.LiveBytesPerSecond = s.liveRate.getBytesPerSecond()
	}
	progressed, err = s.sequencer.appendPortion(next, s.source, func(journaled []writebuffer.Mutation, granted admission.Grant) func() {
		for index := range journaled {
			journaled[index].IsLive = isLive
		}
		acceptedCount := s.counter.acceptMutations(len(next.mutations))
		return func() {
			s.sequencer.window.Release(granted)
			s.acknowledge(journaled, sizeBytes, acceptedCount)
			s.sequencer.marks.recordCommit(next.mutations)
			s.sequencer.recordQueueTime(s.scheduler.Now().Sub(receivedAt))
		}
	})
	if err != nil {
		if !errors.Is(err, errWindowFull) {
			s.sequencer.window.StopWaiting(s.source.flow)
		}
		return progressed, err
	}
	s.pending = s.pending[len(next.mutations):]
	s.journal.SendAppended()
	return nil, nil
}
