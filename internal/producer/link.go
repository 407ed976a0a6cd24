package producer

import (
	"time"

	"github.com/phasordb/phasordb/series"
)

// link is the queue of the parts for one address. The link of noAddress never has a session.
type link struct {
	address string
	id      uint8
	// The first parts were sent, as sentCount mutations. firstUnsent follows them, or is nil.
	parts       partList
	sentCount   int
	sentPoints  int64 // The sum of that field of the parts.
	firstUnsent *part
	index       *rangeIndex // Nil unless a route change has needed it.

	// delayedPoints is the size of the parts that were added since the link last had none to send.
	delayedPoints int64
	awaitsRound   bool // It is in the delayedLinks of the Queue.

	// The node has acknowledged durableCount mutations since the session with firstGeneration.
	firstGeneration uint64
	durableCount    uint64

	session           *Session // Nil between sessions.
	hasHadSession     bool
	reconnectAt       time.Time
	endedSessionCount int // Since the last acknowledgement.
	timeoutCount      int // Sessions that timed out since all parts were last acknowledged.
	lastFailure       *series.Error
	// isDisconnected lasts from a failed connection until an acknowledgement. isPostponed marks a failure during an outage.
	isDisconnected, isPostponed bool

	// bulkUntil is the time by which the recent parts would be sent at one point in each bulkPointInterval.
	bulkUntil time.Time
	isBulk    bool // It bypasses the aggregators.

	// progressAt is the time of the last acknowledgement, or at which parts ceased to be empty.
	progressAt time.Time
	// The latency of the link is the time from timedSince to the release of timedPart.
	timedPart  *part
	timedSince time.Time
	// reportedWait is the threshold that the link exceeded when it was last reported as late.
	reportedWait time.Duration
	// stoppedAt is the last value of progressAt after which the progress was reported as stopped.
	stoppedAt time.Time
	// No pending part was submitted before minSubmittedAt.
	minSubmittedAt time.Time

	// lateSince is the time since which the session has acknowledged only expired parts, or zero.
	lateSince time.Time
	drain     drainMeter
}

func (q *Queue) getLink(address string) *link {
	l := q.linksByAddress[address]
	if l == nil {
		q.lastLinkID++
		l = &link{address: address, id: q.lastLinkID}
		q.linksByAddress[address] = l
		q.links = append(q.links, l)
	}
	return l
}

// getAggregator returns nil unless the session of l is a channel.
func (l *link) getAggregator() *Aggregator {
	if l.session == nil {
		return nil
	}
	return l.session.aggregator
}

// enqueuePart appends p to the link of its shard, and returns that link.
func (q *Queue) enqueuePart(now time.Time, p *part) *link {
	l := q.getLink(p.shard.address)
	p.write.links.add(l)
	q.recordVolume(now, l, p)
	if l.parts.length == 0 {
		l.progressAt = now
		l.timedPart, l.timedSince = p, now
	}
	if l.parts.length == 0 || p.write.submittedAt.Before(l.minSubmittedAt) {
		l.minSubmittedAt = p.write.submittedAt
	}
	l.parts.pushBack(p)
	if l.firstUnsent == nil {
		l.firstUnsent = p
	}
	return l
}

// movePart makes p follow predecessor, or come first if that is nil. It does not update firstUnsent.
func (l *link) movePart(p, predecessor *part) {
	if p.previous == predecessor {
		return
	}
	if l.index != nil && !l.parts.last.isIndexed {
		l.updateIndex() // It finds the parts that it lacks only at the end of the list.
	}
	l.parts.remove(p)
	l.parts.insertAfter(p, predecessor)
}

// discardPart removes p from l, and releases it.
func (q *Queue) discardPart(l *link, p *part) {
	if p.isSent && !p.isJoined {
		l.sentCount--
	}
	l.sentPoints -= int64(p.sentPoints)
	if l.firstUnsent == p {
		l.firstUnsent = p.next
	}
	l.parts.remove(p)
	if l.index != nil && l.index.partCount > 2*l.parts.length {
		l.index = nil // Most of its entries are released parts.
	}
	q.releasePart(p)
}

// failParts fails all parts of a link that has no session.
func (q *Queue) failParts(l *link, failure *series.Error) {
	q.resetSentParts(l, 0)
	for p := l.parts.first; p != nil; p = l.parts.first {
		p.write.failure = failure
		q.discardPart(l, p)
	}
}

// markSentParts records that the first count sent mutations of l may be stored. It returns the part that follows them.
func (l *link) markSentParts(count int) *part {
	p := l.parts.first
	for ; p != l.firstUnsent && (count > 0 || p.isJoined); p = p.next {
		p.markMayBeStored()
		if !p.isJoined {
			count--
		}
	}
	return p
}

// resetSentParts makes the parts of l unsent, except its first acceptedCount mutations. It discards the detached ones.
func (q *Queue) resetSentParts(l *link, acceptedCount int) {
	end := l.firstUnsent
	l.firstUnsent = l.markSentParts(acceptedCount)
	l.sentCount = acceptedCount
	for next := l.firstUnsent; next != end; {
		p := next
		next = p.next
		l.sentPoints -= int64(p.sentPoints)
		p.isSent, p.isJoined, p.sentPoints = false, false, 0
		if p.write == nil {
			q.discardPart(l, p)
		}
	}
	l.expediteParts()
}

// detachPart ends the wait of a write for p. A sent part stays in l, because the node may still count it.
func (q *Queue) detachPart(l *link, p *part) {
	if !p.isSent {
		q.discardPart(l, p)
		return
	}
	p.markMayBeStored()
	q.releaseWrite(p.write)
	p.write = nil
}

func (l *link) hasDetachedPart() bool {
	for p := l.parts.first; p != l.firstUnsent; p = p.next {
		if p.write == nil {
			return true
		}
	}
	return false
}
