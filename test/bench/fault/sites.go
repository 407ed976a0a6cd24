package fault

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/test/bench/workload"
)

// SiteStores is the object store of a cluster that has one in each of its first sites. An outage affects all of them.
type SiteStores []ObjectStore

// URL implements ObjectStore.
func (s SiteStores) URL() string {
	var storeURLs []string
	for _, store := range s {
		storeURLs = append(storeURLs, store.URL())
	}
	return localcluster.FormatSiteStores(storeURLs...)
}

// Endpoint returns that of the first store, so a fault of the paths to the object store affects only that one.
func (s SiteStores) Endpoint() string { return s[0].Endpoint() }

// SetAvailable implements ObjectStore.
func (s SiteStores) SetAvailable(isAvailable bool) (err error) {
	for _, store := range s {
		err = errors.Join(err, store.SetAvailable(isAvailable))
	}
	return err
}

// SumObjectSizes returns the size of the largest store.
func (s SiteStores) SumObjectSizes(ctx context.Context) (maxBytes int64, _ error) {
	for _, store := range s {
		sizeBytes, err := store.SumObjectSizes(ctx)
		if err != nil {
			return 0, err
		}
		maxBytes = max(maxBytes, sizeBytes)
	}
	return maxBytes, nil
}

// Close implements ObjectStore.
func (s SiteStores) Close() {
	for _, store := range s {
		store.Close()
	}
}

// selectSiteStores returns the stores of the sites whose processes are all among processes.
func (i *Injector) selectSiteStores(processes []localcluster.Process) (selected SiteStores) {
	stores, _ := i.ObjectStore.(SiteStores)
	for index, store := range stores {
		isSpared := func(member localcluster.Process) bool {
			return !slices.ContainsFunc(processes, func(process localcluster.Process) bool { return process.Name == member.Name })
		}
		if !slices.ContainsFunc(i.Cluster.ListSiteProcesses(localcluster.SiteName(index)), isSpared) {
			selected = append(selected, store)
		}
	}
	return selected
}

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
