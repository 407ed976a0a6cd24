package coordinator

import (
	"sync/atomic"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/failure"
	"github.com/phasordb/phasordb/internal/control/placement"
)

// measurements holds what placement knows about the load and the health of the nodes.
type measurements struct {
	detector    *detector
	ignoresLoad bool
	rates       placement.RateTracker
	recoveries  placement.RecoveryTracker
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

// recordStatuses must not be called concurrently.
func (m *measurements) recordStatuses(now time.Time, state *cluster.State, statuses nodeStatuses, unhealthy map[cluster.JournalID]bool) {
	var planner placement.Planner
	if !m.ignoresLoad {
		planner = m.rates.Observe(now, len(state.Ranges), statuses)
	}
	planner.Excluded, planner.RecoveringSites = unhealthy, m.getLatest().RecoveringSites
	m.detector.inspect(func(detector *failure.Detector) {
		m.standbys.ObserveProducers(now, state, statuses)
		planner.RecoveringSites = m.recoveries.FindRecovering(now, state, m.completePlanner(detector, planner), m.detector.reports)
	})
	m.latest.Store(&planner)
}

func (m *measurements) getPlanner() (planner placement.Planner) {
	m.detector.inspect(func(detector *failure.Detector) { planner = m.completePlanner(detector, m.getLatest()) })
	return planner
}

// completePlanner also excludes the nodes that detector does, and selects the standbys. It requires the mutex of m.detector.
func (m *measurements) completePlanner(detector *failure.Detector, planner placement.Planner) placement.Planner {
	planner.Excluded = detector.FindExcluded(planner.Excluded)
	planner.Standbys = m.standbys.SelectStandbys(m.detector.store.Snapshot(), planner, detector.GetQuorumRoundTrips(m.detector.reports))
	return planner
}
