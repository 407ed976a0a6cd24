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
