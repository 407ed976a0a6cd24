package bench

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/test/bench/load"
	"github.com/phasordb/phasordb/test/bench/workload"
)

func TestRecoveryRunsFromTheEndOfTheBacklogUntilLatencyStaysNormal(t *testing.T) {
	var writes []load.Sample
	for second, latencyMs := range []float32{500, 2500, 1500, 900, 10, 50, 10, 10, 10, 10, 10} {
		writes = append(writes, load.Sample{DueMs: uint32(1000 * second), LatencyMs: latencyMs, NewPointCount: 90})
	}
	const second = workload.Duration(time.Second)
	phases := []workload.Phase{{Load: 3, Duration: 2 * second}, {Load: 0.5, Duration: 9 * second}}
	actual := Report{BaselineAckP99Ms: new(10.0)}
	actual.reportPhases(phases, writes)
	require.Equal(t, []PhaseReport{
		{AtMs: 0, Load: 3, PointsPerSecond: 45, AckP50Ms: 500, AckP99Ms: 2500},
		{AtMs: 2000, Load: 0.5, PointsPerSecond: 100, AckP50Ms: 10, AckP99Ms: 1500},
	}, actual.Phases)
	require.Equal(t, new(3000.0), actual.BacklogEndedAtMs)
	require.Equal(t, new(3000.0), actual.OverloadRecoveryMs)

	truncated := Report{BaselineAckP99Ms: new(10.0)}
	truncated.reportPhases(phases, writes[:len(writes)-1])
	require.Nil(t, truncated.OverloadRecoveryMs)
}
