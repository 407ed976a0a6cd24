package failure

import (
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
)

const (
	// After most nodes have restarted, the backlog saturates hosts whose pauses are unknown, and each takeover adds to it.
	// For restartGrace, a node is therefore suspected only once it has been silent for restartSilenceLimit.
	restartGrace        = pauseLifetime
	restartSilenceLimit = 5 * time.Second
	// With fewer nodes, the backoff begins before many are sealed.
	minRestartedCount = 16
)

// restartTracker notices a restart of most nodes from the state alone, so a coordinator that starts later notices it too.
type restartTracker struct {
	state                   *cluster.State
	hasMostlyRestartedNodes bool
	remainingGrace          time.Duration
	// successors has the newest open journal of each node that has an earlier one.
	successors map[string]cluster.JournalID
}

func (t *restartTracker) update(state *cluster.State, elapsed time.Duration) {
	t.remainingGrace = max(t.remainingGrace-elapsed, 0)
	if state == t.state {
		return
	}
	t.state, t.successors = state, map[string]cluster.JournalID{}
	names := map[string]bool{}
	for _, journal := range state.ListJournals() {
		if names[journal.Node] && journal.State == cluster.Open {
			t.successors[journal.Node] = journal.ID
		}
		names[journal.Node] = true
	}
	// The return of a site, which has up to half of the nodes, does not count.
	hasMostlyRestartedNodes := len(t.successors) >= minRestartedCount && 3*len(t.successors) >= 2*len(names)
	if hasMostlyRestartedNodes && !t.hasMostlyRestartedNodes {
		t.remainingGrace = restartGrace
	}
	t.hasMostlyRestartedNodes = hasMostlyRestartedNodes
}

// exemptsFromSuspicion is false for a journal whose node has opened a later one.
func (t *restartTracker) exemptsFromSuspicion(n *node) bool {
	successor, hasRestarted := t.successors[n.journal.Node]
	return t.remainingGrace > 0 && n.overdue < restartSilenceLimit && (!hasRestarted || successor == n.journal.ID)
}
