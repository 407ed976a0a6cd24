//go:build e2e

package simulation

import (
	"testing"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
)

func TestScenarioRestoreKeepsTheRetainedJournals(t *testing.T) {
	runWithTwoStores(t, "the restored store is then lost", func(c *Cluster, absent, restored *SiteStore) {
		c.InterruptStore(absent, 2*time.Minute, false, c.Hosts...)
		c.WaitForStore(absent, cluster.StoreAbsent)
		waitForFrees(c)
		c.FindOwner(c.workload.streams[0].rangeIndex).Crash(time.Second)
		c.Sleep(2 * time.Second)
		waitForFrees(c)
		c.LoseConfigStore(0)
		c.requireNoError(c.Restore(replacingRestore, time.Minute))
		waitForFrees(c)
		c.Sleep(rollbackTimeout)

		c.isRestoring = true
		crashAllNodes(c)
		c.LoseConfigStore(0)
		c.Sleep(50 * time.Millisecond)
		restored.Empty()
		restored.isDamaged, c.Bucket = true, absent.Bucket
		c.InterruptStore(absent, 0, false, c.Hosts...)
		acceptingRestore := replacingRestore
		acceptingRestore.AcceptsDataLoss = true
		c.requireNoError(c.Restore(acceptingRestore, time.Minute))
		c.isRestoring = false
	})
}
