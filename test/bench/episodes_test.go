package bench

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/test/bench/load"
	"github.com/phasordb/phasordb/test/bench/workload"
	"github.com/phasordb/phasordb/test/faultplan"
)

// newCrashSchedule returns a crash of each of nodes for 1 s, at 10 s, 20 s and so on.
func newCrashSchedule(nodes ...string) *faultplan.Schedule {
	cluster := workload.Cluster{Nodes: 8, NodesPerHost: 2, Racks: 3}
	schedule := &faultplan.Schedule{Topology: cluster.GetTopology(), Control: 10 * time.Second, Recovery: 9 * time.Second}
	for _, node := range nodes {
		crash := faultplan.Fault{Kind: faultplan.KindCrash, Target: node, Targets: []string{node}, Interval: faultplan.Interval{End: time.Second}}
		schedule.Episodes = append(schedule.Episodes, faultplan.Episode{Faults: []faultplan.Fault{crash}})
	}
	return schedule
}

func TestEpisodeIncludesItsRecoveryAndTheCallsInFlight(t *testing.T) {
	writes := []load.Sample{
		{DueMs: 5000, LatencyMs: 20}, {DueMs: 10_000, LatencyMs: 100}, {DueMs: 19_000, LatencyMs: 300}, {DueMs: 19_700, LatencyMs: 700},
	}
	takeovers := []TakeoverReport{{Node: "node-0", AtMs: 10_050}, {Node: "node-0", AtMs: 20_050}, {Node: "node-2", AtMs: 20_050}}
	actual := newScheduleReport(newCrashSchedule("node-0", "node-2"), load.Results{Writes: writes}, takeovers, maxClockSkewMs)
	require.Equal(t, []float64{20, 300, 700}, []float64{actual.ControlMaxWriteStallMs, actual.Episodes[0].MaxWriteStallMs, actual.Episodes[1].MaxWriteStallMs})
	require.Equal(t, []string{"node-0"}, actual.Episodes[1].HealthyNodesSealed)
	require.Equal(t, 1, actual.HealthySealCount)
}

func TestLaterFaultExcusesNoSealWithoutClockSkew(t *testing.T) {
	takeovers := []TakeoverReport{{Node: "node-2", AtMs: 19_900}}
	actual := newScheduleReport(newCrashSchedule("node-0", "node-2"), load.Results{}, takeovers, 0)
	require.Equal(t, []string{"node-2"}, actual.Episodes[0].HealthyNodesSealed)
}

func TestMergedReportHasTheWorstShardOfEachEpisode(t *testing.T) {
	newShard := func(firstMs, secondMs float32) *ScheduleReport {
		writes := []load.Sample{{DueMs: 10_000, LatencyMs: firstMs}, {DueMs: 20_000, LatencyMs: secondMs}}
		return newScheduleReport(newCrashSchedule("node-0", "node-2"), load.Results{Writes: writes}, nil, 0)
	}
	actual := newShard(200, 10)
	require.NoError(t, actual.MergeShard(newShard(20, 500)))
	require.Equal(t, []float64{200, 500}, []float64{actual.EpisodeStallP50Ms, actual.EpisodeStallP95Ms})

	other := newScheduleReport(newCrashSchedule("node-0", "node-4"), load.Results{}, nil, 0)
	require.ErrorContains(t, actual.MergeShard(other), "different schedules")
}
