//go:build e2e

package simulation

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/phasordb/phasordb/internal/control/checkpoint"
)

func TestScenarioRestoreRefusesAnObjectStoreOfAnEarlierGeneration(t *testing.T) {
	runScript(t, MakeDefaultSettings(), func(c *Cluster) {
		earlier := c.Bucket.Clone()
		c.requireNoError(c.Restore(replacingRestore, time.Minute))
		c.WaitUntilServing()
		c.OperatorBucket = earlier
		requireRefusedRestore(c, "has no checkpoint of generation 1")
		c.LoseConfigStore(0)
		requireRefusedRestore(c, "has no checkpoint of generation 1")
		c.OperatorBucket = c.Bucket
		c.requireNoError(c.Restore(replacingRestore, time.Minute))
	})
}

func TestScenarioBackupsContinueAfterACompleteRestore(t *testing.T) {
	runScript(t, MakeDefaultSettings(), func(c *Cluster) {
		isAcknowledged := c.BackUpData()
		c.LoseConfigStore(0)
		c.requireNoError(c.Restore(replacingRestore, time.Minute))
		c.WaitUntilServing()
		if !isAcknowledged || !c.BackUpData() {
			c.Fail(checkBackup, "a backup failed; isAcknowledged=%v for the first", isAcknowledged)
		}
	})
}

func TestScenarioBackupsContinueAfterRestoresAndAMoveOfEveryReplica(t *testing.T) {
	runScript(t, MakeDefaultSettings(), func(c *Cluster) {
		isAcknowledged := c.BackUpData()
		c.LoseConfigStore(0)
		c.requireNoError(c.Restore(replacingRestore, time.Minute))
		makeGroupMoveScript(false)(c)
		// The copies now replace the original replicas in turn, which can get a node sealed during a backup.
		c.requireWithin(progressTimeout, checkProgress, func() string {
			if slices.ContainsFunc(c.Replicas, func(r *Replica) bool { return !r.isCompleteMember() }) {
				return "a replacement continues"
			}
			return ""
		})
		c.Sleep(2 * time.Second) // A sealed node rejoins.
		c.WaitUntilServing()
		if !isAcknowledged || !c.BackUpData() {
			c.Fail(checkBackup, "a backup failed; isAcknowledged=%v for the first", isAcknowledged)
		}
	})
}

func TestScenarioBackupsContinueAfterARestoreWithADamagedCheckpoint(t *testing.T) {
	runScript(t, MakeDefaultSettings(), func(c *Cluster) {
		isAcknowledged, config := c.BackUpData(), replacingRestore
		config.ReplicaAddresses = []string{c.checker.state.ListReplicas()[0].Address}
		c.LoseConfigStore(0)
		for _, info := range c.Bucket.ListObjects(checkpoint.Prefix) {
			c.requireNoError(c.Bucket.Objects.Put(context.Background(), info.Name, []byte("damaged")))
		}
		c.requireNoError(c.Restore(config, time.Minute))
		c.WaitUntilServing()
		if !isAcknowledged || !c.BackUpData() {
			c.Fail(checkBackup, "a backup failed; isAcknowledged=%v for the first", isAcknowledged)
		}
	})
}
