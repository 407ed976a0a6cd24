// Package health measures the paths on which the writes of a node depend, and that its replicas cannot observe.
//
// Invariant: a node reports only its own paths, so a node with a faulty link can accuse no other.
package health

import (
	"slices"
	"sync"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/cluster/peer"
	"github.com/phasordb/phasordb/internal/journal/protocol"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/task"
)

// Config connects a Monitor to the node that writes Journal.
type Config struct {
	Scheduler task.Scheduler
	Network   peer.Network
	Journal   *cluster.Journal
	GetState  func() *cluster.State
	// IsConfigStoreLate reports whether the node's last probe of the config store has failed.
	IsConfigStoreLate func() bool
}

// Monitor holds the measurements of one journal's node. It is safe for concurrent use.
type Monitor struct {
	config Config

	mutex           sync.Mutex
	reportCount     uint64
	appliedRevision int64
	handoffStarts   []time.Time
	loops           [LoopCount]loop
	roundTrips      cluster.SiteRoundTrips
	role            pb.PlacementRole

	producerMutex sync.Mutex
	producers     map[uint64]producer
}

// NewMonitor returns a Monitor without measurements.
func NewMonitor(config Config) *Monitor {
	return &Monitor{config: config, producers: map[uint64]producer{}}
}

// RecordRevision records that the node serves the ranges that it owns at revision.
func (m *Monitor) RecordRevision(revision int64) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.appliedRevision = revision
}

// UpdateRole records what the leading coordinator has reported, unless role is nil, and returns the last such report.
func (m *Monitor) UpdateRole(role *pb.PlacementRole) pb.PlacementRole {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if role != nil {
		m.role = *role
	}
	return m.role
}

// BeginHandoff records that ranges accept no write until finish is called.
func (m *Monitor) BeginHandoff() (finish func()) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	start := m.config.Scheduler.Now()
	m.handoffStarts = append(m.handoffStarts, start)
	return func() {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		index := slices.IndexFunc(m.handoffStarts, start.Equal)
		m.handoffStarts = slices.Delete(m.handoffStarts, index, index+1)
	}
}

// MakeReport returns the present measurements. commitLag is that of the node's journal.
func (m *Monitor) MakeReport(now time.Time, commitLag time.Duration) *pb.NodeHealth {
	report := &pb.NodeHealth{IsConfigStoreLate: m.config.IsConfigStoreLate()}
	if commitLag >= protocol.MinLag {
		report.CommitLag = int64(commitLag)
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.reportCount++
	report.Sequence = m.reportCount
	report.Revision = m.appliedRevision
	if len(m.handoffStarts) > 0 {
		report.HandoffLag = int64(now.Sub(m.handoffStarts[0]))
	}
	for index := range m.loops {
		measured := &m.loops[index]
		if measured.forwarder == nil {
			continue
		}
		report.PeerCount++
		if lag := measured.getLag(now); lag >= protocol.MinLag {
			report.PeerLags = append(report.PeerLags, &pb.PeerLag{Journal: uint64(measured.forwarder.ID), Lag: int64(lag)})
		}
	}
	return report
}
