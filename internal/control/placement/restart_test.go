package placement

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
)

// restartNodes opens a second journal for the nodes of the journals 1 to nodeCount, and returns it by the first.
func restartNodes(state *cluster.State, nodeCount int) map[cluster.JournalID]cluster.JournalID {
	successors := map[cluster.JournalID]cluster.JournalID{}
	for id := range cluster.JournalID(nodeCount) {
		successors[id+1] = addNode(state)
		state.Journals[successors[id+1]].Node = state.Journals[id+1].Node
	}
	return successors
}

// planAfterSeals returns the plan of a coordinator that has decided the ends of sealed.
func planAfterSeals(state *cluster.State, sealed ...cluster.JournalID) []cluster.Step {
	var seals []cluster.Step
	for _, id := range sealed {
		journal := *state.Journals[id]
		journal.State = cluster.Sealed
		seals = append(seals, cluster.Step{Journal: &journal})
	}
	return Planner{}.Reassign(state.ProjectSeals(seals), 0)
}

func TestConcurrentPlansAfterARestartGiveEachNodeItsFormerRanges(t *testing.T) {
	const nodeCount, rangesPerNode = 256, 256
	state, random := makeState(nodeCount, rangesPerNode), rand.New(rand.NewPCG(1, 1))
	remaining := slices.Sorted(maps.Keys(restartNodes(state, nodeCount)))
	for _, id := range remaining {
		state.Journals[id].State = cluster.Sealing
	}
	initial := state.Clone()
	var committed []cluster.Step
	// In each round, the coordinators plan on one state, each with the seals that it has finished. These counts are from a real start.
	for _, sealCounts := range [][]int{{57, 45, 10, 3}, {146, 127, 204, 144}, {nodeCount}} {
		base := state.Clone()
		for _, sealCount := range sealCounts {
			random.Shuffle(len(remaining), func(a, b int) { remaining[a], remaining[b] = remaining[b], remaining[a] })
			for _, step := range planAfterSeals(base, remaining[:sealCount]...) {
				if state.Ranges[step.Range.Index].Epoch < step.Range.Epoch {
					state.Ranges[step.Range.Index], committed = step.Range, append(committed, step)
				}
			}
		}
	}
	rangeCounts := slices.Collect(maps.Values(countTargets(committed)))
	expected := map[string]int{"ranges": len(state.Ranges), "owners": nodeCount, "largest share": rangesPerNode, "pairs": nodeCount}
	require.Equal(t, expected, map[string]int{
		"ranges": len(committed), "owners": len(rangeCounts), "largest share": slices.Max(rangeCounts), "pairs": countOwnerPairs(initial, committed),
	})
}

func TestRangesOfAnAbsentNodeAvoidTheNodesThatAwaitTheirOwn(t *testing.T) {
	state := makeState(4, 8)
	successors := restartNodes(state, 2)
	state.Journals[3].State = cluster.Sealed
	planner := Planner{Excluded: map[cluster.JournalID]bool{1: true, 2: true}}
	require.Equal(t, map[cluster.JournalID]int{4: 8}, countTargets(planner.Reassign(state, 0)))
	require.Contains(t, countTargets(planner.Reassign(state, firstRaiseDelay)), successors[1])
	planner.Excluded[4] = true
	require.Len(t, planner.Reassign(state, 0), 8, "no takeover waits for them")
}

func TestRestartedNodeThatHadMostRangesSharesThem(t *testing.T) {
	state := makeState(4, 8)
	for index := range 31 {
		state.Ranges[index] = state.Ranges[index].Transfer(1, 0)
	}
	restartNodes(state, 4)
	require.Greater(t, len(countTargets(planAfterSeals(state, 1, 2, 3, 4))), 2)
}
