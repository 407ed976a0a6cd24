package rules

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/selection"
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

func TestNameThatEndsInAStreamWithItsOwnIDIsAnotherStream(t *testing.T) {
	const id = "0f8fad5b-d9cb-469f-a165-70867728950e"
	rule := Rule{Expression: `"{stream}" + "pu/{stream}" + "other@` + id + `"`, Store: "sum/{stream}"}
	output, _, names := rule.expandTemplates(series.Named("pmu/V@" + id))
	require.Equal(t, []string{"sum/pmu/V_" + id, "pmu/V@" + id, "pu/pmu/V_" + id, "other@" + id}, append([]string{output}, names...))
}

// Each pair is an output and its input. The instances of for_each have upper-case outputs.
func TestCycleOmitsOnlyItsInstancesOfForEach(t *testing.T) {
	p := &planner{writers: map[series.StreamID]*instance{}}
	for _, pair := range []string{"AA", "Bx", "cD", "De", "ec", "FG", "GF"} {
		added := &instance{rule: &Rule{}, output: series.Named(pair[:1]), referencedIDs: []series.StreamID{series.IDFromName(pair[1:])}}
		if pair[0] < 'a' {
			added.rule.ForEach = &selection.Selection{}
		}
		p.instances, p.writers[added.output.ID] = append(p.instances, added), added
	}
	require.NoError(t, p.sortInstances())
	var kept string
	for _, planned := range p.instances {
		if planned.problem == nil {
			kept += planned.output.Name
		} else {
			require.ErrorContains(t, planned.problem, "cycle")
		}
	}
	require.Len(t, p.instances, 7)
	require.ElementsMatch(t, []rune("Bce"), []rune(kept))
	require.Less(t, strings.Index(kept, "c"), strings.Index(kept, "e"))
}
