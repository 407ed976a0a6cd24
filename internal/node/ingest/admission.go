package ingest

import (
	"context"
	"time"

	"github.com/phasordb/phasordb/internal/journal/record"
	"github.com/phasordb/phasordb/internal/node/writebuffer"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/transport"
	"github.com/phasordb/phasordb/series"
)

const (
	// A write waits this long for space before it is refused, so that a short
	// shortage is backpressure and not a reconnect.
	admissionTimeout = time.Second
	memoryPollDelay  = 2 * time.Millisecond
)

// maxPortionSize is the decoded size at which the rest of a request needs another admission.
var maxPortionSize = record.DecodedSize{PointCount: 4 << 20, MemoryBytes: 16 << 20}

// portion is consecutive mutations of a request, of which the journal takes all or none.
type portion struct {
	mutations []pendingMutation
	sizeBytes int64 // Encoded.
}

// selectPortion returns the prefix of mutations that is admitted at once.
func selectPortion(mutations []pendingMutation) portion {
	var sizeBytes int64
	var decoded record.DecodedSize
	followsStreamDeletion := false
	for index, pending := range mutations {
		if decoded.Reaches(maxPortionSize) {
			return portion{mutations[:index], sizeBytes}
		}
		sizeBytes += pending.sizeBytes
		columnCount := len(pending.layout.ids)
		decoded.Add(record.MeasureMutation(pending.mutation, columnCount))
		switch kind := pending.mutation.Kind; {
		case kind == pb.Mutation_KIND_DELETE_STREAM:
			followsStreamDeletion = true
		case kind == pb.Mutation_KIND_POINTS && followsStreamDeletion:
			// The node may journal the metadata of the whole layout again.
			decoded.Add(record.MeasureMutation(pending.layout.makeDescription(), columnCount))
		}
	}
	return portion{mutations, sizeBytes}
}

// admitPortion waits for space, and journals next.
func (s *session) admitPortion(ctx context.Context, next portion, mayBlock bool) error {
	if s.buffers.IsQueueFull() {
		if !mayBlock {
			return transport.ErrWouldBlock
		}
		s.buffers.WaitForQueueSpace(ctx)
	}
	_, err := s.tryAppend(next)
	if !isShortage(err) {
		return err
	}
	if !mayBlock {
		return transport.ErrWouldBlock
	}
	for {
		err = s.retryAppend(ctx, next)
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
func (s *session) retryAppend(ctx context.Context, next portion) error {
	ctx, cancel := s.scheduler.WithTimeout(ctx, admissionTimeout)
	defer cancel()
	for {
		progressed, err := s.tryAppend(next)
		if !isShortage(err) {
			return err
		}
		if progressed != nil {
			s.scheduler.Wait(ctx, progressed)
		} else {
			s.scheduler.Sleep(ctx, memoryPollDelay)
		}
		if ctx.Err() != nil {
			return err
		}
	}
}

// tryAppend has the results of Sequencer.appendPortion.
func (s *session) tryAppend(next portion) (progressed <-chan struct{}, err error) {
	acceptedCount := s.acceptedCount + uint64(len(next.mutations))
	sizeBytes := next.sizeBytes
	progressed, err = s.sequencer.appendPortion(next, &s.isSuperseded, func(journaled []writebuffer.Mutation) func() {
		return func() { s.acknowledge(journaled, sizeBytes, acceptedCount) }
	})
	if err != nil {
		return progressed, err
	}
	s.acceptedCount = acceptedCount
	s.journal.SendAppended()
	return nil, nil
}
