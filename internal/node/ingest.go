package node

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/phasordb/phasordb/internal/clock"
	"github.com/phasordb/phasordb/internal/journal/protocol"
	"github.com/phasordb/phasordb/internal/journal/record"
	"github.com/phasordb/phasordb/internal/node/writebuffer"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/transport"
	"github.com/phasordb/phasordb/series"
)

const (
	maxSessionColumns     = 1 << 20
	maxSessionLayoutBytes = 256 << 20
	// A write waits this long for space before it is refused, so that a short
	// shortage is backpressure and not a reconnect.
	admissionTimeout = time.Second
	memoryPollDelay  = 2 * time.Millisecond
	// A refusal follows the acknowledgements of the accepted mutations, unless
	// they take outcomeTimeout. A shorter wait would make the clients of a slow
	// journal resend what it has accepted, and never make progress.
	outcomeTimeout = 30 * time.Second
	// refusalTimeout bounds the wait for the client to read a refusal.
	refusalTimeout = time.Second
)

// maxPortionSize is the decoded size at which the rest of a request needs another admission.
var maxPortionSize = record.DecodedSize{PointCount: 4 << 20, MemoryBytes: 16 << 20}

// writeSession is one connection of a producer. It accepts mutations in order
// until its first refusal, so that a retry cannot be overtaken.
type writeSession struct {
	inc        *incarnation
	conn       *transport.Conn
	generation uint64
	// isSuperseded is guarded by the incarnation's mutex.
	isSuperseded bool

	layouts     map[uint64]*boundLayout
	columnCount int
	layoutBytes int
	validator   record.Validator

	acceptedCount uint64
	durableCount  atomic.Uint64
}

// pendingMutation is a validated mutation of a request.
type pendingMutation struct {
	mutation   *pb.Mutation
	layout     *boundLayout
	pointCount int
	sizeBytes  int64
}

func (n *node) serveWrites(ctx context.Context, conn *transport.Conn) {
	var hello pb.WriteHello
	inc, err := n.getIncarnation()
	if err != nil || conn.Receive(&hello) != nil {
		return
	}
	defer context.AfterFunc(inc.ctx, conn.Close)()
	session := &writeSession{inc: inc, conn: conn, generation: hello.Generation, layouts: map[uint64]*boundLayout{}}
	if !inc.registerSession(hello.Producer, session) {
		return
	}
	defer inc.unregisterSession(hello.Producer, session)
	conn.Send(&pb.WriteResponse{})
	err = transport.ReceiveEach(conn, func(request *pb.WriteRequest, mayBlock bool) error { return session.handle(ctx, request, mayBlock) })
	if _, isRefusal := errors.AsType[*series.Error](err); isRefusal {
		session.refuse(err)
	}
}

// registerSession ends the producer's older session. A client sends mutations
// only after the greeting, so only live sessions need to be remembered.
func (inc *incarnation) registerSession(producer uint64, session *writeSession) bool {
	inc.mutex.Lock()
	defer inc.mutex.Unlock()
	if previous := inc.producers[producer]; previous != nil {
		if previous.generation >= session.generation {
			return false
		}
		previous.isSuperseded = true
		previous.conn.Close()
	}
	inc.producers[producer] = session
	return true
}

func (inc *incarnation) unregisterSession(producer uint64, session *writeSession) {
	inc.mutex.Lock()
	defer inc.mutex.Unlock()
	if inc.producers[producer] == session {
		delete(inc.producers, producer)
	}
}

// handle validates all mutations of a request, and then journals them in order.
func (s *writeSession) handle(ctx context.Context, request *pb.WriteRequest, mayBlock bool) error {
	if !mayBlock && (request.ResetLayouts || len(request.Layouts) > 0) {
		return transport.ErrWouldBlock
	}
	if err := s.defineLayouts(ctx, request); err != nil || len(request.Mutations) == 0 {
		return err
	}
	mutations := make([]pendingMutation, len(request.Mutations))
	for position, received := range request.Mutations {
		layout := s.layouts[received.Layout]
		if layout == nil || received.Kind == pb.Mutation_KIND_DESCRIBE || received.Streams != nil {
			return series.Errorf(series.CodeInvalid, "mutation of kind %v uses the undefined layout %d or carries metadata", received.Kind, received.Layout)
		}
		pointCount, err := s.validator.Validate(received, len(layout.ids))
		if err != nil {
			return err
		}
		mutationBytes := received.SizeVT()
		if mutationBytes > maxLayoutBytes {
			return series.Errorf(series.CodeTooLarge, "mutation has %d bytes, limit is %d", mutationBytes, maxLayoutBytes)
		}
		mutations[position] = pendingMutation{received, layout, pointCount, int64(mutationBytes)}
	}
	for len(mutations) > 0 {
		portion, size := selectPortion(mutations)
		mutations = mutations[len(portion):]
		if len(mutations) > 0 && !mayBlock {
			return transport.ErrWouldBlock // Before the first portion, because the request is handled again.
		}
		if err := s.appendPortion(portion, size, mayBlock); err != nil {
			return err
		}
	}
	return nil
}

// selectPortion returns the prefix of mutations that is admitted at once, and its encoded size.
func selectPortion(mutations []pendingMutation) (portion []pendingMutation, size int64) {
	var decoded record.DecodedSize
	followsStreamDeletion := false
	for index, pending := range mutations {
		if decoded.Reaches(maxPortionSize) {
			return mutations[:index], size
		}
		size += pending.sizeBytes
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
	return mutations, size
}

// appendPortion waits for space, and journals all of mutations or none.
func (s *writeSession) appendPortion(mutations []pendingMutation, size int64, mayBlock bool) error {
	var timeout <-chan time.Time
	for {
		progressed, err := s.tryAppend(mutations, size)
		s.inc.writer.SendAppended()
		if err == nil || series.HasCode(err, series.CodeNotOwner) {
			return err
		}
		if !mayBlock {
			return transport.ErrWouldBlock
		}
		if timeout == nil {
			timeout = time.After(admissionTimeout)
		}
		var poll <-chan time.Time
		if progressed == nil {
			poll = time.After(memoryPollDelay)
		}
		select {
		case <-progressed:
		case <-poll:
		case <-timeout:
			// A journal that commits is only slow, and a refusal would add resends to its load.
			if stall, _ := s.inc.writer.GetStall(); stall >= admissionTimeout/2 || !series.HasCode(err, series.CodeUnavailable) || s.inc.ctx.Err() != nil {
				return err
			}
			timeout = nil
		}
	}
}

func (s *writeSession) defineLayouts(ctx context.Context, request *pb.WriteRequest) (err error) {
	if request.ResetLayouts {
		clear(s.layouts)
		s.columnCount, s.layoutBytes = 0, 0
	}
	for _, message := range request.Layouts {
		s.columnCount += max(len(message.Columns), 1)
		if s.layoutBytes += message.SizeVT(); s.columnCount > maxSessionColumns || s.layoutBytes > maxSessionLayoutBytes {
			return series.Errorf(series.CodeTooLarge, "connection has layouts of %d columns and %d bytes, limits are %d and %d",
				s.columnCount, s.layoutBytes, maxSessionColumns, maxSessionLayoutBytes)
		}
		if s.layouts[message.Id], err = s.inc.bindLayout(ctx, message); err != nil {
			return err
		}
	}
	return nil
}

// tryAppend checks ownership and space, and assigns the journal positions. With
// a refusal for journal space, it returns a channel that signals progress.
func (s *writeSession) tryAppend(mutations []pendingMutation, size int64) (<-chan struct{}, error) {
	inc := s.inc
	inc.mutex.Lock()
	defer inc.mutex.Unlock()
	if s.isSuperseded {
		return nil, series.Errorf(series.CodeNotOwner, "the producer has a newer connection")
	}
	for _, pending := range mutations {
		if err := pending.layout.checkServed(inc.version); err != nil {
			return nil, err
		}
	}
	if buffered := inc.buffers.SizeBytes(); buffered >= inc.buffers.LimitBytes() {
		return nil, series.Errorf(series.CodeOverloaded, "node %s buffers %d unflushed bytes, limit is %d", inc.config.Name, buffered, inc.buffers.LimitBytes())
	}
	for _, pending := range mutations {
		if err := pending.layout.buffers.CheckShare(); err != nil {
			return nil, err
		}
	}
	if progressed, err := inc.writer.Admit(size); err != nil {
		return progressed, err
	}

	entries, bound := make([]protocol.Entry, 0, len(mutations)), make([]writebuffer.Mutation, 0, len(mutations))
	add := func(layout *boundLayout, mutation *pb.Mutation) {
		entries = append(entries, protocol.Entry{Layout: layout.journaled, Mutation: mutation})
		bound = append(bound, writebuffer.Mutation{Mutation: mutation, Columns: layout.buffers})
	}
	for _, pending := range mutations {
		switch pending.mutation.Kind {
		case pb.Mutation_KIND_POINTS:
			if description := pending.layout.describe(inc.version); description != nil {
				add(pending.layout, description)
			}
			inc.countPoints(pending.layout, pending.pointCount)
		case pb.Mutation_KIND_DELETE_STREAM:
			pending.layout.forgetDescriptions()
			inc.version++
		}
		add(pending.layout, pending.mutation)
	}
	s.acceptedCount += uint64(len(mutations))
	durableCount := s.acceptedCount
	inc.writer.Append(entries, func() {
		// The mutations are visible before they are acknowledged.
		if inc.buffers.Apply(bound, size) {
			inc.isApplyDue.Notify()
		}
		inc.flusher.countWrite(size)
		s.conn.Send(&pb.WriteResponse{DurableCount: durableCount})
		s.durableCount.Store(durableCount)
	})
	return nil, nil
}

// refuse sends the last response, after the acknowledgements of the accepted mutations.
func (s *writeSession) refuse(cause error) {
	for startedAt := time.Now(); s.durableCount.Load() < s.acceptedCount && time.Since(startedAt) < outcomeTimeout; {
		if !clock.Sleep(s.inc.ctx, 200*time.Microsecond+time.Since(startedAt)/32) {
			break
		}
	}
	response := &pb.WriteResponse{DurableCount: s.durableCount.Load(), Refusal: pb.NewError(cause)}
	refusedWrites.WithLabelValues(response.Refusal.Code).Inc()
	s.inc.diagnostics.recordRefusal(cause)
	response.Refusal.MayBeStored = response.DurableCount < s.acceptedCount
	if notOwner, ok := errors.AsType[*notOwnerError](cause); ok {
		response.RefusedRanges = notOwner.ranges
	}
	s.conn.Send(response)
	s.conn.DiscardInput(refusalTimeout)
}
