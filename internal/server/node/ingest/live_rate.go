package ingest

import "time"

const (
	// A mutation with more than maxLiveSpan of timestamps is a batch of history, even if it ends at the present.
	maxLiveSpan = 2 * time.Second
	// The rate is that of about the last liveRateSpan of timestamps.
	liveRateSpan = time.Second
	// Less than minLiveRateSpan of timestamps shows no rate. A burst of any size can have them.
	minLiveRateSpan = 100 * time.Millisecond
)

// liveRateMeter measures the size of one second of a session's live frames. It divides by the advance of their timestamps and not
// by elapsed time, so a stall does not lower the result, a backlog does not raise it, and the first request of a backlog shows it.
type liveRateMeter struct {
	newestTime int64
	// sizeBytes is the cost of the frames of span. pendingBytes is that of the frames since newestTime last advanced.
	sizeBytes, pendingBytes float64
	span                    time.Duration
}

func (m *liveRateMeter) recordMutations(mutations []pendingMutation) {
	for index := range mutations {
		if pending := &mutations[index]; pending.liveTime != 0 && pending.liveSpan <= maxLiveSpan {
			m.recordFrames(pending.liveTime, getCostBytes(pending.sizeBytes, pending.decoded))
		}
	}
}

func (m *liveRateMeter) recordFrames(lastTime, costBytes int64) {
	if lastTime > m.newestTime {
		if m.newestTime != 0 {
			m.sizeBytes, m.span = m.sizeBytes+m.pendingBytes, m.span+time.Duration(lastTime-m.newestTime)
		}
		if m.span > liveRateSpan {
			m.sizeBytes, m.span = m.sizeBytes*liveRateSpan.Seconds()/m.span.Seconds(), liveRateSpan
		}
		m.newestTime, m.pendingBytes = lastTime, 0
	}
	m.pendingBytes += float64(costBytes)
}

func (m *liveRateMeter) getBytesPerSecond() int64 {
	if m.span < minLiveRateSpan {
		return 0
	}
	return int64(m.sizeBytes / m.span.Seconds())
}
