package clusterstatus

import (
	"slices"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/series"
)

// domainKinds lists the failure domains from the smallest to the largest.
var domainKinds = []struct {
	name      string
	getDomain func(cluster.Location) cluster.Location
}{
	{"host", func(location cluster.Location) cluster.Location { return location }},
	{"rack", cluster.Location.GetRack},
	{"site", cluster.Location.GetSite},
}

// quorum is a set of servers that needs a majority.
type quorum struct {
	description string
	size        int
	locations   []cluster.Location
	// dependentOperations stop without a majority.
	dependentOperations string
}

// diagnoseLayout finds what the loss of one failure domain would stop.
func (o *observation) diagnoseLayout(status series.ClusterStatus) []series.Problem {
	quorums := o.listQuorums(status)
	var allLocations []cluster.Location
	for _, node := range status.Nodes {
		allLocations = append(allLocations, cluster.Location(node.Location))
	}
	for _, servers := range quorums {
		allLocations = append(allLocations, servers.locations...)
	}
	var advisories problemList
	for _, servers := range quorums {
		if servers.size > 1 { // A single server has no redundancy on purpose.
			servers.diagnoseDomains(&advisories, allLocations)
		}
	}
	if nodes := listUndrainedNodes(status); len(nodes) == 1 {
		advisories.add(warning, "single_node", "Start another node, or cancel the drain of one.",
			"%s is the only node that takes ranges, so its loss would stop all writes and queries", nodes[0].Name)
	}
	return advisories
}

func (o *observation) listQuorums(status series.ClusterStatus) (quorums []quorum) {
	for _, group := range o.state.ListAvailableGroups() {
		members := o.state.ListMembers(group)
		replicas := quorum{description: "members of journal group " + group, size: len(members), dependentOperations: "writes"}
		for _, member := range members {
			replicas.locations = append(replicas.locations, member.Location)
		}
		quorums = append(quorums, replicas)
	}
	// Only the coordinators of an external etcd register, and those need no majority.
	if o.registry == nil || len(o.registry.Coordinators) > 0 {
		return quorums
	}
	coordinators := quorum{
		description: "coordinators", size: max(len(status.Coordinators), len(o.members)),
		dependentOperations: "takeovers and flushes",
	}
	for _, coordinator := range status.Coordinators {
		coordinators.locations = append(coordinators.locations, cluster.Location(coordinator.Location))
	}
	return append(quorums, coordinators)
}

// diagnoseDomains reports the smallest domain that holds a majority, unless it holds the whole cluster.
func (q quorum) diagnoseDomains(advisories *problemList, allLocations []cluster.Location) {
	for _, kind := range domainKinds {
		domain, serverCount := q.findLargestDomain(kind.getDomain)
		isOutside := func(location cluster.Location) bool { return location != "" && kind.getDomain(location) != domain }
		if serverCount >= cluster.Majority(q.size) && slices.ContainsFunc(allLocations, isOutside) {
			advisories.add(warning, "majority_in_one_"+kind.name,
				"Distribute them over at least three "+kind.name+"s, or correct their --location.",
				"%s %s holds %d of the %d %s, so its loss would stop %s",
				kind.name, domain, serverCount, q.size, q.description, q.dependentOperations)
			return
		}
	}
}

// findLargestDomain ignores the servers whose domain is unknown.
func (q quorum) findLargestDomain(
	getDomain func(cluster.Location) cluster.Location,
) (largest cluster.Location, serverCount int) {
	counts := map[cluster.Location]int{}
	for _, location := range q.locations {
		domain := getDomain(location)
		counts[domain]++
		if domain != "" && counts[domain] > serverCount {
			largest, serverCount = domain, counts[domain]
		}
	}
	return largest, serverCount
}
