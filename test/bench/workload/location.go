package workload

import (
	"cmp"
	"fmt"
	"path"

	"github.com/phasordb/phasordb/internal/dev/localcluster"
)

// Location holds the failure domains of a process. Site is empty in a cluster of one site, and Rack if that has one rack.
type Location struct{ Site, Rack, Host string }

// Locations maps the names of processes to their locations.
type Locations map[string]Location

// GetHost returns the host of the named process. One without a location is its own host.
func (l Locations) GetHost(name string) string { return cmp.Or(l[name].Host, name) }

// FormatFlags returns the --location of each process, by name.
func (l Locations) FormatFlags() map[string]string {
	flags := map[string]string{}
	for name, location := range l {
		flags[name] = path.Join(location.Site, location.Rack, location.Host)
	}
	return flags
}

// AssignLocations puts consecutive nodes on one host. It distributes the hosts,
// the members of each journal group and the coordinators over the sites in turn, and over the racks of each.
func (c Cluster) AssignLocations() Locations {
	locations, sites := Locations{}, c.Sites.GetLayout()
	assign := func(name, host string, hostIndex, siteCount int) {
		location := Location{Host: host}
		if sites.Count > 1 {
			location.Site = localcluster.SiteName(hostIndex % siteCount)
		}
		if c.Racks > 1 || sites.Count > 1 {
			location.Rack = fmt.Sprintf("rack-%d", hostIndex/siteCount%c.Racks)
		}
		locations[name] = location
	}
	for index := range c.Nodes {
		hostIndex := index / c.NodesPerHost
		assign(localcluster.NodeName(index), fmt.Sprintf("host-%d", hostIndex), hostIndex, sites.GetFullSiteCount())
	}
	for group := range max(c.JournalGroups, 1) {
		for member := range cmp.Or(c.JournalGroupSize, sites.GetDefaultMemberCount()) {
			name := localcluster.JournalName(group, member)
			assign(name, name, member, sites.Count)
		}
	}
	for index := range sites.GetDefaultMemberCount() {
		name := localcluster.CoordinatorName(index)
		assign(name, name, index, sites.Count)
	}
	return locations
}
