package clusterstatus

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/series"
)

// serverSet is a set of servers that the cluster needs some of.
type serverSet struct {
	description string
	size        int
	// healthy has the location of each server that could take the part of a lost one now.
	healthy []cluster.Location
	// The cluster continues unaided with neededCount of them, and loses no write with safeCount.
	neededCount, safeCount int
	// isSiteWide means that no single machine holds one of them.
	isSiteWide bool
}

// assessLoss returns what would follow the permanent loss of the servers at the locations that isLost accepts.
func (s serverSet) assessLoss(isLost func(cluster.Location) bool) (_ series.Outcome, remainingCount int) {
	for _, location := range s.healthy {
		if !isLost(location) {
			remainingCount++
		}
	}
	switch {
	case remainingCount >= s.neededCount:
		return series.OutcomeContinues, remainingCount
	case remainingCount >= s.safeCount:
		return series.OutcomeNeedsOperator, remainingCount
	default:
		return series.OutcomeLosesData, remainingCount
	}
}

// listServerSets gives each server without a location a host of its own.
func (o *observation) listServerSets(status series.ClusterStatus) (sets []serverSet) {
	sets = o.listReplicaSets(status)
	if voterCount := len(status.Voters); voterCount > 0 {
		// A restore rebuilds the config store from the replicas and the object store.
		voters := serverSet{description: "voters of the config store", size: voterCount, neededCount: cluster.Majority(voterCount)}
		for _, voter := range status.Voters {
			if voter.State == series.VoterRunning {
				voters.healthy = append(voters.healthy, cluster.Location(cmp.Or(voter.Location, voter.Endpoint)))
			}
		}
		sets = append(sets, voters)
	}
	coordinators := serverSet{description: "coordinators", size: len(status.Coordinators), neededCount: 1}
	for _, coordinator := range status.Coordinators {
		coordinators.healthy = append(coordinators.healthy, cluster.Location(cmp.Or(coordinator.Location, coordinator.Address)))
	}
	if o.registry != nil && len(o.registry.Coordinators) > 0 { // Only those of an external etcd register.
		sets = append(sets, coordinators)
	}
	nodes := serverSet{description: "nodes", size: len(status.Nodes) + len(status.DownNodes), neededCount: 1}
	for _, node := range listUndrainedNodes(status) {
		if node.Reachable {
			nodes.healthy = append(nodes.healthy, cluster.Location(cmp.Or(node.Location, node.Name)))
		}
	}
	return append(append(sets, nodes), o.listStoreSets()...)
}

// listUndrainedNodes returns the nodes that a takeover can use.
func listUndrainedNodes(status series.ClusterStatus) []series.NodeStatus {
	return slices.DeleteFunc(slices.Clone(status.Nodes), func(node series.NodeStatus) bool { return node.Draining })
}

// listStoreSets returns nothing for a single object store without a site. A store is lost only with its site.
func (o *observation) listStoreSets() []serverSet {
	names := slices.Clone(o.unlistedStores.used)
	for _, store := range o.getStoreList().Select(cluster.StoreSynchronized) {
		names = append(names, store.Name)
	}
	size := len(o.state.Stores.Stores) + len(o.unlistedStores.used) + len(o.unlistedStores.unused)
	if size == 0 {
		return nil
	}
	stores := serverSet{description: "object stores with all data", size: size, neededCount: 1, safeCount: 1, isSiteWide: true}
	for _, name := range names {
		stores.healthy = append(stores.healthy, cluster.Location(name+"/-/-"))
	}
	return []serverSet{stores}
}

// listReplicaSets returns one set for each choice of voters that an unsealed or a new journal has.
func (o *observation) listReplicaSets(status series.ClusterStatus) (sets []serverSet) {
	isHealthy := map[cluster.ReplicaID]bool{}
	for _, replica := range status.Replicas {
		isHealthy[cluster.ReplicaID{Group: replica.Group, Member: replica.Member}] = replica.Reachable && !isRepairing(replica)
	}
	var journals []cluster.Journal
	for _, group := range o.state.ListAvailableGroups() {
		journals = append(journals, cluster.Journal{Group: group, NonVoters: o.state.GetExcludedMembers(group)})
	}
	for _, journal := range o.state.ListJournals() {
		if voters := (cluster.Journal{Group: journal.Group, NonVoters: journal.NonVoters}); journal.State != cluster.Sealed && !slices.Contains(journals, voters) {
			journals = append(journals, voters)
		}
	}
	for _, journal := range journals {
		voters := o.state.ListVoters(&journal)
		set := serverSet{description: "replicas of journal group " + journal.Group, size: len(voters),
			neededCount: cluster.Majority(len(voters)), safeCount: cluster.IntersectingQuorum(len(voters))}
		for _, voter := range voters {
			if isHealthy[voter.ID] {
				set.healthy = append(set.healthy, cmp.Or(voter.Location, cluster.Location(voter.Address)))
			}
		}
		sets = append(sets, set)
	}
	return sets
}

var outcomesBySeverity = []series.Outcome{series.OutcomeContinues, series.OutcomeNeedsOperator, series.OutcomeLosesData}

// findWorstLoss tries the loss of each of sites together with each of hosts. The empty location loses nothing.
func findWorstLoss(failure string, sets []serverSet, sites, hosts []cluster.Location) series.Tolerance {
	worst := series.Tolerance{Failure: failure, Outcome: series.OutcomeContinues}
	for _, site := range sites {
		for _, host := range hosts {
			isLost := func(location cluster.Location) bool {
				return location == host || (site != "" && location.GetSite() == site)
			}
			for _, set := range sets {
				outcome, remainingCount := set.assessLoss(isLost)
				if slices.Index(outcomesBySeverity, outcome) > slices.Index(outcomesBySeverity, worst.Outcome) {
					worst.Outcome = outcome
					worst.Reason = fmt.Sprintf("without %s, %d of %d %s remain", describeLoss(site, host), remainingCount, set.size, set.description)
				}
			}
		}
	}
	return worst
}

func describeLoss(site, host cluster.Location) string {
	switch {
	case site == "":
		return "machine " + string(host)
	case host == "" || host.GetSite() == site:
		return "site " + string(site)
	default:
		return fmt.Sprintf("site %s and machine %s", site, host)
	}
}

// assessTolerances returns nothing without a current state, and omits the sites unless a --location names one.
func (o *observation) assessTolerances(status series.ClusterStatus) []series.Tolerance {
	if status.Stale {
		return nil
	}
	sets := o.listServerSets(status)
	var hosts, sites []cluster.Location
	for _, set := range sets {
		if set.isSiteWide {
			continue
		}
		for _, location := range set.healthy {
			if hosts = append(hosts, location); location.GetSite() != "" {
				sites = append(sites, location.GetSite())
			}
		}
	}
	slices.Sort(hosts)
	slices.Sort(sites)
	hosts, sites = slices.Compact(hosts), slices.Compact(sites)
	none := []cluster.Location{""}
	tolerances := []series.Tolerance{findWorstLoss(series.FailureMachine, sets, none, hosts)}
	if len(sites) == 0 {
		return tolerances
	}
	return append(tolerances, findWorstLoss(series.FailureSite, sets, sites, none), findWorstLoss(series.FailureSiteAndMachine, sets, sites, hosts))
}
