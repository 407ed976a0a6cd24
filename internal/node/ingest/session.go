package ingest

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/phasordb/phasordb/internal/journal/record"
	"github.com/phasordb/phasordb/internal/node/writebuffer"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/task"
	"github.com/phasordb/phasordb/internal/transport"
	"github.com/phasordb/phasordb/series"
)

const (
	maxSessionColumns     = 1 << 20
	maxSessionLayoutBytes = 256 << 20
	// A refusal follows the acknowledgements of the accepted mutations, unless
	// they take outcomeTimeout. A shorter wait would make the clients of a slow
	// journal resend what it has accepted, and never make progress.
	outcomeTimeout = 30 * time.Second
	// refusalTimeout bounds the wait for the client to read a refusal.
	refusalTimeout = time.Second
)

// session is one connection of a producer. It accepts mutations in order
// until its first refusal, so that a retry cannot be overtaken.
type session struct {
	scheduler   task.Scheduler
	journal     Journal
	buffers     *writebuffer.Set
	sequencer   *Sequencer
	onCommitted func(journalBytes int64)
	onRefused   func(cause error)

	stream       transport.Stream
	generation   uint64
	isSuperseded atomic.Bool

	layouts     map[uint64]*boundLayout
	columnCount int
	layoutBytes int
	validator   record.Validator

	acceptedCount   uint64
	durableCount    atomic.Uint64
	hasAcknowledged task.Signal
}

// pendingMutation is a validated mutation of a request.
type pendingMutation struct {
	mutation   *pb.Mutation
	layout     *boundLayout
	pointCount int
	sizeBytes  int64
}

func newSession(dependencies Dependencies, stream transport.Stream, generation uint64) *session {
	return &session{
		scheduler: dependencies.Scheduler, journal: dependencies.Journal, buffers: dependencies.Buffers,
		sequencer: dependencies.Sequencer, onCommitted: dependencies.OnCommitted, onRefused: dependencies.OnRefused,
		stream: stream, generation: generation, layouts: map[uint64]*boundLayout{}, hasAcknowledged: task.NewSignal(),
	}
}

// run greets the producer, and handles its requests.
func (s *session) run(ctx context.Context) {
	s.stream.Send(&pb.WriteResponse{})
	err := transport.ReceiveEach(s.stream, func(request *pb.WriteRequest, mayBlock bool) error {
		return s.handleRequest(ctx, request, mayBlock)
	})
	if _, isRefusal := errors.AsType[*series.Error](err); isRefusal {
		s.sendRefusal(ctx, err)
	}
}

// supersede ends the session. No mutation of it can follow one that is journaled after the call.
func (s *session) supersede() {
	s.isSuperseded.Store(true)
	s.stream.Close()
}

// handleRequest validates all mutations of a request, and then journals them in order.
func (s *session) handleRequest(ctx context.Context, request *pb.WriteRequest, mayBlock bool) error {
	if !mayBlock && (request.ResetLayouts || len(request.Layouts) > 0) {
		return transport.ErrWouldBlock
	}
	if err := s.defineLayouts(ctx, request); err != nil {
		return err
	}
	mutations := make([]pendingMutation, len(request.Mutations))
	for position, received := range request.Mutations {
		validated, err := s.validateMutation(received)
		if err != nil {
			return err
		}
		mutations[position] = validated
	}
	for len(mutations) > 0 {
		next := selectPortion(mutations)
		mutations = mutations[len(next.mutations):]
		if len(mutations) > 0 && !mayBlock {
			return transport.ErrWouldBlock // Before the first portion, because the request is handled again.
		}
		if err := s.admitPortion(ctx, next, mayBlock); err != nil {
			return err
		}
	}
	return nil
}

func (s *session) defineLayouts(ctx context.Context, request *pb.WriteRequest) error {
	if request.ResetLayouts {
		clear(s.layouts)
		s.columnCount, s.layoutBytes = 0, 0
	}
	for _, message := range request.Layouts {
		s.columnCount += max(len(message.Columns), 1)
		s.layoutBytes += message.SizeVT()
		if s.columnCount > maxSessionColumns || s.layoutBytes > maxSessionLayoutBytes {
			return series.Errorf(series.CodeTooLarge, "connection has layouts of %d columns and %d bytes, limits are %d and %d",
				s.columnCount, s.layoutBytes, maxSessionColumns, maxSessionLayoutBytes)
		}
		layout, err := s.sequencer.bindLayout(ctx, message)
		if err != nil {
			return err
		}
		s.layouts[message.Id] = layout
	}
	return nil
}

func (s *session) validateMutation(received *pb.Mutation) (pendingMutation, error) {
	layout := s.layouts[received.Layout]
	if layout == nil || received.Kind == pb.Mutation_KIND_DESCRIBE || received.Streams != nil {
		return pendingMutation{}, series.Errorf(series.CodeInvalid,
			"mutation of kind %v uses the undefined layout %d or carries metadata", received.Kind, received.Layout)
	}
	pointCount, err := s.validator.Validate(received, len(layout.ids))
	if err != nil {
		return pendingMutation{}, err
	}
	sizeBytes := received.SizeVT()
	if sizeBytes > maxLayoutBytes {
		return pendingMutation{}, series.Errorf(series.CodeTooLarge,
			"mutation has %d bytes, limit is %d", sizeBytes, maxLayoutBytes)
	}
	return pendingMutation{received, layout, pointCount, int64(sizeBytes)}, nil
}

// acknowledge makes committed mutations visible, and then reports them. It can run on the event loop.
func (s *session) acknowledge(committed []writebuffer.Mutation, journalBytes int64, durableCount uint64) {
	s.buffers.Enqueue(committed, journalBytes)
	s.onCommitted(journalBytes)
	s.stream.Send(&pb.WriteResponse{DurableCount: durableCount})
	s.durableCount.Store(durableCount)
	s.hasAcknowledged.Notify()
}

// sendRefusal sends the last response, after the acknowledgements of the accepted mutations.
func (s *session) sendRefusal(ctx context.Context, cause error) {
	s.waitForAcknowledgements(ctx)
	response := &pb.WriteResponse{DurableCount: s.durableCount.Load(), Refusal: pb.NewError(cause)}
	response.Refusal.MayBeStored = response.DurableCount < s.acceptedCount
	if notOwner, ok := errors.AsType[*notOwnerError](cause); ok {
		response.RefusedRanges = notOwner.ranges
	}
	refusedWrites.WithLabelValues(response.Refusal.Code).Inc()
	s.onRefused(cause)
	s.stream.Send(response)
	s.stream.DiscardInput(refusalTimeout)
}

func (s *session) waitForAcknowledgements(ctx context.Context) {
	ctx, cancel := s.scheduler.WithTimeout(ctx, outcomeTimeout)
	defer cancel()
	for s.durableCount.Load() < s.acceptedCount && ctx.Err() == nil {
		s.scheduler.Wait(ctx, s.hasAcknowledged)
	}
}
