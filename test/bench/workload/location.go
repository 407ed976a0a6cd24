package workload

import (
	"cmp"
	"fmt"
	"path"

	"github.com/phasordb/phasordb/internal/dev/localcluster"
)

// Location holds the failure domains of a process. Rack is empty in a cluster of one rack.
type Location struct{ Rack, Host string }

// Locations maps the names of processes to their locations.
type Locations map[string]Location

// GetHost returns the host of the named process. One without a location is its own host.
func (l Locations) GetHost(name string) string { return cmp.Or(l[name].Host, name) }

// FormatFlags returns the --location of each process, by name.
func (l Locations) FormatFlags() map[string]string {
	flags := map[string]string{}
	for name, location := range l {
		flags[name] = path.Join(location.Rack, location.Host)
	}
	return flags
}

// AssignLocations puts consecutive nodes on one host. It distributes the hosts,
// the members of each journal group and the coordinators over the racks in turn.
func (c Cluster) AssignLocations() Locations {
	locations := Locations{}
	assign := func(name, host string, hostIndex int) {
		location := Location{Host: host}
		if c.Racks > 1 {
			location.Rack = fmt.Sprintf("rack-%d", hostIndex%c.Racks)
		}
		locations[name] = location
	}
	for index := range c.Nodes {
		hostIndex := index / c.NodesPerHost
		assign(localcluster.NodeName(index), fmt.Sprintf("host-%d", hostIndex), hostIndex)
	}
	for group := range max(c.JournalGroups, 1) {
		for member := range cmp.Or(c.JournalGroupSize, localcluster.DefaultJournalGroupSize) {
			name := localcluster.JournalName(group, member)
			assign(name, name, member)
		}
	}
	for index := range localcluster.CoordinatorCount {
		name := localcluster.CoordinatorName(index)
		assign(name, name, index)
	}
	return locations
}
