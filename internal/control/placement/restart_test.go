package placement

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/test/expectedfailure"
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

// commitConcurrentPlans seals the journals 1 to failedCount. In each round, the coordinators
// plan on one state, each with the given number of random seals. The first transfer of a range commits.
func commitConcurrentPlans(state *cluster.State, failedCount int, rounds ...[]int) (committed []cluster.Step) {
	state, random := state.Clone(), rand.New(rand.NewPCG(1, 1))
	var failed []cluster.JournalID
	for id := range cluster.JournalID(failedCount) {
		state.Journals[id+1].State, failed = cluster.Sealing, append(failed, id+1)
	}
	for _, sealCounts := range rounds {
		base := state.Clone()
		for _, sealCount := range sealCounts {
			random.Shuffle(len(failed), func(a, b int) { failed[a], failed[b] = failed[b], failed[a] })
			for _, step := range planAfterSeals(base, failed[:sealCount]...) {
				if state.Ranges[step.Range.Index].Epoch < step.Range.Epoch {
					state.Ranges[step.Range.Index], committed = step.Range, append(committed, step)
				}
			}
		}
	}
	return committed
}

func TestKnownIssueConcurrentPlansOverloadSomeSurvivors(t *testing.T) {
	const nodeCount, rangesPerNode = 256, 256
	committed := commitConcurrentPlans(makeState(nodeCount, rangesPerNode), nodeCount/2, []int{49, 33, 49, 102, nodeCount / 2})
	var err error
	if largest := slices.Max(slices.Collect(maps.Values(countTargets(committed)))); largest > rangesPerNode*3/2 {
		err = fmt.Errorf("a survivor receives %d ranges, expected about %d", largest, rangesPerNode)
	}
	expectedfailure.RequireFailure(t, err, "a survivor receives")
}

func TestConcurrentPlansAfterARestartGiveEachNodeItsFormerRanges(t *testing.T) {
	const nodeCount, rangesPerNode = 256, 256
	state := makeState(nodeCount, rangesPerNode)
	restartNodes(state, nodeCount)
	committed := commitConcurrentPlans(state, nodeCount, []int{57, 45, 10, 3}, []int{146, 127, 204, 144}, []int{nodeCount})
	rangeCounts := slices.Collect(maps.Values(countTargets(committed)))
	expected := map[string]int{"ranges": len(state.Ranges), "owners": nodeCount, "largest share": rangesPerNode, "pairs": nodeCount}
	require.Equal(t, expected, map[string]int{
		"ranges": len(committed), "owners": len(rangeCounts), "largest share": slices.Max(rangeCounts), "pairs": countOwnerPairs(state, committed),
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
