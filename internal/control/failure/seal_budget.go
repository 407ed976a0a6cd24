package failure

import (
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/protocol"
)

const (
	// The budget is a minority of the nodes. It is 1 in shortLagBudgetDivisor nodes if they are in several racks, and no excess reaches minLongExcess.
	shortLagBudgetDivisor = 10
	minLongExcess         = takeoverCost / 2
	// Once no owner has had a lag for lagFreeRenewalTime, the earlier seals have removed their cause, and no longer use the budget.
	lagFreeRenewalTime = time.Second
	// A seal uses the budget for pendingSealTimeout before the state shows its quarantine.
	pendingSealTimeout = 5 * time.Second
	// A node whose suspectTime reaches maxSuspectTime is sealed beyond the budget, so a lasting fault always gets its takeover.
	maxSuspectTime = 10 * time.Second
)

// sealBudget bounds the seals on suspicion. On saturated hosts, each takeover makes further nodes late, which would keep all ranges in replay.
type sealBudget struct {
	lagFreeTime time.Duration
	// renewedState is the state at the last renewal, or nil.
	renewedState *cluster.State
}

// budgetUsage is the part of a node that its sealBudget needs.
type budgetUsage struct {
	// suspectTime rises while the node is a suspect, and falls as fast otherwise.
	suspectTime time.Duration
	// pendingSealTime is what remains of pendingSealTimeout since the budget admitted the node's seal.
	pendingSealTime time.Duration
}

func (d *Detector) updateSealBudget(elapsed time.Duration) {
	d.budget.lagFreeTime += elapsed
	for _, n := range d.nodes {
		if n.isSuspect(1) {
			n.suspectTime = min(n.suspectTime+elapsed, maxSuspectTime)
		} else {
			n.suspectTime = max(n.suspectTime-elapsed, 0)
		}
		n.pendingSealTime = max(n.pendingSealTime-elapsed, 0)
		for measured := range pathCount {
			if n.rangeCount > 0 && n.getRecentLag(measured) > baseTolerances[measured] {
				d.budget.lagFreeTime = 0
			}
		}
	}
	if d.budget.lagFreeTime >= lagFreeRenewalTime {
		d.budget.renewedState = d.state
	}
}

// precedesRenewal compares no times of different coordinators.
func (b *sealBudget) precedesRenewal(quarantine *cluster.Quarantine) bool {
	if b.renewedState == nil {
		return false
	}
	earlier := b.renewedState.Quarantines[quarantine.Node]
	return earlier != nil && earlier.Start.Equal(quarantine.Start)
}

// listBudgetUsers returns the failure domain of each node that uses the budget. nodeCount includes the suspects without an open journal.
func (d *Detector) listBudgetUsers() (domains []cluster.Location, nodeCount int) {
	names, getDomain := map[string]bool{}, d.state.GetFailureDomains()
	for _, n := range d.nodes {
		names[n.journal.Node] = true
		if n.pendingSealTime > 0 {
			domains = append(domains, n.domain)
		}
	}
	for name, quarantine := range d.state.Quarantines {
		if !quarantine.IsRampingUp(d.time) { // A later failure of a suspect clears IsSuspicion, but keeps it ramping up.
			continue
		}
		names[name] = true
		if !d.budget.precedesRenewal(quarantine) {
			domains = append(domains, getDomain(&cluster.Journal{Node: name, Location: quarantine.Host}))
		}
	}
	return domains, len(names)
}

// applySealBudget deletes the suspects that exceed the budget from reasons. One failure domain always fits.
func (d *Detector) applySealBudget(reasons map[cluster.JournalID]string) {
	if len(reasons) == 0 {
		return
	}
	suspects := slices.DeleteFunc(slices.Clone(d.nodes), func(n *node) bool {
		return reasons[n.journal.ID] == "" || n.rangeCount == 0 || d.statuses[n.journal.ID] == protocol.Failed
	})
	hasLongLag := slices.ContainsFunc(suspects, func(n *node) bool { return n.isSilent || n.excess >= minLongExcess })
	domains, nodeCount := d.listBudgetUsers()
	for _, n := range suspects {
		rack := n.domain.GetRack()
		isOnlyDomain := !slices.ContainsFunc(domains, func(domain cluster.Location) bool { return domain != n.domain })
		isOnlyRack := rack != "" && !slices.ContainsFunc(domains, func(domain cluster.Location) bool { return domain.GetRack() != rack })
		maxCount := nodeCount / shortLagBudgetDivisor
		if hasLongLag || isOnlyRack {
			maxCount = nodeCount - cluster.Majority(nodeCount)
		}
		switch {
		case n.pendingSealTime > 0:
		case len(domains) < maxCount || isOnlyDomain || n.suspectTime >= maxSuspectTime:
			domains = append(domains, n.domain)
			n.pendingSealTime = pendingSealTimeout
		default:
			delete(reasons, n.journal.ID)
		}
	}
}
