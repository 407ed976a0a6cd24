package simulation

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSeedsWithHTTPClients(t *testing.T) {
	totals := map[string]int{}
	runSeeds(t, *firstSeed, max(*seedCount/5, 1), func(seed uint64) Scenario {
		return Scenario{DrawScenario(seed).Settings, func(c *Cluster) {
			c.StartHTTPClients()
			c.InjectRandomFaults()
		}}
	}, totals)
	t.Logf("%d %s", totals[countLateAttempts], countLateAttempts)
	require.Positive(t, totals[countLateAttempts])
}
