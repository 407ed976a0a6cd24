package producer

import (
	"time"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/retry"
	"github.com/phasordb/phasordb/series"
)

var reconnectBackoff = retry.Backoff{Initial: 2 * time.Millisecond, Max: 200 * time.Millisecond}

const (
	// A session that follows a failure sends initialWindowBytes until its first acknowledgement. After a refusal for lack of space,
	// it sends that, and then twice what is acknowledged. Otherwise each refusal would cause a resend of the whole link.
	initialWindowBytes   = 16 << 10
	unlimitedWindowBytes = 1 << 60

	// unknownRunKindMessage is the refusal of KIND_RUN_POINTS by release 0.4.0. An upgrade ends it, so it is retryable.
	unknownRunKindMessage = "mutation has the unknown kind 5"
)

// Session is one write connection to a node, or one channel of an Aggregator. Its exported fields do not change.
type Session struct {
	Address string
	// Forwarder is the address of the node through which the driver connects, or route.Direct.
	Forwarder string
	Hello     *pb.WriteHello
	StartAt   time.Time

	link                *link       // Nil once the session has ended.
	aggregator          *Aggregator // Nil if the session has its own connection.
	channel             uint64      // Of aggregator. It is 0 until Hello is sent.
	isHandshakeComplete bool
	isSendScheduled     bool  // A SendRequest awaits its call of TakeRequest.
	followsRefusal      bool  // The next request ends the node's discarding of requests.
	windowBytes         int64 // What the session may still send.
	hasLackedSpace      bool  // The node has refused a mutation of this session or of the last one for lack of space.
	maxRequestBytes     int64 // Of the requests so far.
	dictionary          dictionary
	// acceptsNumbers is set once a response has had a committedSequence.
	acceptsNumbers    bool
	committedSequence uint64
	// requestEnds has the durable counts that acknowledge the last requests, oldest first.
	requestEnds [maxSmallRequests]uint64
	// minLatency is the shortest time from a submission to its acknowledgement, or zero.
	minLatency time.Duration
	// fullAt is the time of the last refusal for lack of space, or zero if an acknowledgement has followed.
	fullAt time.Time
	// receivingAt is the time at which the node last reported a part of a request, or zero.
	receivingAt time.Time
}

// CountQueuedParts returns the number of unacknowledged mutations for the node.
// It must not run concurrently with a method of the Queue.
func (s *Session) CountQueuedParts() int {
	if s.link == nil {
		return 0
	}
	return s.link.parts.length
}

// HasSmallRequest reports whether the unsent mutations for the node are quick to encode.
// It must not run concurrently with a method of the Queue.
func (s *Session) HasSmallRequest() bool {
	return s.link != nil && s.link.delayedPoints < minRequestPoints
}

// canSend reports whether flow control permits the next part of s.
func (q *Queue) canSend(s *Session) bool {
	l := s.link
	if l == nil || l.firstUnsent == nil || !s.isHandshakeComplete {
		return false
	}
	isChannelFull := s.aggregator != nil && l.sentPoints >= maxChannelPoints
	return s.windowBytes > 0 && !isChannelFull && !q.lead.isTooFarAhead(l)
}

// scheduleLink opens a session or schedules a request, if l needs one.
func (q *Queue) scheduleLink(now time.Time, l *link) {
	if l.session != nil {
		q.scheduleRequest(l.session)
	} else if l.parts.length > 0 && l.address != noAddress {
		q.openSession(now, l)
	}
}

func (q *Queue) scheduleRequest(s *Session) {
	if s.isSendScheduled || !q.canSend(s) || q.isPaced(s) {
		return
	}
	s.isSendScheduled = true
	if a := s.aggregator; a != nil {
		a.readySessions = append(a.readySessions, s)
		q.scheduleBatch(a)
	} else {
		q.addAction(Action{Kind: SendRequest, Session: s})
	}
}

func (q *Queue) openSession(now time.Time, l *link) {
	q.lastGeneration++
	if l.sentCount == 0 {
		l.firstGeneration, l.durableCount = q.lastGeneration, 0
	}
	forwarder, aggregator := q.resolvePath(l)
	s := &Session{
		Address:   l.address,
		Forwarder: forwarder,
		Hello: &pb.WriteHello{
			Producer: q.config.Producer, Generation: q.lastGeneration, FirstGeneration: l.firstGeneration, NumbersMutations: true,
		},
		StartAt:     now,
		link:        l,
		aggregator:  aggregator,
		windowBytes: unlimitedWindowBytes,
	}
	if l.hasHadSession {
		s.windowBytes = initialWindowBytes
	}
	if failure := l.lastFailure; failure != nil {
		s.hasLackedSpace = failure.Code == series.CodeJournalFull || failure.Code == series.CodeOverloaded
	}
	if l.reconnectAt.After(now) {
		s.StartAt = l.reconnectAt
	}
	l.session, l.hasHadSession = s, true
	if s.aggregator != nil {
		q.openChannel(s)
	} else {
		q.addAction(Action{Kind: OpenSession, Session: s})
	}
}

// endSession ends the session of l, if it has one. The next handshake tells which of the sent parts the node has.
func (q *Queue) endSession(now time.Time, l *link) {
	if l.session == nil {
		return
	}
	l.markSentParts(l.sentCount)
	if l.hasDetachedPart() {
		q.resetUnresolvedParts(l) // Such parts would fill the buffer while the node is unreachable.
	}
	if l.session.aggregator != nil {
		q.closeChannel(l.session)
	} else {
		q.addAction(Action{Kind: CloseSession, Session: l.session})
	}
	l.session.link = nil
	l.session = nil
	l.lateSince = time.Time{}
	l.reconnectAt = now.Add(reconnectBackoff.DrawDelay(q.random, l.endedSessionCount))
	l.endedSessionCount++
}

// failSession ends the session of l, and fails its parts if failure is permanent.
func (q *Queue) failSession(now time.Time, l *link, failure *series.Error) {
	q.endSession(now, l)
	l.lastFailure = failure
	if q.isPermanent(failure) {
		q.failParts(l, failure)
	}
}

func (q *Queue) isPermanent(failure *series.Error) bool {
	return !failure.Retryable() || (failure.Code == series.CodeJournalFull && q.config.FailWhenFull)
}

// HandleDisconnect processes the failure of the connection of s, or of the attempt to open it.
func (q *Queue) HandleDisconnect(now time.Time, s *Session, failure *series.Error) {
	if l := s.link; l != nil {
		q.failSession(now, l, failure)
		q.recordDisconnect(now, l)
		q.scheduleLink(now, l)
	}
}

// HandleResponse processes the next response of s. The first one completes the handshake.
func (q *Queue) HandleResponse(now time.Time, s *Session, response *pb.WriteResponse) {
	l := s.link
	if l == nil {
		return
	}
	if !s.isHandshakeComplete && response.AcceptedCount == nil {
		q.resetUnresolvedParts(l)
		l.firstGeneration, l.durableCount = s.Hello.Generation, 0
	}
	isHandshakeResponse := !s.isHandshakeComplete
	s.isHandshakeComplete = true
	if response.CommittedSequence != nil {
		s.acceptsNumbers, s.committedSequence = true, max(s.committedSequence, *response.CommittedSequence)
	}
	if response.IsReceiving {
		s.receivingAt = now
	}
	q.pacer.recordInterval(now, time.Duration(response.RequestIntervalMs)*time.Millisecond)
	if failure := l.checkCounts(response); failure != nil {
		l.markSentParts(l.sentCount)
		q.resetUnresolvedParts(l)
		q.HandleDisconnect(now, s, failure)
		return
	}
	// Other responses can pass an acknowledgement, or be passed by one.
	if response.DurableCount > l.durableCount {
		q.acknowledgeMutations(now, l, response.DurableCount)
	}
	if response.AcceptedCount != nil {
		q.resetSentParts(l, int(*response.AcceptedCount-l.durableCount))
	}
	if response.Refusal != nil {
		q.handleRefusal(now, l, response)
	}
	if q.isOverloaded(l) {
		q.abandonParts(now, l)
	}
	if l == q.lead.slowest {
		q.moveLeadWindow(now)
	}
	if s.aggregator != nil && !isHandshakeResponse && l.firstUnsent != nil && s.HasSmallRequest() {
		q.addToNextRound(l) // Otherwise each acknowledgement could cause a batch.
		return
	}
	q.scheduleLink(now, l)
}

func (l *link) checkCounts(response *pb.WriteResponse) *series.Error {
	sentCount := l.durableCount + uint64(l.sentCount)
	durableCount, acceptedCount := max(l.durableCount, response.DurableCount), sentCount
	if response.AcceptedCount != nil {
		acceptedCount = *response.AcceptedCount
	}
	if durableCount <= acceptedCount && acceptedCount <= sentCount {
		return nil
	}
	return series.Errorf(series.CodeUnavailable, "%s acknowledged %d and accepted %d mutations, of %d sent",
		l.address, durableCount, acceptedCount, sentCount)
}

func (q *Queue) handleRefusal(now time.Time, l *link, response *pb.WriteResponse) {
	refusal := response.Refusal.ToSeries()
	if refusal.Code == series.CodeInvalid && refusal.Message == unknownRunKindMessage {
		refusal.Code, refusal.Message = series.CodeUnavailable, "a write to a run needs format version 5; upgrade node "+l.address
	}
	if staysOpen := response.AcceptedCount != nil; staysOpen && !q.isPermanent(refusal) {
		s := l.session
		s.followsRefusal, s.dictionary = true, dictionary{} // The node discards definitions too.
		clear(s.requestEnds[:])
		s.windowBytes = max(s.windowBytes, initialWindowBytes)
		if response.Failure != nil {
			q.failMisnamedParts(l, response.FailedNumber, response.Failure.ToSeries())
		} else if response.FailedNumber != 0 || response.FailsAuditedMutations {
			q.failRefusedParts(l, response, refusal)
		} else if refusal.Code != series.CodeNotOwner {
			s.windowBytes, s.hasLackedSpace, s.fullAt, l.lastFailure = initialWindowBytes, true, now, refusal
		}
		if response.AttemptRefusal != nil {
			q.failRefusedAttempts(l, response.AttemptRefusal)
		}
	} else {
		if !staysOpen && !refusal.MayBeStored {
			q.resetSentParts(l, 0)
		}
		q.failSession(now, l, refusal)
	}
	q.suspendRanges(now, l.address, response.RefusedRanges)
}

func (q *Queue) acknowledgeMutations(now time.Time, l *link, durableCount uint64) {
	var acknowledgedBytes int64
	for p := l.parts.first; p != nil && (l.durableCount < durableCount || p.isJoined); p = l.parts.first {
		if !p.isJoined {
			l.durableCount++
		}
		l.recordAckDelay(now, p)
		l.session.recordLatency(now, p)
		l.session.windowBytes += 2 * (p.estimateBlockBytes() + partOverheadBytes)
		acknowledgedBytes += p.estimateBlockBytes()
		p.markMayBeStored() // Another part of its write can still fail.
		q.discardPart(l, p)
	}
	if !l.session.hasLackedSpace {
		l.session.windowBytes = unlimitedWindowBytes // Each doubling would add a round trip and a commit to the stall.
	}
	q.measurePath(now, l, acknowledgedBytes)
	q.recordReconnect(now, l)
	l.progressAt, l.lastFailure, l.endedSessionCount = now, nil, 0
	l.session.fullAt = time.Time{}
	if l.parts.length == 0 {
		l.timeoutCount = 0
	}
}
