package node

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
)

func TestSiteNodesOmitALostSite(t *testing.T) {
	makeSites := func(locations ...cluster.Location) [][]*cluster.Journal {
		state := cluster.NewState(1, 1)
		for index, location := range locations {
			id := cluster.JournalID(index + 1)
			state.Journals[id] = &cluster.Journal{ID: id, State: cluster.Open, Address: string(location), Location: location}
		}
		return groupOpenJournalsBySite(state)
	}
	var selector siteNodeSelector
	require.Empty(t, selector.selectChanged(makeSites("a/rack/host")))
	require.Len(t, selector.selectChanged(makeSites("a/rack/host", "b/rack/host")), 2)
	require.Len(t, selector.selectChanged(makeSites("a/rack/host")), 1)
	require.Empty(t, selector.selectChanged(makeSites("a/rack/host")))
}

// makeStateAfterFailures returns 256 open journals in two sites, and 3,000 sealed ones.
func makeStateAfterFailures() *cluster.State {
	state := cluster.NewState(1, 1)
	for index := range 3256 {
		id := cluster.JournalID(index + 1)
		state.Journals[id] = &cluster.Journal{ID: id, Address: fmt.Sprint(index + 1), Location: cluster.Location(fmt.Sprint(index%2, "/rack/host"))}
		if index >= 256 {
			state.Journals[id].State = cluster.Sealed
		}
	}
	return state
}

func TestSiteNodesAreTheFirstOfEachSiteInTheSaltedOrder(t *testing.T) {
	selector := siteNodeSelector{salt: 0x7f}
	var actual []string
	for _, node := range selector.selectChanged(groupOpenJournalsBySite(makeStateAfterFailures())) {
		actual = append(actual, node.Address)
	}
	require.Equal(t, []string{"127", "126", "125", "124", "123", "122"}, actual)
}

// selectForNewRevision does the work of one heartbeat of each watch.
func selectForNewRevision(n *Node, state cluster.State, watches []siteNodeSelector) {
	for index := range watches {
		watches[index].selectChanged(n.getSharedRoutes(&state).getSites())
	}
}

func TestRouteWatchesShareOneListingOfTheJournals(t *testing.T) {
	n, state, watches := &Node{}, makeStateAfterFailures(), make([]siteNodeSelector, 100)
	allocationCount := testing.AllocsPerRun(5, func() { selectForNewRevision(n, *state, watches) })
	require.Less(t, int(allocationCount), 3*len(watches))
}

func BenchmarkSiteNodesOf100Watches(b *testing.B) {
	n, state, watches := &Node{}, makeStateAfterFailures(), make([]siteNodeSelector, 100)
	b.ReportAllocs()
	for b.Loop() {
		selectForNewRevision(n, *state, watches)
	}
}
