//go:build e2e

package simulation

import (
	"testing"
	"time"
)

// If each node received each flush, the traffic of the config store would be quadratic in the number of nodes.
func TestScenarioFlushesCauseNoWatchTrafficToNodes(t *testing.T) {
	runScript(t, MakeDefaultSettings(), func(c *Cluster) {
		const check, flushCount, maxBytes = "a node receives no flush from the config store", 10, 1000
		c.Sleep(3 * time.Second) // The ranges are then balanced.
		if c.watchedBytes[c.Nodes[0].endpoint.Process.Name] == 0 {
			c.Fail(check, "the watch traffic of the start was not counted")
		}
		clear(c.watchedBytes)
		for range flushCount {
			waitForFlushes(c)
		}
		for _, n := range c.Nodes {
			if actual := c.watchedBytes[n.endpoint.Process.Name]; actual > maxBytes {
				c.Fail(check, "%s received %d bytes, expected at most %d", n.Name, actual, maxBytes)
			}
		}
	})
}
