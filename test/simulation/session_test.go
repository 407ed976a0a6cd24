//go:build e2e

package simulation

import (
	"testing"
	"time"

	"github.com/phasordb/phasordb/test/simulation/model"
)

func TestScenarioWriteWhoseAcknowledgementIsLostIsJournaledOnce(t *testing.T) {
	runForwardingScript(t, func(c *Cluster, client *Host, owner *Node) {
		start := c.Now()
		owner.Host.BlockLink(client, 2*time.Second)
		c.Sleep(4 * time.Second)
		if c.counts["continued sessions"] == 0 {
			c.Fail("a session continues the count of another", "none did")
		}
		isJournaled := map[model.Mutation]bool{}
		for _, write := range c.workload.streams[0].writes {
			isUnique := write.mutation.Value != 0
			if isUnique && write.sentAt > start && isJournaled[write.mutation] {
				c.Fail("no resend is journaled", "%+v is repeated at %v", write.mutation, write.position)
			}
			isJournaled[write.mutation] = true
		}
	})
}

func TestScenarioHandoffsCloseNoConnection(t *testing.T) {
	settings := MakeDefaultSettings()
	settings.NodeCount, settings.RangeCount, settings.StreamCount = 2, 32, 32
	settings.WriteInterval = 5 * time.Millisecond
	runScript(t, settings, func(c *Cluster) {
		c.Sleep(3 * time.Second) // The ranges are balanced.
		start, sessionCount, refusalCount := c.Now(), c.counts["sessions"], c.counts["writes refused as not_owner"]
		for c.counts["writes refused as not_owner"] < refusalCount+3 && c.Now() < start+5*time.Second {
			c.handOffRange()
			c.Sleep(50 * time.Millisecond)
		}
		if c.counts["writes refused as not_owner"] == refusalCount {
			c.Fail("a handoff refuses a write", "none did")
		}
		if openedCount := c.counts["sessions"] - sessionCount; openedCount > 0 {
			c.Fail("handoffs close no connection", "%d sessions were opened", openedCount)
		}
	})
}
