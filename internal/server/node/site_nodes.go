package node

import (
	"cmp"
	"maps"
	"slices"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
)

const (
	// nodesPerSite leaves a client a node in the surviving site while two more are down.
	nodesPerSite = 3
	// saltMultiplier spreads close times over all bits.
	saltMultiplier = 0x9e3779b97f4a7c15
)

// siteNodeSelector chooses pb.RouteUpdate.SiteNodes for one watch.
type siteNodeSelector struct {
	// salt orders the nodes differently for each watch, so that the clients do not all watch the same standbys.
	salt     cluster.JournalID
	selected []*cluster.Journal
}

// groupOpenJournalsBySite returns the open journals of each site, in no particular order.
func groupOpenJournalsBySite(state *cluster.State) [][]*cluster.Journal {
	bySite := map[cluster.Location][]*cluster.Journal{}
	for _, journal := range state.ListOpenJournals() {
		site := journal.Location.GetSite()
		bySite[site] = append(bySite[site], journal)
	}
	return slices.Collect(maps.Values(bySite))
}

// selectChanged takes the result of groupOpenJournalsBySite, which all watches share.
// It returns nil unless the nodes are or were in several sites, and the selection differs from the last one.
// A client that kept the nodes of a lost site would watch those, and only one node that runs.
func (s *siteNodeSelector) selectChanged(sites [][]*cluster.Journal) (routes []*pb.OwnerRoutes) {
	if len(sites) < 2 && s.selected == nil {
		return nil
	}
	selected := make([]*cluster.Journal, 0, len(sites)*nodesPerSite+1)
	for _, journals := range sites {
		selected = s.appendFirstJournals(selected, journals)
	}
	slices.SortFunc(selected, s.compareJournals)
	if slices.EqualFunc(selected, s.selected, func(a, b *cluster.Journal) bool { return a.Address == b.Address }) {
		return nil
	}
	s.selected = selected
	for _, journal := range selected {
		routes = append(routes, &pb.OwnerRoutes{Address: journal.Address, Node: journal.Node, Location: string(journal.Location)})
	}
	return routes
}

func (s *siteNodeSelector) compareJournals(a, b *cluster.Journal) int {
	return cmp.Compare(a.ID^s.salt, b.ID^s.salt)
}

// appendFirstJournals appends the first nodesPerSite of journals in the order of compareJournals.
func (s *siteNodeSelector) appendFirstJournals(selected, journals []*cluster.Journal) []*cluster.Journal {
	start, end := len(selected), len(selected)+nodesPerSite
	for _, journal := range journals {
		if len(selected) < end || s.compareJournals(journal, selected[end-1]) < 0 {
			selected = append(selected, journal)
			slices.SortFunc(selected[start:], s.compareJournals)
			selected = selected[:min(len(selected), end)]
		}
	}
	return selected
}
