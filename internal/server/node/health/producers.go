package health

import (
	"maps"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/pb"
)

const (
	// A client repeats its report every 30 s while it writes.
	producerLifetime = 75 * time.Second
	maxProducerCount = 16384
	// A longer round trip counts as maxProducerRoundTrip, so that one remote client does not decide for all.
	maxProducerRoundTrip = 200 * time.Millisecond
)

// producer is the last report of a client.
type producer struct {
	bytesPerSecond float64
	roundTrip      time.Duration
	reportedAt     time.Time
}

// RecordProducer takes the round trip of the connection on which report has arrived.
func (m *Monitor) RecordProducer(report *pb.ProducerReport, roundTrip time.Duration) {
	m.producerMutex.Lock()
	defer m.producerMutex.Unlock()
	if _, isKnown := m.producers[report.Id]; isKnown || len(m.producers) < maxProducerCount {
		m.producers[report.Id] = producer{float64(report.BytesPerSecond), min(roundTrip, maxProducerRoundTrip), m.config.Scheduler.Now()}
	}
}

// SumProducers returns nil if no client has reported recently.
func (m *Monitor) SumProducers() *pb.ProducerDistance {
	m.producerMutex.Lock()
	defer m.producerMutex.Unlock()
	now := m.config.Scheduler.Now()
	maps.DeleteFunc(m.producers, func(_ uint64, p producer) bool { return now.Sub(p.reportedAt).Abs() > producerLifetime })
	if len(m.producers) == 0 {
		return nil
	}
	sums := new(pb.ProducerDistance)
	for _, id := range slices.Sorted(maps.Keys(m.producers)) { // The simulation needs the same rounding in each run.
		p := m.producers[id]
		sums.BytesPerSecond += p.bytesPerSecond
		sums.WeightedRoundTrip += p.bytesPerSecond * float64(p.roundTrip)
	}
	return sums
}
