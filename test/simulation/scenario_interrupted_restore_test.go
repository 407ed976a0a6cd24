//go:build e2e

package simulation

import (
	"testing"
	"time"

	"github.com/phasordb/phasordb/internal/control/restore"
)

func TestScenarioRepeatedRestoreReportsTheLossThatAnInterruptedOneAccepted(t *testing.T) {
	runScript(t, MakeDefaultSettings(), func(c *Cluster) {
		c.requireNoError(c.SetRetention(c.Nodes[0], time.Hour))
		lost := c.Replicas[0]
		lost.Disable()
		lost.Crash(0)
		lost.EmptyDisk()
		c.LoseConfigStore(0)
		config := replacingRestore
		config.AcceptsDataLoss = true
		// A command that is killed just before its report does not delete this object.
		var lossObject string
		var content []byte
		config.ReportResult = func(*restore.Result) {
			for _, info := range c.Bucket.ListObjects("unreported-loss") {
				lossObject = info.Name
				content, _ = c.Bucket.Objects.ReadAt(t.Context(), info.Name, 0, int(info.Size))
			}
		}
		c.requireNoError(c.Restore(config, time.Minute))
		c.requireNoError(c.Bucket.Objects.Put(t.Context(), lossObject, content))
		lost.Enable()
		c.WaitUntilServing()
		waitForFlushes(c)
		c.LoseConfigStore(0)
		requireRefusedRestore(c, "accepted by an interrupted restore")

		var reported restore.Result
		config.ReportResult = func(result *restore.Result) { reported = *result }
		c.requireNoError(c.Restore(config, time.Minute))
		if len(reported.Risks) == 0 || reported.DisabledRetention != time.Hour {
			c.Fail("the repeated restore reports the loss", "Risks=%q, DisabledRetention=%v", reported.Risks, reported.DisabledRetention)
		}
		c.WaitUntilServing()
		c.LoseConfigStore(0)
		c.requireNoError(c.Restore(replacingRestore, time.Minute))
	})
}
