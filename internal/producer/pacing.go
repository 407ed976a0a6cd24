package producer

import "time"

// A message costs a node as much as several hundred points, so small parts wait and share requests.
// See journal/decisions/request-pacing.md.
const (
	// A link never delays minRequestPoints.
	minRequestPoints = 1024
	// A part counts as this many further points, so that the size of a request bounds its mutations.
	partOverheadPoints = 4
	// A link with minSmallRequests unacknowledged requests delays its small parts. Load then makes requests larger,
	// instead of queues longer. Distance is no load, so each latencyPerRequest of its shortest latency permits another.
	minSmallRequests  = 2
	maxSmallRequests  = 10
	latencyPerRequest = 8 * time.Millisecond
	// That delay ends at the first tick after maxDelayIntervals, so a long round trip does not add to it.
	maxDelayIntervals = 10
	// An advertised request interval applies for one to two times intervalLifetime.
	intervalLifetime = time.Second
	// maxRequestInterval bounds what a node can advertise.
	maxRequestInterval = 100 * time.Millisecond
)

// pacer releases the small parts of all links in rounds, because a write completes only with its last part.
type pacer struct {
	// interval is the time between rounds: the highest request interval that a node has recently advertised.
	interval time.Duration
	// nextInterval is the highest one since renewedAt.
	nextInterval time.Duration
	renewedAt    time.Time

	nextRoundAt time.Time
	// The parts up to releasedSequence wait for no round.
	releasedSequence uint64
}

func (p *pacer) recordInterval(now time.Time, advertised time.Duration) {
	if now.Sub(p.renewedAt) >= intervalLifetime {
		p.interval, p.nextInterval, p.renewedAt = p.nextInterval, 0, now
	}
	p.nextInterval = max(p.nextInterval, min(advertised, maxRequestInterval))
	p.interval = max(p.interval, p.nextInterval)
}

// HasRounds reports whether the nodes advertise a request interval.
func (q *Queue) HasRounds() bool { return q.pacer.interval > 0 }

// IsRoundDue reports whether a small write that is submitted at now waits for no round.
func (q *Queue) IsRoundDue(now time.Time) bool { return !now.Before(q.pacer.nextRoundAt) }

// startRoundIfDue runs at each submission and each tick. It needs no timer: a
// round that starts with a submission does not delay that write at all.
func (q *Queue) startRoundIfDue(now time.Time) {
	p := &q.pacer
	if len(q.delayedLinks) == 0 || !q.IsRoundDue(now) {
		return
	}
	// One unused round is saved, so that jitter delays no producer that is slower than the interval.
	if earliest := now.Add(-p.interval); p.nextRoundAt.Before(earliest) {
		p.nextRoundAt = earliest
	}
	p.nextRoundAt = p.nextRoundAt.Add(p.interval)
	p.releasedSequence = q.lastSequence
	q.aggregation.measuredRoundCount++
	for _, l := range q.delayedLinks {
		l.awaitsRound = false
		q.scheduleLink(now, l)
	}
	clear(q.delayedLinks)
	q.delayedLinks = q.delayedLinks[:0]
}

func (q *Queue) addToNextRound(l *link) {
	if !l.awaitsRound {
		l.awaitsRound = true
		q.delayedLinks = append(q.delayedLinks, l)
	}
}

// expediteParts exempts the unsent parts of l from pacing. Parts that are resent or rerouted have waited already.
func (l *link) expediteParts() {
	if l.firstUnsent != nil {
		l.delayedPoints = max(l.delayedPoints, minRequestPoints)
	}
}

// expediteOverdueParts runs at each tick.
func (q *Queue) expediteOverdueParts(now time.Time, l *link) {
	if p := l.firstUnsent; p != nil && now.Sub(p.write.submittedAt) > maxDelayIntervals*q.pacer.interval {
		l.expediteParts()
		q.scheduleLink(now, l)
	}
}

// isPaced reports whether the unsent parts of s wait for a round or for an acknowledgement.
func (q *Queue) isPaced(s *Session) bool {
	l := s.link
	if l.delayedPoints >= minRequestPoints {
		return false
	}
	requestLimit := min(minSmallRequests+int(s.minLatency/latencyPerRequest), maxSmallRequests)
	return l.firstUnsent.sequence > q.pacer.releasedSequence || s.requestEnds[maxSmallRequests-requestLimit] > l.durableCount
}

// recordLatency follows the acknowledgement of p.
func (s *Session) recordLatency(now time.Time, p *part) {
	if p.write == nil {
		return
	}
	if latency := max(now.Sub(p.write.submittedAt), 1); s.minLatency == 0 || latency < s.minLatency {
		s.minLatency = latency
	}
}

func (s *Session) hasSentRequest() bool { return s.requestEnds[maxSmallRequests-1] > 0 }

// recordRequest follows each request of s.
func (s *Session) recordRequest() {
	l := s.link
	copy(s.requestEnds[:], s.requestEnds[1:])
	s.requestEnds[maxSmallRequests-1] = l.durableCount + uint64(l.sentCount)
	if l.firstUnsent == nil {
		l.delayedPoints = 0
	}
}
