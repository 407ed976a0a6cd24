package failure

import (
	"slices"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
)

// silentDomain is a site or a rack of which every node of a journal group is overdue, while another node of that group is not.
// Hosts pause independently, so a common pause of k hosts is k times as short as their own, and far rarer. It gets 1/k^2 of their allowance.
type silentDomain struct {
	// overdue and pauseAllowance are the lowest among its nodes.
	overdue, pauseAllowance time.Duration
	hosts                   []*host
}

// findSilentDomains sets silentDomain for each node of g.
func (g *group) findSilentDomains() {
	for _, n := range g.nodes {
		n.silentDomain = nil
	}
	if !slices.ContainsFunc(g.nodes, (*node).isOverdue) {
		return
	}
	g.markSilentDomains(func(n *node) cluster.Location { return n.rack })
	g.markSilentDomains(func(n *node) cluster.Location { return n.site })
}

func (g *group) markSilentDomains(getLocation func(*node) cluster.Location) {
	isSending := map[cluster.Location]bool{}
	for _, n := range g.nodes {
		if n.aliveTime > 0 && !n.isOverdue() { // A journal that has not connected is no evidence.
			isSending[getLocation(n)] = true
		}
	}
	domains := map[cluster.Location]*silentDomain{}
	for _, n := range g.nodes {
		location := getLocation(n)
		if location == "" || len(isSending) == 0 || isSending[location] || !n.isOverdue() {
			continue
		}
		if domains[location] == nil {
			domains[location] = &silentDomain{overdue: n.overdue, pauseAllowance: n.pauseAllowance}
		}
		domain := domains[location]
		domain.overdue, domain.pauseAllowance = min(domain.overdue, n.overdue), min(domain.pauseAllowance, n.pauseAllowance)
		if !slices.Contains(domain.hosts, n.host) {
			domain.hosts = append(domain.hosts, n.host)
		}
		n.silentDomain = domain
	}
}

// isSilentFor reports whether n is overdue by limit and its allowances, alone or together with the other hosts of its site or rack.
func (n *node) isSilentFor(limit, busyAllowance time.Duration, backoff *backoff) bool {
	if domain := n.silentDomain; domain != nil && len(domain.hosts) > 1 {
		allowance := busyAllowance + max(domain.pauseAllowance, backoff.getDuration(0))
		if domain.overdue >= limit+allowance/time.Duration(len(domain.hosts)*len(domain.hosts)) {
			return true
		}
	}
	return n.overdue >= limit+busyAllowance+max(n.pauseAllowance, backoff.getSilenceAllowance())
}
