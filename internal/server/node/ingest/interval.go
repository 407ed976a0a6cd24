package ingest

import (
	"sync"
	"sync/atomic"
	"time"
)

// The request interval keeps a node near 1,000 small requests a second. See journal/decisions/request-pacing.md.
const (
	// Up to maxUnpacedProducers get no interval, so that they keep the lowest latency.
	maxUnpacedProducers = 12
	intervalPerProducer = time.Millisecond
	// maxRequestInterval is below the 50 ms between the calls of 'phasordb collect', which therefore never wait.
	maxRequestInterval = 45 * time.Millisecond
	// A session is active if it has opened or sent a request in the current activityPeriod or the one before.
	activityPeriod = time.Second
)

// activityMeter derives the request interval that a node advertises from its active sessions.
// It is safe for concurrent use, and the zero value is ready.
type activityMeter struct {
	intervalMs atomic.Uint32

	mutex       sync.Mutex
	period      int64
	periodStart time.Time
	// The sessions that were last active in the current period, and in the one before.
	currentCount, previousCount int
}

// sessionActivity is a session's entry in an activityMeter.
type sessionActivity struct {
	period int64 // In which the session was last active, or 0.
}

// recordActivity counts a session as active at now.
func (m *activityMeter) recordActivity(now time.Time, session *sessionActivity) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	switch age := now.Sub(m.periodStart); {
	case m.period == 0 || age >= 2*activityPeriod:
		m.period, m.periodStart = m.period+2, now
		m.currentCount, m.previousCount = 0, 0
	case age >= activityPeriod:
		m.period, m.periodStart = m.period+1, now
		m.currentCount, m.previousCount = 0, m.currentCount
	}
	if session.period != m.period {
		m.subtractSession(session)
		session.period = m.period
		m.currentCount++
		m.updateInterval()
	}
}

// removeSession follows the end of a session.
func (m *activityMeter) removeSession(session *sessionActivity) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.subtractSession(session)
	m.updateInterval()
}

func (m *activityMeter) subtractSession(session *sessionActivity) {
	switch session.period {
	case m.period:
		m.currentCount--
	case m.period - 1:
		m.previousCount--
	}
}

func (m *activityMeter) updateInterval() {
	var interval time.Duration
	if activeCount := m.currentCount + m.previousCount; activeCount > maxUnpacedProducers {
		interval = min(time.Duration(activeCount)*intervalPerProducer, maxRequestInterval)
	}
	m.intervalMs.Store(uint32(interval.Milliseconds()))
}
