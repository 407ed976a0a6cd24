package node

import (
	"cmp"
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
	state    *cluster.State
	selected []*pb.OwnerRoutes
}

// selectChanged returns nil unless the nodes are or were in several sites, and the selection differs from the last one.
// A client that kept the nodes of a lost site would watch those, and only one node that runs.
func (s *siteNodeSelector) selectChanged(state *cluster.State) (selected []*pb.OwnerRoutes) {
	if state == s.state {
		return nil
	}
	s.state = state
	journals, counts := state.ListOpenJournals(), map[cluster.Location]int{}
	slices.SortFunc(journals, func(a, b *cluster.Journal) int { return cmp.Compare(a.ID^s.salt, b.ID^s.salt) })
	for _, journal := range journals {
		site := journal.Location.GetSite()
		if counts[site]++; counts[site] <= nodesPerSite {
			selected = append(selected, &pb.OwnerRoutes{Address: journal.Address, Node: journal.Node, Location: string(journal.Location)})
		}
	}
	if (len(counts) < 2 && s.selected == nil) || slices.EqualFunc(selected, s.selected, func(a, b *pb.OwnerRoutes) bool { return a.Address == b.Address }) {
		return nil
	}
	s.selected = selected
	return selected
}
