package writequeue

import (
	"time"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/series"
)

const (
	minReconnectDelay = 2 * time.Millisecond
	maxReconnectDelay = 200 * time.Millisecond
	// A session that follows a failure sends initialWindowBytes, and then twice what
	// is acknowledged. Otherwise each refusal of an overloaded node would cause a
	// resend of the whole link.
	initialWindowBytes   = 16 << 10
	unlimitedWindowBytes = 1 << 60
)

// Session is one write connection to a node. Its exported fields do not change.
type Session struct {
	Address string
	// Forwarder is the address of the node through which the driver connects, or pathselect.Direct.
	Forwarder string
	Hello     *pb.WriteHello
	StartAt   time.Time

	link                *link // Nil once the session has ended.
	isHandshakeComplete bool
	isSendScheduled     bool // A SendRequest awaits its call of TakeRequest.
	durableCount        uint64
	windowBytes         int64 // What the session may still send.
	dictionary          dictionary
}

// CountQueuedParts returns the number of unacknowledged mutations for the node.
// It must not run concurrently with a method of the Queue.
func (s *Session) CountQueuedParts() int {
	if s.link == nil {
		return 0
	}
	return s.link.parts.length
}

func (s *Session) canSend() bool {
	return s.link != nil && s.link.firstUnsent != nil && s.isHandshakeComplete && s.windowBytes > 0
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
	if !s.isSendScheduled && s.canSend() {
		s.isSendScheduled = true
		q.addAction(Action{Kind: SendRequest, Session: s})
	}
}

func (q *Queue) openSession(now time.Time, l *link) {
	q.lastGeneration++
	s := &Session{
		Address:     l.address,
		Forwarder:   q.paths.GetForwarder(l.address),
		Hello:       &pb.WriteHello{Producer: q.config.Producer, Generation: q.lastGeneration},
		StartAt:     now,
		link:        l,
		windowBytes: unlimitedWindowBytes,
	}
	if l.hasHadSession {
		s.windowBytes = initialWindowBytes
	}
	if l.reconnectAt.After(now) {
		s.StartAt = l.reconnectAt
	}
	l.session, l.hasHadSession = s, true
	q.addAction(Action{Kind: OpenSession, Session: s})
}

// endSession ends the session of l, if it has one. The outcome of the parts that it sent is unknown.
func (q *Queue) endSession(now time.Time, l *link) {
	if l.session == nil {
		return
	}
	q.resetSentParts(l, true)
	q.addAction(Action{Kind: CloseSession, Session: l.session})
	l.session.link = nil
	l.session = nil
	l.lateSince = time.Time{}
	l.reconnectAt = now.Add(l.reconnectDelay)
	l.reconnectDelay = min(max(2*l.reconnectDelay, minReconnectDelay), maxReconnectDelay)
}

// failSession ends the session of l, and fails its parts if failure is permanent.
func (q *Queue) failSession(now time.Time, l *link, failure *series.Error) {
	q.endSession(now, l)
	l.lastFailure = failure
	if !failure.Retryable() || (failure.Code == series.CodeJournalFull && q.config.FailWhenFull) {
		q.failParts(l, failure)
	}
}

// HandleDisconnect processes the failure of the connection of s, or of the attempt to open it.
func (q *Queue) HandleDisconnect(now time.Time, s *Session, failure *series.Error) {
	if l := s.link; l != nil {
		q.failSession(now, l, failure)
		q.scheduleLink(now, l)
	}
}

// HandleResponse processes the next response of s. The first one completes the handshake.
func (q *Queue) HandleResponse(now time.Time, s *Session, response *pb.WriteResponse) {
	l := s.link
	if l == nil {
		return
	}
	s.isHandshakeComplete = true
	// A refusal can pass the acknowledgement of a mutation that it counts as undecided.
	newCount := max(response.DurableCount, s.durableCount) - s.durableCount
	if newCount > uint64(l.sentCount) {
		q.HandleDisconnect(now, s, series.Errorf(series.CodeUnavailable,
			"%s acknowledged %d mutations, of %d outstanding", s.Address, newCount, l.sentCount))
		return
	}
	if newCount > 0 {
		q.acknowledgeParts(now, l, newCount)
	}
	if response.Refusal != nil {
		refusal := response.Refusal.ToSeries()
		q.resetSentParts(l, refusal.MayBeStored)
		q.failSession(now, l, refusal)
		q.suspendRanges(now, response.RefusedRanges)
	}
	if q.isOverloaded(l) {
		q.abandonParts(now, l)
	}
	q.scheduleLink(now, l)
}

func (q *Queue) acknowledgeParts(now time.Time, l *link, count uint64) {
	l.session.durableCount += count
	for range count {
		p := l.parts.first
		l.recordLateness(now, p)
		l.session.windowBytes += 2 * (p.estimateBlockBytes() + partOverheadBytes)
		p.markMayBeStored() // Another part of its write can still fail.
		q.discardPart(l, p)
	}
	q.measureLatency(now, l)
	l.progressAt, l.lastFailure, l.reconnectDelay = now, nil, 0
	if l.parts.length == 0 {
		l.timeoutCount = 0
	}
}
