package simulation

import (
	"cmp"
	"fmt"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/test/simulation/network"
)

// Sites describes the distances in a cluster. The replicas of each group, the etcd members and
// the hosts of nodes are assigned to the sites in turn. The operator is in site 0.
type Sites struct {
	// RoundTrips has one row for each site, with its round trips to the earlier sites.
	RoundTrips [][]time.Duration
	// WitnessCount is the number of sites, from the last, that have no nodes.
	WitnessCount int
	// ClientRoundTrips has the round trip from the clients to each site. If it is nil, they are in site 0.
	ClientRoundTrips []time.Duration
	// HasSecondStore gives each of the first two sites an object store. Both exist even with one site, and have no distance.
	HasSecondStore bool
}

// MakeThreeSites returns sites with the given round trips between sites 0 and 1, 0 and 2, and 1 and 2.
// The clients are outside all sites, and reach the others through site 0, from which they are 4 ms away.
func MakeThreeSites(roundTrip01, roundTrip02, roundTrip12 time.Duration) Sites {
	const clientRoundTrip = 4 * time.Millisecond
	return Sites{
		RoundTrips:       [][]time.Duration{{}, {roundTrip01}, {roundTrip02, roundTrip12}},
		ClientRoundTrips: []time.Duration{clientRoundTrip, clientRoundTrip + roundTrip01, clientRoundTrip + roundTrip02},
	}
}

// Count returns the number of sites, which is at least 1.
func (s Sites) Count() int { return max(len(s.RoundTrips), 1) }

func (s Sites) getMemberSite(memberIndex int) int { return memberIndex % s.Count() }

func (s Sites) getNodeSite(hostIndex int) int { return hostIndex % (s.Count() - s.WitnessCount) }

func (s Sites) getClientSite() int {
	if s.ClientRoundTrips == nil {
		return 0
	}
	return s.Count()
}

func (s Sites) setRoundTrips(target *network.Network) {
	for site, roundTrips := range s.RoundTrips {
		for earlierSite, roundTrip := range roundTrips {
			target.SetRoundTrip(site, earlierSite, roundTrip)
		}
	}
	for site, roundTrip := range s.ClientRoundTrips {
		target.SetRoundTrip(s.getClientSite(), site, roundTrip)
	}
}

// GetSiteName returns the first element of the locations in a site.
func GetSiteName(site int) string { return fmt.Sprint("site", site) }

// GetSite returns the index of the host's site. For clients outside all sites, that is Sites.Count.
func (h *Host) GetSite() int { return h.link.Site }

func (h *Host) setSite(site int) { h.link.Site = site }

func (h *Host) getLocation() cluster.Location {
	return cluster.Location(GetSiteName(h.GetSite()) + "/" + cmp.Or(h.Rack, "rack0") + "/" + h.Name)
}

// ListServerHosts returns the hosts of a site that have servers.
func (c *Cluster) ListServerHosts(site int) (hosts []*Host) {
	for _, host := range c.Hosts {
		if host.GetSite() == site && len(host.Servers) > 0 {
			hosts = append(hosts, host)
		}
	}
	return hosts
}

// LoseSite cuts the power of all servers of a site for downtime. Its clients keep running.
func (c *Cluster) LoseSite(site int, downtime time.Duration) {
	for _, host := range c.ListServerHosts(site) {
		host.LosePower(downtime)
	}
}
