package writer

import (
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/protocol"
	"github.com/phasordb/phasordb/internal/pb"
)

// measurements is what a request carries for the failure detector.
type measurements struct {
	echoes []int64
	health *pb.NodeHealth
}

// commitMeter measures the commit lag: the time for which a write has waited, or would have.
type commitMeter struct {
	// uncommitted is in the order of the sequence numbers.
	uncommitted []timedRecord
	// responseTimes has the time of the last response of each member. Unlike an acknowledgement, it outlives a connection.
	responseTimes []time.Time
	// minCommitTime is of the records that were committed since the last tick, or zero.
	minCommitTime time.Duration
}

type timedRecord struct {
	sequence uint64
	sentAt   time.Time
}

// recordCommit follows each response.
func (m *commitMeter) recordCommit(now time.Time, commit uint64) {
	for len(m.uncommitted) > 0 && m.uncommitted[0].sequence <= commit {
		if commitTime := now.Sub(m.uncommitted[0].sentAt); m.minCommitTime == 0 || commitTime < m.minCommitTime {
			m.minCommitTime = max(commitTime, 1)
		}
		m.uncommitted = slices.Delete(m.uncommitted, 0, 1)
	}
}

func (m *commitMeter) getLag(now time.Time) time.Duration {
	silences := make([]time.Duration, 0, 8)
	for _, respondedAt := range m.responseTimes {
		silences = append(silences, now.Sub(respondedAt))
	}
	slices.Sort(silences)
	lag := silences[cluster.Majority(len(silences))-1] - protocol.MaxEchoGap
	if len(m.uncommitted) > 0 {
		lag = max(lag, now.Sub(m.uncommitted[0].sentAt))
	}
	return lag
}

// takeMeasurements requires the mutex.
func (w *Writer) takeMeasurements(now time.Time) measurements {
	w.idleTimer.Reset(protocol.EchoInterval)
	taken := measurements{echoes: w.echoer.TakeEchoes(now)}
	commitLag := w.commits.getLag(now)
	if w.config.MakeHealthReport != nil {
		taken.health = w.config.MakeHealthReport(now, commitLag)
	}
	return taken
}

// GetTypicalRate returns the rate that a journal of the group has once the ranges are balanced.
func (w *Writer) GetTypicalRate() (bytesPerSecond int64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	rates := make([]int64, 0, 8)
	for _, m := range w.members {
		rates = append(rates, m.typicalRate)
	}
	slices.Sort(rates)
	return rates[len(rates)/2]
}

// SendPadding sends bytes that the replicas discard. It skips a replica that is behind, so no backlog grows.
func (w *Writer) SendPadding(padding []byte) {
	now := w.config.Scheduler.Now()
	w.mutex.Lock()
	defer w.mutex.Unlock()
	for index, m := range w.members {
		if m.conn != nil && m.conn.BacklogBytes() <= maxPaddingBacklog*len(padding) && now.Sub(w.commits.responseTimes[index]) < protocol.MaxPaddedLag {
			m.conn.Send(&pb.AppendRequest{Padding: padding})
		}
	}
}

// maxPaddingBacklog is the number of paddings that may wait for a socket.
const maxPaddingBacklog = 32
