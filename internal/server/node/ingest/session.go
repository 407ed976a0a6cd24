package ingest

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/dedup"
	"github.com/phasordb/phasordb/internal/journal/record"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/platform/transport"
	"github.com/phasordb/phasordb/internal/server/node/writebuffer"
	"github.com/phasordb/phasordb/series"
)

const (
	// The mutations of a layout above maxLoopLayoutBytes are not handled on the
	// event loop, because any of them may have to journal its metadata.
	maxLoopLayoutBytes = 4 << 20
	// maxUnreadResponseBytes bounds the responses that the producer's socket has not accepted.
	maxUnreadResponseBytes = 64 << 10
	// Only a small request is joined with the next, because reading that ends its memory lease.
	maxJoinedBytes     = 16 << 10
	maxJoinedMutations = 128
)

var errRunsNeedVersion5 = series.Errorf(series.CodeUnavailable, "a write to a run needs format version 5; finalize the upgrade of the cluster")

// session is one connection of a producer. It accepts mutations in order, and none that
// was sent between a refused one and its retry, so that a retry cannot be overtaken.
type session struct {
	scheduler   task.Scheduler
	journal     Journal
	buffers     *writebuffer.Set
	sequencer   *Sequencer
	onCommitted func(journalBytes int64)
	onRefused   func(cause error)

	stream     transport.Stream
	generation uint64
	source     *source
	counter    *mutationCounter
	// canResume means that the producer continues on this connection after a refusal of ranges or for lack of space.
	canResume bool
	// isDiscarding is set from such a refusal until the producer has read it.
	isDiscarding bool

	activityMeter *activityMeter
	activity      sessionActivity
	// newestLiveTime is the highest pendingMutation.liveTime, and frameAges has the ages at which it has advanced.
	newestLiveTime int64
	frameAges      cluster.RoundTripMeter
	advancedAt     time.Time
	liveRate       liveRateMeter

	authorizer Authorizer
	// isAwaitingAudit means that the audit log may lack a pending mutation.
	isAwaitingAudit bool

	// deletionCheckFailedAt is the end of the last check of deletions that took deletionCheckTimeout.
	deletionCheckFailedAt time.Time

	layouts       map[uint64]*boundLayout
	layoutMemory  *layoutMemory
	layoutAccount layoutAccount

	// pending holds the validated mutations that await their admission.
	pending []pendingMutation
	// receivedAt is the time at which the node read the oldest request that is in pending.
	receivedAt time.Time
	// isRequestPending means that the next call of handleRequest repeats a request that is in pending.
	isRequestPending bool
}

// pendingMutation is a validated mutation of a request.
type pendingMutation struct {
	mutation   *pb.Mutation
	layout     *boundLayout
	pointCount int
	sizeBytes  int64
	decoded    record.DecodedSize
	// liveTime is the last timestamp if that is current, and otherwise zero.
	liveTime int64
	// liveSpan is the time from the first timestamp to liveTime.
	liveSpan time.Duration
	// awaitsTurn is set on a backfill until waitForBackfillTurn has admitted it.
	awaitsTurn bool
	number     uint64
	// resend and request may be nil. Once isResolved is set, outcome says whether an earlier transmission or attempt is stored.
	resend     *pb.Resend
	request    *pb.RequestMark
	isResolved bool
	outcome    dedup.Outcome
	// closingProducer is that of pb.Mutation, or 0.
	closingProducer uint64
	// firstAttempt is nil except from a gateway of release 0.4.0.
	firstAttempt *pb.WriteAttempt
	// refusal, unless nil, is why a mutation that is not stored must not enter the journal.
	refusal   error
	isChecked bool // See admitTagUpdates.
	// startsPortion is set if the check of its names must follow the append of the earlier mutations.
	startsPortion bool
	// onlyAddsTags is a condition of the check, so the journaled mutation omits it.
	onlyAddsTags bool
}

// isSlow reports whether journaling the mutation can take too long for the event loop.
func (p pendingMutation) isSlow() bool {
	return !p.mutation.Kind.HasPoints() || p.layout.memoryBytes > maxLoopLayoutBytes
}

func (s *Server) newSession(stream transport.Stream, hello *pb.WriteHello, authorizer Authorizer) *session {
	dependencies := s.dependencies
	return &session{
		scheduler: dependencies.Scheduler, journal: dependencies.Journal, buffers: dependencies.Buffers,
		sequencer: dependencies.Sequencer, onCommitted: dependencies.OnCommitted, onRefused: dependencies.OnRefused,
		stream: stream, generation: hello.Generation, source: &source{producer: hello.Producer},
		canResume: hello.FirstGeneration != 0, layouts: map[uint64]*boundLayout{}, authorizer: authorizer,
		layoutMemory: s.layoutMemory, layoutAccount: layoutAccount{endSession: stream.Close}, activityMeter: &s.activity,
	}
}

// run handles the requests of the producer.
func (s *session) run(ctx context.Context) {
	s.sequencer.addSource(s.source)
	transport.ObserveSlowFrames(s.stream, s.reportReceiving)
	err := transport.ReceiveEach(s.stream, func(request *pb.WriteRequest, mayBlock bool) error {
		return s.receiveRequest(ctx, request, mayBlock)
	})
	// The requests that arrived together with a rejected one precede it.
	if earlierError := s.admitPending(ctx, true); earlierError != nil {
		err = earlierError
	}
	s.sequencer.removeSource(s.source)
	s.resetLayouts()
	if _, isRefusal := errors.AsType[*series.Error](err); isRefusal {
		s.sendFinalRefusal(ctx, err)
	}
}

// reportReceiving keeps the producer from replacing a connection that is only slow.
func (s *session) reportReceiving() {
	if s.stream.BacklogBytes() == 0 {
		s.stream.Send(&pb.WriteResponse{IsReceiving: true, RequestIntervalMs: s.activityMeter.intervalMs.Load()})
	}
}

// supersede ends the session. No mutation of it can follow one that is journaled after the call.
func (s *session) supersede() {
	s.sequencer.supersedeSource(s.source)
	s.counter.detachStream(s.stream)
	s.stream.Close()
}

// receiveRequest returns an error only if the session must end, or transport.ErrWouldBlock.
func (s *session) receiveRequest(ctx context.Context, request *pb.WriteRequest, mayBlock bool) error {
	if s.isDiscarding && !request.FollowsRefusal {
		return nil
	}
	s.isDiscarding = false
	err := s.handleRequest(ctx, request, mayBlock)
	if err == nil || !s.canResume {
		return err
	}
	_, isAttemptRefused := errors.AsType[*staleStampError](err)
	failed, isFailed := errors.AsType[*failedMutationError](err)
	isFailed = isFailed && failed.number != 0
	_, isUnaudited := errors.AsType[*auditError](err)
	if _, isFull := errors.AsType[*noSpaceError](err); isFull {
		s.waitForAcknowledgements(ctx) // The producer may fail all that is unacknowledged.
	} else if _, isNotOwner := errors.AsType[*notOwnerError](err); !isNotOwner && !isAttemptRefused && !isFailed && !isUnaudited {
		return err
	}
	s.sendResumableRefusal(err)
	return nil
}

// handleRequest journals the mutations of a request in order. Requests that have arrived together
// share portions and acknowledgements, so a backlog lowers the cost of a point.
func (s *session) handleRequest(ctx context.Context, request *pb.WriteRequest, mayBlock bool) error {
	if !s.isRequestPending {
		if err := s.addPending(ctx, request, mayBlock); err != nil {
			return err
		}
		if transport.HasBufferedFrame(s.stream) && len(s.pending) < maxJoinedMutations && request.SizeVT() <= maxJoinedBytes {
			return nil
		}
	}
	err := s.admitPending(ctx, mayBlock)
	s.isRequestPending = errors.Is(err, transport.ErrWouldBlock)
	if !s.isRequestPending {
		s.pending = nil
	}
	return err
}

// addPending adds all mutations of a request to s.pending, or none if one is invalid.
func (s *session) addPending(ctx context.Context, request *pb.WriteRequest, mayBlock bool) error {
	if !mayBlock && (request.ResetLayouts || len(request.Layouts) > 0) {
		return transport.ErrWouldBlock
	}
	if unreadBytes := s.stream.BacklogBytes(); unreadBytes > maxUnreadResponseBytes {
		return series.Errorf(series.CodeOverloaded, "the producer has not read %d bytes of responses", unreadBytes)
	}
	if err := s.defineLayouts(ctx, request); err != nil {
		return err
	}
	if err := s.checkMetadataCost(request.Mutations, mayBlock); err != nil {
		return err
	}
	now := s.scheduler.Now()
	mutations, err := s.validateMutations(now, request.Mutations)
	if err == nil {
		err = assignAttempts(mutations, request.Attempts)
	}
	if err != nil {
		return err
	}
	if !mayBlock && slices.ContainsFunc(mutations, pendingMutation.isSlow) {
		return transport.ErrWouldBlock
	}
	if err := s.recordMutations(ctx, mutations); err != nil {
		return err
	}
	s.measureFrameAge(now, mutations)
	s.liveRate.recordMutations(mutations)
	if len(s.pending) == 0 {
		s.pending, s.receivedAt = mutations, now
		s.activityMeter.recordActivity(s.receivedAt, &s.activity)
	} else {
		s.pending = append(s.pending, mutations...)
	}
	return nil
}

// defineLayouts names the refused ranges of all layouts, so that one retry is enough.
func (s *session) defineLayouts(ctx context.Context, request *pb.WriteRequest) error {
	if request.ResetLayouts {
		s.resetLayouts()
	}
	var refused []cluster.RangeEpoch
	for _, message := range request.Layouts {
		memoryBytes := measureLayout(message)
		if err := s.layoutMemory.reserveBytes(&s.layoutAccount, memoryBytes); err != nil {
			return err
		}
		layout, err := parseLayout(message, len(s.sequencer.config.GetState().Ranges))
		if err != nil {
			return err
		}
		missing := s.sequencer.bindLayout(layout, message.Columns)
		if missing != nil && refused == nil {
			s.sequencer.waitForAssignments(ctx, missing)
			missing = s.sequencer.bindLayout(layout, message.Columns)
		}
		if missing != nil {
			refused = append(refused, missing...)
			continue
		}
		layout.memoryBytes, layout.journaled.Producer = memoryBytes, s.source.producer
		s.layouts[message.Id] = layout
	}
	if refused != nil {
		return describeMissingRanges(refused)
	}
	return nil
}

func (s *session) resetLayouts() {
	s.layouts = map[uint64]*boundLayout{}
	s.layoutMemory.releaseAccount(&s.layoutAccount)
}

// validators are shared by all sessions, because each keeps up to 2 MiB of timestamps.
var validators = sync.Pool{New: func() any { return new(record.Validator) }}

func (s *session) validateMutations(now time.Time, received []*pb.Mutation) (mutations []pendingMutation, err error) {
	validator := validators.Get().(*record.Validator)
	defer validators.Put(validator)
	mutations = make([]pendingMutation, len(received))
	for position, mutation := range received {
		mutations[position], err = s.validateMutation(now, validator, mutation)
		if err != nil {
			return nil, err
		}
	}
	return mutations, nil
}

func (s *session) validateMutation(now time.Time, validator *record.Validator, received *pb.Mutation) (pendingMutation, error) {
	layout := s.layouts[received.Layout]
	if layout == nil || received.Streams != nil {
		return pendingMutation{}, series.Errorf(series.CodeInvalid,
			"mutation of kind %v uses the undefined layout %d or carries metadata", received.Kind, received.Layout)
	}
	number, resend, request, onlyAddsTags := received.Number, received.Resend, received.Request, received.OnlyAddsTags
	if number == 0 && resend != nil {
		return pendingMutation{}, series.Errorf(series.CodeInvalid, "a resent mutation has no number")
	}
	if request != nil && (number == 0 || len(layout.ids) != 1 || request.Index == 0 || request.Index > dedup.MaxIndex || request.Number > dedup.MaxRequestNumber) {
		return pendingMutation{}, series.Errorf(series.CodeInvalid,
			"a mutation with a request mark has number=%d index=%d request_number=%d and %d columns, expected a number, a positive int32, an int64 and one column",
			number, request.Index, request.Number, len(layout.ids))
	}
	if request != nil {
		if err := s.authorizer.CheckRequestMarks(); err != nil {
			return pendingMutation{}, err
		}
	}
	switch received.Kind {
	case pb.Mutation_KIND_CHECK_TAGS:
		return s.validateTagCheck(received, layout)
	case pb.Mutation_KIND_CLOSE_REQUEST:
		return s.validateClosing(received, layout)
	}
	var closingProducer uint64
	if received.Kind == pb.Mutation_KIND_UPDATE_TAGS {
		closingProducer = received.ClosingProducer
	}
	if onlyAddsTags && received.Kind != pb.Mutation_KIND_UPDATE_TAGS {
		return pendingMutation{}, series.Errorf(series.CodeInvalid, "a mutation of kind %v has only_adds_tags", received.Kind)
	}
	if received.Kind == pb.Mutation_KIND_RUN_POINTS && !s.sequencer.config.GetState().Permits(cluster.FormatVersion5) {
		return pendingMutation{}, errRunsNeedVersion5
	}
	if received.Kind == pb.Mutation_KIND_UPDATE_TAGS || received.Kind == pb.Mutation_KIND_DESCRIBE {
		// A request can be validated twice, so it is not modified.
		received = &pb.Mutation{Kind: received.Kind, Streams: layout.streams}
	}
	pointCount, err := validator.Validate(received, len(layout.ids))
	if err == nil {
		err = s.checkPermission(received.Kind, layout)
	}
	if err != nil {
		return pendingMutation{}, err
	}
	sizeBytes := received.SizeVT()
	if sizeBytes > maxLayoutBytes {
		return pendingMutation{}, series.Errorf(series.CodeTooLarge,
			"mutation has %d bytes, limit is %d", sizeBytes, maxLayoutBytes)
	}
	var liveTime int64
	var liveSpan time.Duration
	if pointCount > 0 && isLiveTime(now, validator.GetLastTime()) {
		liveTime = validator.GetLastTime()
		liveSpan = time.Unix(0, liveTime).Sub(time.Unix(0, validator.GetFirstTime()))
	}
	decoded := record.MeasureMutation(received, len(layout.ids))
	return pendingMutation{
		mutation: received, layout: layout, pointCount: pointCount, sizeBytes: int64(sizeBytes), decoded: decoded,
		number: number, resend: resend, request: request, onlyAddsTags: onlyAddsTags, closingProducer: closingProducer,
		liveTime: liveTime, liveSpan: liveSpan, awaitsTurn: pointCount >= minBackfillPoints && liveTime == 0,
	}, nil
}

// acknowledge makes committed mutations visible, and then reports them. It can run on the event loop.
func (s *session) acknowledge(committed []writebuffer.Mutation, journalBytes int64, durableCount uint64) {
	s.buffers.Enqueue(committed, journalBytes)
	s.onCommitted(journalBytes)
	s.counter.sendAcknowledgement(durableCount, s.activityMeter.intervalMs.Load())
}
