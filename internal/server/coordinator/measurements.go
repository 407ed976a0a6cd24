package coordinator

import (
	"sync/atomic"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/failure"
	"github.com/phasordb/phasordb/internal/control/placement"
	"github.com/phasordb/phasordb/internal/pb"
)

// measurements holds what placement knows about the load and the health of the nodes.
type measurements struct {
	detector    *detector
	ignoresLoad bool
	rates       placement.RateTracker
	recoveries  placement.RecoveryTracker
	overloads   placement.OverloadTracker
	latest      atomic.Pointer[placement.Planner]
	// standbys requires the mutex of detector.
	standbys placement.StandbySelector
}

func (m *measurements) getLatest() placement.Planner {
	if latest := m.latest.Load(); latest != nil {
		return *latest
	}
	return placement.Planner{HasUnknownLoad: !m.ignoresLoad}
}

// recordStatuses returns the journal groups that the leader must relieve. It must not be called concurrently.
func (m *measurements) recordStatuses(
	now time.Time, state *cluster.State, statuses nodeStatuses, unhealthy map[cluster.JournalID]bool, isLeader bool,
) (overloads []placement.Overload) {
	var planner placement.Planner
	if !m.ignoresLoad {
		planner = m.rates.Observe(now, len(state.Ranges), statuses)
	}
	planner.Excluded, planner.RecoveringSites = unhealthy, m.getLatest().RecoveringSites
	m.detector.inspect(func(detector *failure.Detector) {
		m.standbys.ObserveProducers(now, state, statuses)
		planner.RecoveringSites = m.recoveries.FindRecovering(now, state, m.completePlanner(detector, planner), m.detector.reports)
		if isLeader && !m.ignoresLoad {
			overloads = m.overloads.Observe(now, state, statuses, detector.GetCommitLags())
			planner.OverloadedGroups = m.overloads.GetRestricted()
		} else {
			planner.OverloadedGroups = findReportedOverloads(state, statuses)
		}
	})
	m.latest.Store(&planner)
	return overloads
}

// findReportedOverloads returns the leader's Planner.OverloadedGroups, which the nodes repeat.
func findReportedOverloads(state *cluster.State, statuses nodeStatuses) map[string]bool {
	groups := map[string]bool{}
	for id, journal := range state.Journals {
		if statuses[id].GetRole() == pb.PlacementRole_PLACEMENT_ROLE_GROUP_OVERLOADED {
			groups[journal.Group] = true
		}
	}
	return groups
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
