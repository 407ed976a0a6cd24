package placement

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
)

// makeState has the journals 1 to nodeCount, each with rangesPerNode consecutive ranges.
func makeState(nodeCount, rangesPerNode int) *cluster.State {
	state := cluster.NewState(1, nodeCount*rangesPerNode)
	for range nodeCount {
		addNode(state)
	}
	for index, r := range state.Ranges {
		state.Ranges[index] = r.Transfer(cluster.JournalID(1+index/rangesPerNode), 0)
	}
	return state
}

func addNode(state *cluster.State) cluster.JournalID {
	id := cluster.JournalID(len(state.Journals) + 1)
	state.Journals[id] = &cluster.Journal{ID: id, Node: fmt.Sprint("node", id)}
	return id
}

func countTargets(steps []cluster.Step) map[cluster.JournalID]int {
	counts := map[cluster.JournalID]int{}
	for _, step := range steps {
		counts[step.Range.Owner]++
	}
	return counts
}

func TestRangesAreReassignedOnlyAfterTheEndIsDecided(t *testing.T) {
	state := makeState(2, 1)
	state.Journals[1].State = cluster.Sealing
	if steps := (Planner{}).Reassign(state, time.Hour); len(steps) != 0 {
		t.Fatalf("steps=%+v during the seal, expected none", steps)
	}
	state.Journals[1].State, state.Journals[1].End = cluster.Sealed, 9
	steps := Planner{}.Reassign(state, 0)
	if len(steps) != 1 || !slices.Equal(steps[0].Range.Pending, []cluster.Slice{{Journal: 1, Epoch: 1, End: 9}}) ||
		!slices.Equal(steps[0].Guards, []*cluster.Journal{state.Journals[2]}) {
		t.Fatalf("steps=%+v, expected the slice up to record 9, guarded by the target", steps)
	}
}

func TestTakeoverSpreadsEvenlyOverEligibleSurvivors(t *testing.T) {
	state := makeState(20, 2*survivorCount)
	state.Journals[1].State, state.Journals[2].State, state.Journals[3].Draining = cluster.Sealed, cluster.Sealing, true
	counts := countTargets(Planner{Excluded: map[cluster.JournalID]bool{4: true}}.Reassign(state, 0))
	for id, count := range counts {
		if id <= 4 || count != 2 {
			t.Errorf("journal %v receives %d ranges, expected 2 for each eligible survivor", id, count)
		}
	}
	if len(counts) != survivorCount {
		t.Errorf("%d survivors receive ranges, expected %d", len(counts), survivorCount)
	}
}

func TestFirstNodeAfterAMassFailureInheritsEverythingOnlyAfterAWait(t *testing.T) {
	state := makeState(8, 4)
	for _, journal := range state.Journals {
		journal.State = cluster.Sealed
	}
	returned := addNode(state)
	state.Journals[returned].Node = state.Journals[1].Node
	for waited, expected := range map[time.Duration]int{0: 4, firstRaiseDelay: 5, limitDoublingInterval: 8, 3 * limitDoublingInterval: 32, 1000 * time.Hour: 32} {
		if actual := countTargets(Planner{}.Reassign(state, waited))[returned]; actual != expected {
			t.Errorf("after %v the node receives %d ranges, expected %d", waited, actual, expected)
		}
	}
}

func countOwnerPairs(state *cluster.State, steps []cluster.Step) int {
	pairs := map[[2]cluster.JournalID]bool{}
	for _, step := range steps {
		pairs[[2]cluster.JournalID{state.Ranges[step.Range.Index].Owner, step.Range.Owner}] = true
	}
	return len(pairs)
}

func TestNodesThatFailTogetherEachHaveFewSuccessors(t *testing.T) {
	const nodeCount, failedCount = 64, 4
	state := makeState(nodeCount, 48)
	for id := range cluster.JournalID(failedCount) {
		state.Journals[id+1].State = cluster.Sealed
	}
	steps := Planner{}.Reassign(state, 0)
	require.Len(t, countTargets(steps), failedCount*survivorCount)
	require.Equal(t, failedCount*survivorCount, countOwnerPairs(state, steps))

	for range failedCount {
		addNode(state)
	}
	steps = Planner{}.Reassign(state, 0)
	require.Len(t, countTargets(steps), failedCount)
	require.Equal(t, failedCount, countOwnerPairs(state, steps))
}

// rebalanceOnce applies the moves with their replays, and expects no further move.
func rebalanceOnce(t *testing.T, planner Planner, state *cluster.State) (moveCount int) {
	t.Helper()
	for source, moves := range planner.Rebalance(state) {
		for _, move := range moves {
			if r := state.Ranges[move.Range]; r.Owner != source || len(r.Pending) > 0 {
				t.Fatalf("journal %v is to move range %+v", source, r)
			}
			state.Ranges[move.Range] = state.Ranges[move.Range].Transfer(move.Target, 0).Advance(nil, 0)
			moveCount++
		}
	}
	if moves := planner.Rebalance(state); len(moves) > 0 {
		t.Fatalf("a second call moves %v, expected a stable placement", moves)
	}
	return moveCount
}

func TestNewNodeReceivesItsShareWithTheFewestMoves(t *testing.T) {
	state := makeState(4, 10)
	addNode(state)
	state.Ranges[0] = state.Ranges[0].Transfer(1, 5)
	if actual := rebalanceOnce(t, Planner{}, state); actual != 8 {
		t.Fatalf("%d ranges moved, expected 8", actual)
	}
}

func TestHotRangesOfOneNodeAreSpread(t *testing.T) {
	state := makeState(4, 8)
	rates := make([]float32, len(state.Ranges))
	copy(rates, []float32{1e6, 1e6, 1e6, 1e6})
	rebalanceOnce(t, Planner{PointsPerSecond: rates}, state)
	owners := map[cluster.JournalID]bool{}
	for _, r := range state.Ranges[:4] {
		owners[r.Owner] = true
	}
	if len(owners) != 4 {
		t.Fatalf("the hot ranges have the owners %v, expected four", owners)
	}
}

func TestEvacuateNeverChoosesTheSource(t *testing.T) {
	state := makeState(1, 2)
	if moves := (Planner{}).Evacuate(state, 1, state.Ranges); len(moves) != 0 {
		t.Fatalf("moves=%v without another node, expected none", moves)
	}
	other := addNode(state)
	if moves := (Planner{}).Evacuate(state, 1, state.Ranges); len(moves) != 2 || moves[0].Target != other || moves[1].Target != other {
		t.Fatalf("moves=%v, expected both ranges to go to %v", moves, other)
	}
}

func TestChooseGroupReturnsTheLeastUsedAvailableGroup(t *testing.T) {
	state := makeState(1, 1)
	state.Journals[1].Group = "used"
	for _, replica := range []*cluster.Replica{{ID: cluster.ReplicaID{Group: "used"}, GroupSize: 1}, {ID: cluster.ReplicaID{Group: "idle"}, GroupSize: 1},
		{ID: cluster.ReplicaID{Group: "incomplete"}, GroupSize: 3}, {ID: cluster.ReplicaID{Group: "draining"}, GroupSize: 1, Draining: true}} {
		state.Replicas[replica.ID] = replica
	}
	for index := range 4 {
		if actual := ChooseGroup(state, state.ListAvailableGroups(), Rank{Index: index, NodeCount: 2}); actual != "idle" {
			t.Errorf("index=%d gives the group %q, expected idle", index, actual)
		}
	}
}

func TestStaleRatesPostponeRebalancingUnlessANodeIsEmpty(t *testing.T) {
	state := makeState(2, 8)
	planner := Planner{PointsPerSecond: slices.Concat(slices.Repeat([]float32{1000}, 8), make([]float32, 8))}
	if len(planner.Rebalance(state)) == 0 {
		t.Fatal("no range moves away from the node that has all the load")
	}
	planner.HasStaleRates = true
	if moves := planner.Rebalance(state); len(moves) > 0 {
		t.Fatalf("moves=%v with stale rates, expected none", moves)
	}
	if addNode(state); len(planner.Rebalance(state)) == 0 {
		t.Fatal("no range moves to an empty node")
	}
}

func TestEachSourceHandsItsRangesToFewTargets(t *testing.T) {
	state := makeState(40, 384)
	for range 20 {
		addNode(state)
	}
	handoffs := Planner{}.Rebalance(state)
	require.Len(t, handoffs, 40)
	for _, moves := range handoffs {
		targets := map[cluster.JournalID]bool{}
		for _, move := range moves {
			targets[move.Target] = true
		}
		require.LessOrEqual(t, len(targets), 3)
	}
}

func TestEvacuatePrefersTheJournalGroupOfTheReplay(t *testing.T) {
	state := makeState(4, 2)
	for id, journal := range state.Journals {
		journal.Group = fmt.Sprint("group-", id%2)
	}
	state.Journals[1].State = cluster.Sealed
	state.Ranges[0], state.Ranges[1] = state.Ranges[0].Transfer(2, 9), state.Ranges[1].Transfer(3, 9)
	for expected, planner := range map[cluster.JournalID]Planner{3: {}, 4: {Excluded: map[cluster.JournalID]bool{3: true}}} {
		moves := planner.Evacuate(state, 2, state.Ranges[:1])
		require.Len(t, moves, 1)
		require.Equal(t, expected, moves[0].Target)
	}
}
