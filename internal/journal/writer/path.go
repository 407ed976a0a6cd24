package writer

import "time"

// pathMeter measures the shortest time in which a replica has acknowledged a record on one connection. It times
// the records of replicas outside the fastest majority too, so their distance is known before commits depend on them.
type pathMeter struct {
	timed timedRecord // Its sequence is zero unless a record awaits its acknowledgement.
	// minDelay and lastDelay are zero until the first acknowledgement.
	minDelay, lastDelay time.Duration
}

func (m *pathMeter) recordSend(now time.Time, sequence uint64) {
	if m.timed.sequence == 0 {
		m.timed = timedRecord{sequence, now}
	}
}

func (m *pathMeter) recordResponse(now time.Time, durable uint64) {
	if m.timed.sequence == 0 || durable < m.timed.sequence {
		return
	}
	if m.lastDelay = max(now.Sub(m.timed.sentAt), 1); m.minDelay == 0 || m.lastDelay < m.minDelay {
		m.minDelay = m.lastDelay
	}
	m.timed = timedRecord{}
}

// GetPathDelay returns the shortest time in which the replica that completed the majority of the last commit has
// acknowledged a record, or zero. No smaller window would shorten that, and it follows the loss of a site within one commit.
func (w *Writer) GetPathDelay() time.Duration { return time.Duration(w.pathDelay.Load()) }
