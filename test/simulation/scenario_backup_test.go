package simulation

import (
	"testing"
	"time"
)

func TestScenarioBackupsKeepOnlyWhatTheLastOneNeeds(t *testing.T) {
	runScript(t, MakeDefaultSettings(), func(c *Cluster) {
		start := c.Now()
		isAcknowledged := c.CreateSnapshot(nil)
		c.CreateSnapshot(c.drawSelection()) // It fails if one of its streams is deleted.
		for range 3 {
			c.Sleep(300 * time.Millisecond)
			isAcknowledged = isAcknowledged && c.BackUpData()
			if _, unneeded := c.verifyBackup(); !isAcknowledged || len(unneeded) > 0 {
				c.Fail("a backup deletes the unneeded objects", "isAcknowledged=%v, and %v remain", isAcknowledged, unneeded)
			}
			c.deleteOldestSnapshot()
		}
		c.UndoDeletion()
		if stall := c.GetMaxWriteLatency(start); stall > 100*time.Millisecond {
			c.Fail("snapshots, backups and undos pause no write", "writes stalled for %v", stall)
		}
	})
}
