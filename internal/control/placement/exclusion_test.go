package placement

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/journal/protocol"
)

var exclusionTime = time.Unix(1000, 0)

// newFleetState returns 16 hosts of 4 nodes with 64 ranges each. Host 0 has the journals 1 to 4.
func newFleetState() *cluster.State {
	state := cluster.NewState(1, 64*64)
	for id := cluster.JournalID(1); id <= 64; id++ {
		state.Journals[id] = &cluster.Journal{ID: id, Node: id.String(), Location: cluster.Location(fmt.Sprint("host", int(id-1)/4))}
	}
	for index, r := range state.Ranges {
		state.Ranges[index] = r.Transfer(cluster.JournalID(index%64+1), 0)
	}
	return state
}

func addQuarantine(state *cluster.State, id cluster.JournalID, start time.Duration) {
	journal := state.Journals[id]
	state.Quarantines[journal.Node] = &cluster.Quarantine{Node: journal.Node, Host: journal.GetHost(), IsSuspicion: true, Level: 7,
		Start: exclusionTime.Add(start), End: exclusionTime.Add(time.Minute)}
}

func countSuspects(state *cluster.State, first, last cluster.JournalID) int {
	var outliers []protocol.Outlier
	for id := first; id <= last; id++ {
		outliers = append(outliers, protocol.Outlier{Journal: state.Journals[id], Lateness: protocol.Stalled})
	}
	return len(ChooseSuspects(exclusionTime, state, outliers, FindRestrictions(exclusionTime, state, outliers).Excluded))
}

func listSet(set map[cluster.JournalID]bool) []cluster.JournalID {
	return slices.DeleteFunc(slices.Sorted(maps.Keys(set)), func(id cluster.JournalID) bool { return !set[id] })
}

func TestSuspicionStaysWithinItsBudget(t *testing.T) {
	state := newFleetState()
	require.Equal(t, 6, countSuspects(state, 1, 20))
	for id := cluster.JournalID(1); id <= 4; id++ {
		addQuarantine(state, id, -time.Second)
	}
	require.Equal(t, 2, countSuspects(state, 5, 8))
	for id := cluster.JournalID(1); id <= 4; id++ {
		addQuarantine(state, id, -suspicionBudgetPeriod)
	}
	require.Equal(t, 4, countSuspects(state, 5, 8), "a current outlier displaces an earlier one")

	for id := cluster.JournalID(11); id <= 20; id++ {
		state.Journals[id].Location = "large"
	}
	require.Equal(t, 10, countSuspects(state, 11, 24), "one whole host is always within the budget")
}

func TestQuarantineCoversTheHostUnlessItsCapacityIsNeeded(t *testing.T) {
	state := newFleetState()
	addQuarantine(state, 2, 0)
	require.Equal(t, []cluster.JournalID{1, 2, 3, 4}, listSet(FindRestrictions(exclusionTime, state, nil).Excluded))
	later := FindRestrictions(exclusionTime.Add(time.Minute), state, nil)
	require.Empty(t, listSet(later.Excluded))
	require.Equal(t, []cluster.JournalID{2}, listSet(later.OnProbation))

	for id := range state.Journals {
		addQuarantine(state, id, 0)
	}
	require.Len(t, listSet(FindRestrictions(exclusionTime, state, nil).Excluded), 20)
}

func TestNodeOnProbationDoublesItsRangesInEachStep(t *testing.T) {
	state := newFleetState()
	state.Journals[99] = &cluster.Journal{ID: 99}
	planner := Planner{OnProbation: map[cluster.JournalID]bool{99: true}, HasStaleRates: true}
	rangeCount := 0
	for _, expected := range []int{7, 14, 28, 56} {
		for _, moves := range planner.Rebalance(state) {
			for _, move := range moves {
				require.EqualValues(t, 99, move.Target)
				state.Ranges[move.Range] = state.Ranges[move.Range].Transfer(move.Target, 0).Advance(nil, 0)
				rangeCount++
			}
		}
		require.Equal(t, expected, rangeCount)
	}
}

func TestSlowNodeIsSealedWithAStalledOneOfItsHost(t *testing.T) {
	state := newFleetState()
	var actual []cluster.JournalID
	for _, failure := range ChooseSuspects(exclusionTime, state, []protocol.Outlier{
		{Journal: state.Journals[1], Lateness: protocol.RecentlySlow},
		{Journal: state.Journals[2], Lateness: protocol.Stalled},
		{Journal: state.Journals[5], Lateness: protocol.RecentlySlow},
	}, nil) {
		actual = append(actual, failure.Journal)
	}
	require.ElementsMatch(t, []cluster.JournalID{1, 2}, actual)
}

func TestLongStallsSealAtMostAMinority(t *testing.T) {
	state := newFleetState()
	var outliers []protocol.Outlier
	for id := cluster.JournalID(1); id <= 50; id++ {
		outliers = append(outliers, protocol.Outlier{Journal: state.Journals[id], Lateness: protocol.LongStalled})
	}
	require.Len(t, ChooseSuspects(exclusionTime, state, outliers, nil), 31)
	for id := cluster.JournalID(1); id <= 10; id++ {
		addQuarantine(state, id, -time.Second)
		state.Journals[id].State = cluster.Sealed
	}
	require.Len(t, ChooseSuspects(exclusionTime, state, outliers[10:], nil), 21)
}

func TestSuccessorsOfANodeAreOnDifferentHosts(t *testing.T) {
	state := newFleetState()
	state.Journals[1].State = cluster.Sealed
	hosts := map[cluster.Location]bool{}
	for id := range countTargets(Planner{}.Reassign(state, 0)) {
		hosts[state.Journals[id].GetHost()] = true
	}
	require.Len(t, hosts, survivorCount)
}

func TestRelapseSealsTheNodesOnProbationOfOneHost(t *testing.T) {
	state := newFleetState()
	for _, id := range []cluster.JournalID{1, 2, 3, 5} {
		addQuarantine(state, id, -time.Minute)
		state.Quarantines[id.String()].End = exclusionTime.Add(-time.Second)
	}
	require.Equal(t, 3, countSuspects(state, 1, 1))
	require.Equal(t, 1, countSuspects(state, 4, 4))
}
