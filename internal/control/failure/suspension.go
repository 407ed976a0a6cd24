package failure

import (
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
)

const (
	// After most nodes have restarted, the backlog saturates hosts whose pauses are unknown, so suspicions are suspended for restartGrace.
	restartGrace = pauseLifetime
	// With fewer nodes, the backoff begins before many are sealed.
	minRestartedCount = 16
	// They are also suspended once minFalseSuspicionCount hosts, and 1/sharedPauseDivisor of all, were wrongly suspected at separate
	// times within falseSuspicionLifetime. Either suspension continues while half as many were.
	minFalseSuspicionCount = 8
	falseSuspicionLifetime = 20 * time.Second
	// During a suspension, a suspect is sealed once it has been silent for suspendedSilenceLimit, or late for suspendedLatenessLimit.
	suspendedSilenceLimit  = 5 * time.Second
	suspendedLatenessLimit = 20 * time.Second
)

// suspension keeps suspects from being sealed while most suspicions prove false, because each takeover would then cause the next.
// Both of its triggers are visible in the state, so all coordinators notice them, also one that starts later.
type suspension struct {
	isActive                bool
	hasMostlyRestartedNodes bool
	remainingGrace          time.Duration
	// successors has the newest open journal of each node that has another one.
	successors map[string]cluster.JournalID
}

// applyState takes the open journals of state in the order of their creation.
func (s *suspension) applyState(state *cluster.State, nodes []*node) {
	journalCounts := map[string]int{}
	for _, journal := range state.Journals {
		journalCounts[journal.Node]++
	}
	s.successors = map[string]cluster.JournalID{}
	for _, n := range nodes {
		if journalCounts[n.journal.Node] > 1 {
			s.successors[n.journal.Node] = n.journal.ID
		}
	}
	// The return of a site, which has up to half of the nodes, does not count.
	hasMostlyRestartedNodes := len(s.successors) >= minRestartedCount && 3*len(s.successors) >= 2*len(journalCounts)
	if hasMostlyRestartedNodes && !s.hasMostlyRestartedNodes {
		s.remainingGrace = restartGrace
	}
	s.hasMostlyRestartedNodes = hasMostlyRestartedNodes
}

// update needs the verdicts of the observation at now.
func (s *suspension) update(now time.Time, elapsed time.Duration, nodes []*node, hosts map[cluster.Location]*host) {
	for _, n := range nodes {
		s.trackSuspicion(now, elapsed, n)
	}
	var starts []time.Time
	for _, h := range hosts {
		if now.Sub(h.falseSuspicionStart).Abs() < falseSuspicionLifetime {
			starts = append(starts, h.falseSuspicionStart)
		}
	}
	minCount := max(minFalseSuspicionCount, len(hosts)/sharedPauseDivisor)
	if s.isActive {
		minCount /= 2
	}
	s.remainingGrace = max(s.remainingGrace-elapsed, 0)
	s.isActive = s.remainingGrace > 0 || countSeparateTakeovers(starts) >= minCount
}

func (s *suspension) trackSuspicion(now time.Time, elapsed time.Duration, n *node) {
	switch {
	case n.isSuspect(1):
		n.isSuspected, n.suspicionTime = true, n.suspicionTime+elapsed
	case n.isSuspected && !n.isLate():
		if n.aliveTime > 0 { // A node without reports is not late either.
			n.host.recordFalseSuspicion(now, now.Add(-n.suspicionTime))
		}
		n.isSuspected, n.suspicionTime = false, 0
		// The delay of a long stall takes a minute to decay, in which the shortest lateness would get the node sealed.
		if s.isActive {
			n.delay = 0
		}
	}
}

func (h *host) recordFalseSuspicion(now, start time.Time) {
	if now.Sub(start).Abs() < now.Sub(h.falseSuspicionStart).Abs() {
		h.falseSuspicionStart = start
	}
}

// exempts is false for a journal whose node has opened a later one.
func (s *suspension) exempts(n *node) bool {
	successor, hasRestarted := s.successors[n.journal.Node]
	return s.isActive && n.overdue < suspendedSilenceLimit && n.suspicionTime < suspendedLatenessLimit && (!hasRestarted || successor == n.journal.ID)
}
