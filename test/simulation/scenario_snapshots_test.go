//go:build e2e

package simulation

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/test/simulation/network"
	"github.com/phasordb/phasordb/test/simulation/remotestore"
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

func TestScenarioOverlappingBackupsFailOnlyWithRetryableErrors(t *testing.T) {
	runScript(t, MakeDefaultSettings(), func(c *Cluster) {
		c.Sleep(300 * time.Millisecond)
		hasEnded := false
		c.startOperation(func() {
			c.BackUpData()
			hasEnded = true
		})
		for len(c.BackupBucket.ListObjects("backup/inventory/")) == 0 {
			c.Sleep(100 * time.Microsecond)
		}
		// The requests of the first backup's copies arrive after the second one has deleted its inventory.
		const faultDuration = 20 * time.Millisecond
		for _, node := range c.Nodes {
			node.Host.DegradeObjectStore(remotestore.Conditions{MaxDelay: 2 * time.Second}, faultDuration)
		}
		c.Sleep(faultDuration)
		c.BackUpData()
		for !hasEnded {
			c.Sleep(faultDuration)
		}
	})
}

func TestScenarioCollectionWaitsForASlowSnapshot(t *testing.T) {
	settings := MakeDefaultSettings()
	settings.Node.FlushInterval = 200 * time.Millisecond
	runScript(t, settings, func(c *Cluster) {
		// A creator among these nodes waits for the other one, while the collector reaches both.
		collector := c.GetState().ListOpenJournals()[0].Node
		others := slices.DeleteFunc(slices.Clone(c.Nodes), func(n *Node) bool { return n.Name == collector })
		for range 2 {
			others[0].Host.BlockLink(others[1].Host, 1500*time.Millisecond)
			if !c.CreateSnapshot(nil) {
				c.Fail("a snapshot waits for a blocked link", "it failed")
			}
		}
	})
}

func TestScenarioBackupSucceedsAtTheLimitOfSnapshots(t *testing.T) {
	settings := MakeDefaultSettings()
	settings.ProducerCount = 1
	runScript(t, settings, func(c *Cluster) {
		for index := range cluster.MaxWholeSnapshots {
			_, err := callAnyNode(c, "snapshot create", (*nodeService).createSnapshot, &pb.CreateSnapshotRequest{Name: fmt.Sprint(index)})
			c.requireNoError(err)
		}
		c.requireNoError(c.runCommand("backup-data", time.Minute, func(ctx context.Context, endpoint *network.Endpoint) error {
			_, err := endpoint.Node(c.Nodes[0].Name).BackUpData(ctx, &pb.BackUpDataRequest{Destination: "backup"})
			return err
		}))
		c.verifyBackup()
	})
}
