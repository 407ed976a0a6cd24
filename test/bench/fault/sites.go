package fault

import (
	"errors"
	"fmt"
	"slices"

	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/test/bench/workload"
)

// DelaySites delays the packets between the sites of processes, and those of the
// clients that use NewClientDialFunc. The processes need not be running yet.
func DelaySites(sites *workload.Sites, processes []localcluster.Process) (undo func() error, err error) {
	table, layout := newFilterTable(), sites.GetLayout()
	flows := make([]flowMatch, layout.Count)
	for index := range flows {
		members := slices.DeleteFunc(slices.Clone(processes), func(process localcluster.Process) bool {
			return string(process.Location.GetSite()) != localcluster.SiteName(index)
		})
		if flows[index], err = table.addFlowSet(fmt.Sprint("site", index), loopbackAddress, members); err != nil {
			return nil, err
		}
	}
	addPath := func(first, second packetMatch, roundTrip workload.Duration) {
		for _, match := range []string{first.sent + " " + second.received, second.sent + " " + first.received} {
			if err == nil && roundTrip > 0 {
				err = table.addLink(workload.Link{Delay: roundTrip / 2}, 0, match)
			}
		}
	}
	for index, site := range flows {
		for otherIndex, other := range flows[:index] {
			addPath(site.packetMatch, other.packetMatch, sites.GetRoundTrip(index, otherIndex))
		}
		if index < layout.GetFullSiteCount() {
			addPath(site.packetMatch, matchClients(MaxClientCount), sites.ClientRoundTrips[index])
		}
	}
	if err != nil {
		return nil, errors.Join(err, table.release())
	}
	return table.install()
}
