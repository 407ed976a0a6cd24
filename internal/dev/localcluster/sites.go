package localcluster

import (
	"fmt"
	"slices"
)

// MultiSiteMemberCount is the default number of coordinators, and of replicas in a journal group, with two or three sites.
const MultiSiteMemberCount = 6

// Sites distributes the processes of each role over sites in turn: the coordinator, group member
// or node with index i is in site i modulo Count. With a Count below 2, no location names a site.
type Sites struct {
	Count int `json:"count"`
	// HasWitness leaves the third of three sites without nodes.
	HasWitness bool `json:"has_witness"`
}

// SiteName returns the first element of the locations in a site.
func SiteName(index int) string { return fmt.Sprintf("site-%d", index) }

func (s Sites) validate() error {
	if s.Count < 0 || s.Count > 3 || (s.HasWitness && s.Count != 3) {
		return fmt.Errorf("sites=%d witness=%t, expected 1 to 3 sites, and 3 with a witness", s.Count, s.HasWitness)
	}
	return nil
}

// GetDefaultMemberCount returns the default number of coordinators, and of replicas in a journal group.
func (s Sites) GetDefaultMemberCount() int {
	if s.Count > 1 {
		return MultiSiteMemberCount
	}
	return CoordinatorCount
}

// GetFullSiteCount returns the number of sites that have nodes. They have the lowest indexes.
func (s Sites) GetFullSiteCount() int {
	if s.HasWitness {
		return s.Count - 1
	}
	return max(s.Count, 1)
}

// GetSiteIndex returns the site of the coordinator, group member or node with index.
func (s Sites) GetSiteIndex(role Role, index int) int {
	if role == RoleNode {
		return index % s.GetFullSiteCount()
	}
	return index % max(s.Count, 1)
}

// formatLocation makes the process name a host of its own.
func (s Sites) formatLocation(role Role, index int, name string) string {
	if s.Count < 2 {
		return name
	}
	return SiteName(s.GetSiteIndex(role, index)) + "/rack-0/" + name
}

// Sites returns the distribution of the processes, which the first start has fixed.
func (c *Cluster) Sites() Sites { return c.layout.Sites }

// ListSiteProcesses returns the processes in site that have one of roles, or all in site if roles is empty.
func (p *ProcessSet) ListSiteProcesses(site string, roles ...Role) []Process {
	return slices.DeleteFunc(p.Processes(roles...), func(process Process) bool { return string(process.Location.GetSite()) != site })
}
