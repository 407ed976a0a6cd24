package writer

import (
	"time"

	"github.com/phasordb/phasordb/internal/journal/protocol"
)

// stallMeter counts the heartbeat intervals in which a record waited and none
// was committed. Sampling keeps the clock off the write path.
type stallMeter struct {
	commit         uint64
	wasWaiting     bool
	current, total time.Duration
}

func (m *stallMeter) sample(appender *protocol.Appender) {
	if m.wasWaiting && appender.Commit() == m.commit {
		m.current += protocol.HeartbeatInterval
		m.total += protocol.HeartbeatInterval
	} else {
		m.current = 0
	}
	m.commit, m.wasWaiting = appender.Commit(), appender.UncommittedBytes() > 0 || appender.Usage() == nil
}

// GetStall returns the time for which the journal has been unable to commit, and the sum of such times.
func (w *Writer) GetStall() (current, total time.Duration) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.stall.current, w.stall.total
}
