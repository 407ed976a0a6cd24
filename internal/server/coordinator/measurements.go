package coordinator

import (
	"maps"
	"slices"
	"sync/atomic"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/failure"
	"github.com/phasordb/phasordb/internal/control/placement"
)

// measurements holds what placement knows about the load and the health of the nodes.
type measurements struct {
	detector    *detector
	ignoresLoad bool
	latest      atomic.Pointer[placement.Planner]
	// standbys requires the mutex of detector.
	standbys placement.StandbySelector
}

func (m *measurements) getLatest() placement.Planner {
	if latest := m.latest.Load(); latest != nil {
		return *latest
	}
	return placement.Planner{}
}

// recordStatuses keeps the previous rate of a range whose owner reports none.
func (m *measurements) recordStatuses(rangeCount int, statuses nodeStatuses, unhealthy map[cluster.JournalID]bool) {
	rates := make([]float32, rangeCount)
	copy(rates, m.getLatest().PointsPerSecond)
	hasStaleRates := false
	// The order matters, because two nodes can report a range that is moving.
	for _, id := range slices.Sorted(maps.Keys(statuses)) {
		status := statuses[id]
		for position, rate := range status.PointsPerSecond {
			rangeIndex := status.Ranges[position]
			if rate >= 0 && !m.ignoresLoad {
				rates[rangeIndex] = rate
			} else if rates[rangeIndex] > 0 {
				hasStaleRates = true
			}
		}
	}
	m.latest.Store(&placement.Planner{PointsPerSecond: rates, HasStaleRates: hasStaleRates, Excluded: unhealthy})
}

// getPlanner also excludes the nodes that the failure detector does, and selects the standbys.
func (m *measurements) getPlanner() placement.Planner {
	planner := m.getLatest()
	m.detector.inspect(func(detector *failure.Detector) {
		planner.Excluded = detector.FindExcluded(planner.Excluded)
		roundTrips := detector.GetQuorumRoundTrips(m.detector.reports)
		planner.Standbys = m.standbys.SelectStandbys(m.detector.scheduler.Now(), m.detector.store.Snapshot(), planner, roundTrips)
	})
	return planner
}
