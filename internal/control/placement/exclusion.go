package placement

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/protocol"
)

const (
	// Suspicion seals the nodes of one host, or else at most 1 in suspicionBudgetDivisor nodes.
	// After a long stall, as that of a whole rack, it seals any minority.
	suspicionBudgetDivisor = 10
	// A suspected node counts against that budget for suspicionBudgetPeriod, or until its quarantine ends.
	// A current outlier therefore takes the place of a host that has long been without ranges.
	suspicionBudgetPeriod = 10 * time.Second
	// Quarantine holds back one host, or else at most 1 in quarantineDivisor nodes. The others are needed for capacity.
	quarantineDivisor = 3
	// A node on probation first gets 1 in firstShareDivisor of its ranges. Each later step doubles them.
	firstShareDivisor = 8
)

// ChooseSuspects returns the outliers to seal, within the budget.
func ChooseSuspects(now time.Time, state *cluster.State, outliers []protocol.Outlier, excluded map[cluster.JournalID]bool) (failures []cluster.Failure) {
	var hosts []cluster.Location // One element for each suspected node.
	nodeNames := map[string]bool{}
	for _, quarantine := range state.Quarantines {
		if quarantine.IsSuspicion && quarantine.IsActive(now) && now.Sub(quarantine.Start) < suspicionBudgetPeriod {
			hosts = append(hosts, quarantine.Host)
			nodeNames[quarantine.Node] = true
		}
	}
	open := state.ListOpenJournals()
	for _, journal := range open {
		nodeNames[journal.Node] = true
	}
	nodeCount := len(nodeNames)
	byLateness := func(a, b protocol.Outlier) int { return cmp.Compare(b.Lateness, a.Lateness) }
	for _, outlier := range slices.SortedStableFunc(slices.Values(outliers), byLateness) {
		suspect := outlier.Journal
		// On a suspected host, one slow interval is enough, so that its nodes share one takeover.
		isSuspect := outlier.Lateness >= protocol.RepeatedlySlow || (slices.Contains(hosts, suspect.GetHost()) && hasSeveralHosts(open))
		// Without a quarantine, the node would receive its ranges again at once.
		if !isSuspect || !state.Permits(cluster.FormatVersion2) || !state.OwnsRanges(suspect.ID) {
			continue
		}
		hasSuccessor := slices.ContainsFunc(open, func(other *cluster.Journal) bool {
			return other.ID != suspect.ID && !other.Draining && !excluded[other.ID]
		})
		hasOtherHost := slices.ContainsFunc(hosts, func(host cluster.Location) bool { return host != suspect.GetHost() })
		budget := nodeCount / suspicionBudgetDivisor
		if outlier.Lateness == protocol.LongStalled {
			budget = nodeCount - cluster.Majority(nodeCount)
		}
		isWithinBudget := len(hosts) < max(budget, 1) || (!hasOtherHost && hasSeveralHosts(open))
		if hasSuccessor && isWithinBudget {
			hosts = append(hosts, suspect.GetHost())
			failures = append(failures, cluster.Failure{Journal: suspect.ID, Reason: describeOutlier(outlier), IsSuspicion: true})
		}
	}
	return append(failures, listRelapsedNeighbors(now, state, failures)...)
}

// listRelapsedNeighbors returns the nodes on probation whose host has a suspect on probation. With their few
// ranges they would reach the limit one after another, and each takeover would prolong the stall.
func listRelapsedNeighbors(now time.Time, state *cluster.State, suspects []cluster.Failure) (failures []cluster.Failure) {
	isOnProbation := func(journal *cluster.Journal) bool { return state.Quarantines[journal.Node].IsOnProbation(now) }
	isSuspect, relapsedNodes := map[cluster.JournalID]bool{}, map[cluster.Location]string{}
	for _, suspect := range suspects {
		isSuspect[suspect.Journal] = true
		if journal := state.Journals[suspect.Journal]; isOnProbation(journal) {
			relapsedNodes[journal.GetHost()] = journal.Node
		}
	}
	open := state.ListOpenJournals()
	for _, journal := range open {
		node, hasRelapsed := relapsedNodes[journal.GetHost()]
		if hasRelapsed && !isSuspect[journal.ID] && isOnProbation(journal) && hasSeveralHosts(open) && state.OwnsRanges(journal.ID) {
			reason := fmt.Sprintf("node %s of its host is slow again after a quarantine", node)
			failures = append(failures, cluster.Failure{Journal: journal.ID, Reason: reason, IsSuspicion: true})
		}
	}
	return failures
}

func describeOutlier(outlier protocol.Outlier) string {
	verb := "is"
	if outlier.Lateness == protocol.RepeatedlySlow {
		verb = "repeatedly reached up to"
	}
	return fmt.Sprintf("its round trip to its journal group %s %v, and that of other nodes about %v",
		verb, outlier.Lag.Round(time.Millisecond), outlier.PeerLag.Round(time.Millisecond))
}

func hasSeveralHosts(journals []*cluster.Journal) bool {
	return slices.ContainsFunc(journals, func(journal *cluster.Journal) bool { return journal.GetHost() != journals[0].GetHost() })
}

// Restrictions limit the ranges that the writers of open journals receive.
type Restrictions struct {
	// Excluded nodes receive no ranges, and nodes OnProbation receive them gradually.
	Excluded, OnProbation map[cluster.JournalID]bool
}

// FindRestrictions excludes outliers, and restricts the nodes with the highest quarantine levels, as far as the capacity allows.
// An active quarantine applies to the whole host, unless that is the only one.
func FindRestrictions(now time.Time, state *cluster.State, outliers []protocol.Outlier) Restrictions {
	result := Restrictions{Excluded: map[cluster.JournalID]bool{}, OnProbation: map[cluster.JournalID]bool{}}
	quarantines, open := state.ListQuarantines(), state.ListOpenJournals()
	slices.SortStableFunc(quarantines, func(a, b *cluster.Quarantine) int { return cmp.Compare(b.GetLevel(now), a.GetLevel(now)) })
	unrestricted := slices.Clone(open)
	for _, quarantine := range quarantines {
		isActive := quarantine.IsActive(now)
		if !isActive && !quarantine.IsOnProbation(now) {
			continue
		}
		coversHost := isActive && hasSeveralHosts(open)
		var covered, others []*cluster.Journal
		for _, journal := range unrestricted {
			if journal.Node == quarantine.Node || (coversHost && journal.GetHost() == quarantine.Host) {
				covered = append(covered, journal)
			} else {
				others = append(others, journal)
			}
		}
		isFirst := len(unrestricted) == len(open)
		if len(others) == 0 || (!isFirst && len(open)-len(others) > len(open)/quarantineDivisor) {
			continue
		}
		for _, journal := range covered {
			result.Excluded[journal.ID], result.OnProbation[journal.ID] = isActive, !isActive
		}
		unrestricted = others
	}
	for _, outlier := range outliers {
		result.Excluded[outlier.Journal.ID] = true
	}
	return result
}
