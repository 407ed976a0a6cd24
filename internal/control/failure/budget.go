package failure

import (
	"maps"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/protocol"
)

const (
	// A node that was late receives no range until it has been healthy for recoveryTime.
	recoveryTime = time.Second
	// A node that is ramping up needs trialTime, in which its loops connect and a slow link fills its queue.
	trialTime = 3 * time.Second
)

// IsCongested reports whether an owner is late, or the commits of a quarter of the nodes wait measurably. Elective moves would add to that.
func (d *Detector) IsCongested() bool {
	waitingCount := 0
	for _, n := range d.nodes {
		if n.rangeCount > 0 && n.isLate() {
			return true
		}
		if n.lags[commitPath] > 0 {
			waitingCount++
		}
	}
	return 4*waitingCount > len(d.nodes)
}

// GetCommitLags returns, for each journal group, the commit lag of its median owner.
func (d *Detector) GetCommitLags() map[string]time.Duration {
	lags := map[string]time.Duration{}
	for name, g := range d.groups {
		if owners := listOwners(g.nodes); len(owners) > 0 {
			lags[name] = getLowerMedian(owners, func(n *node) time.Duration { return n.lags[commitPath] })
		}
	}
	return lags
}

// The ranks of the reasons for which a host receives no ranges. The level of a quarantine is its rank.
const (
	unprovenRank = cluster.MaxQuarantineLevel + 1 + iota
	failingRank
	lateRank
	suspectRank
)

// SetUnusable replaces the nodes that are proved unable to flush. They add no capacity, so no budget limits their exclusion.
func (d *Detector) SetUnusable(unusable map[cluster.JournalID]bool) { d.unusable = unusable }

// FindExcluded returns the nodes that must receive no ranges. failing has those that the caller knows to be impaired.
func (d *Detector) FindExcluded(failing map[cluster.JournalID]bool) map[cluster.JournalID]bool {
	ranks := rankQuarantines(d.time, d.state)
	excluded := map[cluster.JournalID]bool{}
	var alive []*cluster.Journal
	// A node that has only just connected may be restarting in a loop.
	prefersEstablished := d.areMostNodesEstablished()
	hasUsableNode := slices.ContainsFunc(d.nodes, func(n *node) bool {
		return n.isEstablished() && !n.journal.Draining && !d.unusable[n.journal.ID]
	})
	for _, n := range d.nodes {
		id := n.journal.ID
		// A new journal has no status until its replicas receive from its node, which may be cut off.
		if d.statuses[id] != protocol.Alive || (hasUsableNode && d.unusable[id]) || (prefersEstablished && n.aliveTime < recoveryTime) {
			excluded[id] = true
			continue
		}
		alive = append(alive, n.journal)
		switch {
		case n.isSilent || n.isSuspect(sharedTakeoverCost):
			ranks[n.domain] = suspectRank
		case n.isLate():
			ranks[n.domain] = max(ranks[n.domain], lateRank)
		case failing[id] || n.health.GetIsConfigStoreLate() || n.wasRecentlyLate():
			ranks[n.domain] = max(ranks[n.domain], failingRank)
		case d.isOnTrial(n) && n.healthyTime < trialTime:
			ranks[n.domain] = max(ranks[n.domain], unprovenRank)
		}
	}
	maps.Copy(excluded, excludeWithinBudget(d.state, alive, ranks))
	return excluded
}

// areMostNodesEstablished counts names, because a node that restarts in a loop leaves many open journals.
func (d *Detector) areMostNodesEstablished() bool {
	names, establishedCount := map[string]bool{}, 0
	for _, n := range d.nodes {
		names[n.journal.Node] = true
		if n.isEstablished() {
			establishedCount++
		}
	}
	return 2*establishedCount > len(names)
}

func (n *node) wasRecentlyLate() bool { return n.wasLate && n.healthyTime < recoveryTime }

func (d *Detector) isOnTrial(n *node) bool {
	return n.rangeCount == 0 && d.state.Quarantines[n.journal.Node].NeedsTrial()
}

// FindFailedTrials returns the names of the nodes that are late with synthetic traffic.
func (d *Detector) FindFailedTrials() map[string]bool {
	names := map[string]bool{}
	for _, n := range d.nodes {
		if d.isOnTrial(n) && n.wasRecentlyLate() {
			names[n.journal.Node] = true
		}
	}
	return names
}

// FindQuarantined returns the nodes that the quarantines alone exclude.
func FindQuarantined(now time.Time, state *cluster.State) map[cluster.JournalID]bool {
	return excludeWithinBudget(state, state.ListOpenJournals(), rankQuarantines(now, state))
}

func rankQuarantines(now time.Time, state *cluster.State) map[cluster.Location]int {
	ranks, getDomain := map[cluster.Location]int{}, state.GetFailureDomains()
	for _, quarantine := range state.Quarantines {
		if quarantine.IsActive(now) {
			domain := getDomain(&cluster.Journal{Node: quarantine.Node, Location: quarantine.Host})
			ranks[domain] = max(ranks[domain], quarantine.Level)
		}
	}
	return ranks
}

// excludeWithinBudget excludes the failure domains with a positive rank, the highest rank first and all domains of a rank or
// none. It leaves half of the journals, whose capacity the cluster needs. A single domain may be larger, if any journal remains.
func excludeWithinBudget(state *cluster.State, journals []*cluster.Journal, ranks map[cluster.Location]int) map[cluster.JournalID]bool {
	getDomain := state.GetFailureDomains()
	byRank := map[int][]*cluster.Journal{}
	for _, journal := range journals {
		rank := ranks[getDomain(journal)]
		byRank[rank] = append(byRank[rank], journal)
	}
	excluded := map[cluster.JournalID]bool{}
	for rank := suspectRank; rank > 0; rank-- {
		ranked := byRank[rank]
		isSingleDomain := !slices.ContainsFunc(ranked, func(journal *cluster.Journal) bool { return getDomain(journal) != getDomain(ranked[0]) })
		maxCount := len(journals) / 2
		if len(excluded) == 0 && isSingleDomain {
			maxCount = len(journals) - 1
		}
		if len(excluded)+len(ranked) > maxCount {
			break
		}
		for _, journal := range ranked {
			excluded[journal.ID] = true
		}
	}
	return excluded
}
