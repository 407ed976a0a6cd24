package bench

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/test/bench/load"
)

func TestStepLatenciesExcludeSettlingTimesAndLaterSteps(t *testing.T) {
	writes := []load.Sample{
		{DueMs: 500, LatencyMs: 9000},
		{DueMs: 3900, LatencyMs: 700}, // The first step is settling.
		{DueMs: 4500, LatencyMs: 20},
		{DueMs: 6000, LatencyMs: 800}, // The second step is settling.
		{DueMs: 9990, LatencyMs: 60},
		{DueMs: 11_000, LatencyMs: 30},
		{DueMs: 12_500, LatencyMs: 9000},
	}
	actual := StepReport{AtMs: 1000, EndedAtMs: new(10_000.0)}
	actual.measureLatencies(writes, []StepReport{{AtMs: 5000}, {AtMs: 12_000}})
	require.Equal(t, StepReport{
		AtMs: 1000, EndedAtMs: new(10_000.0), MaxWriteStallMs: new(800.0), StallAtStartMs: new(700.0),
		StallAfterEndMs: new(50.0), SettledAckP99Ms: new(60.0),
	}, actual)
}

func TestStepThatEndsJustBeforeTheNextHasNoStallAfterItsEnd(t *testing.T) {
	actual := StepReport{AtMs: 1000, EndedAtMs: new(1990.0)}
	actual.measureLatencies([]load.Sample{{DueMs: 1500, LatencyMs: 20}}, []StepReport{{AtMs: 2000}})
	require.Equal(t, new(0.0), actual.StallAfterEndMs)
}
