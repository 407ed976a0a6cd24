package rules

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/series"
)

func TestChangedTagOfAResultReplacesThePlan(t *testing.T) {
	buildRegionPlan := func(region string) *plan {
		return &plan{instances: []*instance{{output: series.Stream{Tags: map[string]string{"region": region}}}}}
	}
	require.True(t, buildRegionPlan("north").isEquivalent(buildRegionPlan("north")))
	require.False(t, buildRegionPlan("north").isEquivalent(buildRegionPlan("south")))
}

// Without a unit, the tag quantity decides whether the tag scale applies.
func TestTagQuantityOfAScaledInputChangesTheFingerprint(t *testing.T) {
	computeFingerprint := func(tags map[string]string) uint64 {
		input := series.Named("pmu/line_MAG")
		input.Tags = tags
		p := &planner{catalog: &catalog{modelSource{}, map[series.StreamID]*series.Stream{input.ID: &input}}}
		planned := &instance{rule: &Rule{Name: "copy", Store: "out"}, expression: `"pmu/line_MAG"`, output: series.Named("out")}
		require.NoError(t, p.compileExpression(t.Context(), planned))
		require.NoError(t, p.assignStatuses(t.Context(), planned, false))
		return planned.fingerprint
	}
	require.NotEqual(t, computeFingerprint(map[string]string{"scale": "2"}), computeFingerprint(map[string]string{"scale": "2", "quantity": "voltage"}))
	require.Equal(t, computeFingerprint(nil), computeFingerprint(map[string]string{"quantity": "voltage"}), "the upgrade computes no other stream again")
}
