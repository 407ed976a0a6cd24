package placement

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
)

// overloadFixture has the journals 1 to 5 in group g0, 6 to 10 in g1, and so on up to g3.
type overloadFixture struct {
	tracker  OverloadTracker
	state    *cluster.State
	now      time.Time
	statuses map[cluster.JournalID]*pb.NodeStatus
}

// groupCondition changes the status of a node of the group with groupIndex, and returns the commit lag of that group.
type groupCondition func(groupIndex int, elapsed time.Duration, status *pb.NodeStatus) time.Duration

func newOverloadFixture() *overloadFixture {
	f := &overloadFixture{state: makeState(20, 6), now: time.Unix(1e9, 0)}
	for id, journal := range f.state.Journals {
		journal.Group = fmt.Sprint("g", int(id-1)/5)
	}
	return f
}

// observeFor returns at the first overload.
func (f *overloadFixture) observeFor(duration time.Duration, apply groupCondition) (overloads []Overload) {
	const interval = 500 * time.Millisecond
	for elapsed := time.Duration(0); elapsed < duration && len(overloads) == 0; elapsed += interval {
		f.now, f.statuses = f.now.Add(interval), map[cluster.JournalID]*pb.NodeStatus{}
		commitLags := map[string]time.Duration{}
		for id, journal := range f.state.Journals {
			f.statuses[id] = &pb.NodeStatus{Ranges: []uint32{0}, JournalUtilization: 0.5}
			commitLags[journal.Group] = apply(int(id-1)/5, elapsed, f.statuses[id])
		}
		overloads = f.tracker.Observe(f.now, f.state, f.statuses, commitLags)
	}
	return overloads
}

// slowGroups lets the backlog of the first groupCount groups change by growth seconds in each second.
func slowGroups(groupCount int, initialAge time.Duration, growth float64) groupCondition {
	return func(groupIndex int, elapsed time.Duration, status *pb.NodeStatus) time.Duration {
		if groupIndex >= groupCount {
			return 0
		}
		status.BacklogMs = initialAge.Milliseconds() + int64(growth*float64(elapsed.Milliseconds()))
		return 400 * time.Millisecond
	}
}

func TestGroupThatFallsBehindEmptiesTheNodesWithTheShortestReplays(t *testing.T) {
	f := newOverloadFixture()
	overloads := f.observeFor(overloadTime+time.Second, slowGroups(1, 200*time.Millisecond, 0.1))
	require.Len(t, overloads, 1)
	require.InDelta(t, 0.1+backlogShedFraction, overloads[0].Fraction, 0.01)

	for id := range cluster.JournalID(3) {
		f.statuses[id+1].UnflushedJournalBytes = 1 << 30
	}
	handoffs := Planner{OverloadedGroups: f.tracker.GetRestricted()}.ShedLoad(f.state, overloads[0], f.statuses)
	require.Equal(t, []cluster.JournalID{4, 5}, slices.Sorted(maps.Keys(handoffs)))
	for _, moves := range handoffs {
		require.Len(t, moves, 6)
		for _, move := range moves {
			require.NotEqual(t, "g0", f.state.Journals[move.Target].Group)
		}
	}
}

func TestSlowGroupKeepsTheRangesThatAreReplaying(t *testing.T) {
	f := newOverloadFixture()
	for index := 0; index < len(f.state.Ranges); index += 2 {
		f.state.Ranges[index] = f.state.Ranges[index].Transfer(f.state.Ranges[index].Owner, 5)
	}
	overloads := f.observeFor(time.Minute, slowGroups(1, 0, 0.3))
	require.Len(t, overloads, 1)
	handoffs := Planner{}.ShedLoad(f.state, overloads[0], f.statuses)
	require.Len(t, handoffs, 5)
	for _, moves := range handoffs {
		for _, move := range moves {
			require.Empty(t, f.state.Ranges[move.Range].Pending)
		}
	}
}

func TestSlowGroupShedsALimitedLoadToEachGroupThatIsNotNearlyFull(t *testing.T) {
	overloads := newOverloadFixture().observeFor(time.Minute, func(groupIndex int, elapsed time.Duration, status *pb.NodeStatus) time.Duration {
		status.JournalUtilization = []float64{0.5, 0.65, 0.75, 0.75}[groupIndex]
		return slowGroups(1, 0, 0.5)(groupIndex, elapsed, status)
	})
	require.Len(t, overloads, 1)
	require.Equal(t, map[string]bool{"g1": true}, overloads[0].Targets)
	require.InDelta(t, maxFractionPerTarget, overloads[0].Fraction, 0.01)
}

func TestGroupKeepsItsLoadIfAMoveWouldNotHelp(t *testing.T) {
	for name, condition := range map[string]groupCondition{
		"its backlog drains":  slowGroups(1, time.Minute, -0.5),
		"all groups are slow": slowGroups(4, 0, 0.3),
		"it keeps up":         slowGroups(1, 0, 0),
		"only the producers are slow": func(groupIndex int, elapsed time.Duration, status *pb.NodeStatus) time.Duration {
			slowGroups(1, 0, 0.3)(groupIndex, elapsed, status)
			return 0
		},
		"it has no majority": func(groupIndex int, elapsed time.Duration, status *pb.NodeStatus) time.Duration {
			if groupIndex > 0 {
				return 0
			}
			status.WriteStallMs = elapsed.Milliseconds()
			return elapsed
		},
		"its quota is full": func(groupIndex int, elapsed time.Duration, status *pb.NodeStatus) time.Duration {
			if groupIndex == 0 {
				status.JournalUtilization = 0.9
			}
			return slowGroups(1, 0, 1)(groupIndex, elapsed, status)
		},
	} {
		require.Empty(t, newOverloadFixture().observeFor(time.Minute, condition), name)
	}
}

func TestAtMostHalfOfTheGroupsAreRestrictedAndForALimitedTime(t *testing.T) {
	f, healthy := newOverloadFixture(), slowGroups(0, 0, 0)
	require.Len(t, f.observeFor(time.Minute, slowGroups(3, 0, 0.3)), 2)
	require.Equal(t, map[string]bool{"g0": true, "g1": true}, f.tracker.GetRestricted())
	f.observeFor(minOverloadRestriction, healthy)
	require.Empty(t, f.tracker.GetRestricted())

	require.Len(t, f.observeFor(time.Minute, slowGroups(1, 0, 0.3)), 1)
	f.observeFor(minOverloadRestriction, healthy)
	require.NotEmpty(t, f.tracker.GetRestricted(), "a repetition doubles the time")
}

func TestTakeoverAvoidsAnOverloadedGroupUnlessFewOtherNodesRemain(t *testing.T) {
	countReceivers := func(lastSealed cluster.JournalID) (count int) {
		state := newOverloadFixture().state
		for id := cluster.JournalID(6); id <= lastSealed; id++ {
			state.Journals[id].State = cluster.Sealed
		}
		for id := range countTargets(Planner{OverloadedGroups: map[string]bool{"g0": true}}.Reassign(state, time.Minute)) {
			if id <= 5 {
				count++
			}
		}
		return count
	}
	require.Zero(t, countReceivers(10))
	require.Equal(t, 5, countReceivers(19))
}

func TestNodeThatIsBehindDoesNotLookLight(t *testing.T) {
	var tracker RateTracker
	start := time.Unix(1e9, 0)
	observeRate := func(elapsed, backlog time.Duration, rate float32) float32 {
		status := &pb.NodeStatus{Ranges: []uint32{0}, PointsPerSecond: []float32{rate}, BacklogMs: backlog.Milliseconds()}
		return tracker.Observe(start.Add(elapsed), 1, map[cluster.JournalID]*pb.NodeStatus{1: status}).PointsPerSecond[0]
	}
	observeRate(0, 0, 3e6)
	require.InDelta(t, 3e6, observeRate(10*time.Second, 5*time.Second, 1e6), 1)
	require.InDelta(t, 3e6, observeRate(time.Minute, 0, 1e6), 1, "the lowest window is still that of the backlog")
	require.InDelta(t, 1e6, observeRate(2*time.Minute, 0, 1e6), 1)
}
