package protocol

import (
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
)

// A replica measures the lag of a writer by the age of the last of its own timestamps
// that the writer has echoed. That one number rises with delay in either direction,
// with retransmissions, with a queue on a slow link, and with a pause of the writer.
const (
	// A writer sends a heartbeat if no request has carried echoes for EchoInterval.
	EchoInterval = 25 * time.Millisecond
	// MaxEchoGap is the longest time between two echoes of a healthy writer.
	MaxEchoGap = EchoInterval + minEchoGap
	// A record carries echoes unless the last ones are younger than minEchoGap.
	minEchoGap = 5 * time.Millisecond
	lagWindow  = 100 * time.Millisecond
	// MinLag is the resolution of the measurements. A lower lag is never late.
	MinLag = EchoInterval
	// A trial sends nothing more over a path that has MaxPaddedLag, which has already failed it.
	MaxPaddedLag = 500 * time.Millisecond
)

// Echoer is the writer's half of the measurement.
type Echoer struct {
	members []receivedTime
	sentAt  time.Time
}

type receivedTime struct {
	replicaTime int64
	receivedAt  time.Time
}

// NewEchoer returns an Echoer that has received no time.
func NewEchoer(groupSize int) *Echoer { return &Echoer{members: make([]receivedTime, groupSize)} }

// RecordTime records AppendResponse.Time of a member. It must be called with zero for a new connection.
func (e *Echoer) RecordTime(now time.Time, member int, replicaTime int64) {
	e.members[member] = receivedTime{replicaTime, now}
}

// IsDue reports whether a record that is sent at now should carry echoes.
func (e *Echoer) IsDue(now time.Time) bool { return now.Sub(e.sentAt) >= minEchoGap }

// TakeEchoes returns AppendRequest.Echoes for a request that is sent at now.
func (e *Echoer) TakeEchoes(now time.Time) []int64 {
	e.sentAt = now
	echoes := make([]int64, len(e.members))
	for index, member := range e.members {
		if member.replicaTime != 0 {
			// Without the limit, a writer that receives nothing would show no lag.
			echoes[index] = member.replicaTime + int64(min(now.Sub(member.receivedAt), MaxEchoGap))
		}
	}
	return echoes
}

// lagMeter is the replica's half of the measurement. Its times are run times of the replica.
type lagMeter struct {
	hasEcho   bool
	roundTrip time.Duration
	echoedAt  time.Duration
	health    *pb.NodeHealth

	// The writer has lacked the transfer awaitedRevision since awaitedSince.
	awaitedRevision int64
	awaitedSince    time.Duration

	windowStart       time.Duration
	current, previous lagSample
}

type lagSample struct {
	peak      time.Duration
	sizeBytes int64
}

func (m *lagMeter) recordRequest(now, echo time.Duration, sizeBytes int, health *pb.NodeHealth) {
	if health.GetSequence() > m.health.GetSequence() { // A heartbeat can overtake a record.
		m.health = health
	}
	m.current.sizeBytes += int64(sizeBytes)
	if echo != 0 {
		m.hasEcho, m.roundTrip, m.echoedAt = true, max(now-echo, 0), now
		m.current.peak = max(m.current.peak, m.roundTrip)
	}
}

// report is called at each tick. It returns nil until the writer has sent an echo.
func (m *lagMeter) report(now time.Duration, transferRevision int64) *pb.WriterLag {
	if !m.hasEcho {
		return nil
	}
	if now-m.windowStart >= lagWindow {
		m.windowStart, m.previous, m.current = now, m.current, lagSample{}
	}
	overdue := max(now-m.echoedAt-MaxEchoGap, 0)
	lag := m.roundTrip + overdue
	m.current.peak = max(m.current.peak, lag)
	if m.health == nil || m.health.Revision >= m.awaitedRevision {
		m.awaitedRevision, m.awaitedSince = transferRevision, now
	}
	return &pb.WriterLag{
		TransferLag:    int64(max(now-m.awaitedSince-lag-MaxEchoGap, 0)),
		Current:        int64(lag),
		Health:         m.health,
		Overdue:        int64(overdue),
		Peak:           int64(max(m.current.peak, m.previous.peak)),
		BytesPerSecond: max(m.current.sizeBytes, m.previous.sizeBytes) * int64(time.Second/lagWindow),
	}
}

// IsUrgent reports whether the coordinators need a measurement, and the one after it, without delay.
func IsUrgent(lag *pb.WriterLag, timing cluster.Timing) bool {
	longest := max(lag.Current, lag.TransferLag, lag.Health.GetCommitLag(), lag.Health.GetHandoffLag())
	for _, peer := range lag.Health.GetPeerLags() {
		longest = max(longest, peer.Lag)
	}
	return time.Duration(longest)-timing.RoundTrip >= 2*MinLag || time.Duration(lag.Overdue) >= 2*MinLag
}
