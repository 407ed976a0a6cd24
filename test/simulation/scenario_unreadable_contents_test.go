//go:build e2e

package simulation

import (
	"testing"
	"time"
)

func TestScenarioNodesKeepTheirJournalsWhileNoneCanReadTheOlderObjects(t *testing.T) {
	runScript(t, MakeDefaultSettings(), func(c *Cluster) {
		waitForFrees(c)
		crashAllNodes(c)
		c.Sleep(50 * time.Millisecond)
		c.Bucket.IsUnreadable = map[string]bool{}
		for _, info := range c.Bucket.ListObjects("") {
			c.Bucket.IsUnreadable[info.Name] = true
		}
		c.Sleep(3 * time.Second)
		sealCount := c.counts["sealed journals"]
		c.Sleep(20 * time.Second)
		if added := c.counts["sealed journals"] - sealCount; added > 0 {
			c.Fail("no node takes itself for isolated", "%d journals were sealed", added)
		}
		c.Bucket.IsUnreadable = nil
	})
}
