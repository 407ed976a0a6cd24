//go:build e2e

package simulation

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/platform/vfs/memfs"
	"github.com/phasordb/phasordb/test/expectedfailure"
	"github.com/phasordb/phasordb/test/simulation/remotestore"
)

// With less free space, a replica has no quota, refuses appends, or writes no segment file.
const (
	minQuotaFreeBytes   = 32 << 20
	minAppendFreeBytes  = 16 << 20
	minRewriteFreeBytes = 8 << 20
)

// makeFullDiskSettings keeps a record in flight on most nodes.
func makeFullDiskSettings() Settings {
	settings := MakeDefaultSettings()
	settings.WriteInterval = 10 * time.Millisecond
	settings.Replica.SpaceReserveBytes = 64 << 10
	return settings
}

// fillDisk is another program that takes all but freeBytes of the disk.
func (r *Replica) fillDisk(freeBytes int64) {
	r.cluster.Log("the disk of %s has %d free bytes", r.Name, freeBytes)
	r.disk.SetCapacity(r.disk.UsedBytes() + freeBytes)
}

func restoreDiskSpace(c *Cluster) {
	for _, r := range c.Replicas {
		r.disk.SetCapacity(memfs.DefaultCapacity)
	}
}

func failObjectStore(c *Cluster, outage time.Duration) {
	for _, node := range c.Nodes {
		node.Host.DegradeObjectStore(remotestore.Conditions{FailureProbability: 1}, outage)
	}
}

// getStatus returns nil while r starts.
func (r *Replica) getStatus() *pb.ReplicaStatus {
	status, _ := r.component.GetReplicaStatus(context.Background(), &pb.GetReplicaStatusRequest{})
	return status
}

func waitUntilFreed(c *Cluster, r *Replica) {
	c.requireWithin(reclamationTimeout, checkReclamation, func() string {
		if status := r.getStatus(); status == nil || status.Usage.UsedBytes > 0 {
			return r.Name + " has not freed its records"
		}
		return ""
	})
}

func TestScenarioRecordInFlightDoesNotBlockTheFlushOfAFullJournal(t *testing.T) {
	runScript(t, makeFullDiskSettings(), func(c *Cluster) {
		c.Replicas[0].fillDisk(minAppendFreeBytes / 2)
		c.Sleep(time.Second)
		c.Replicas[1].Disable()
		c.Replicas[1].Crash(0)
		waitUntilFreed(c, c.Replicas[2])
		waitUntilFreed(c, c.Replicas[0])
		c.Replicas[1].Enable()
		restoreDiskSpace(c)
	})
}

func TestScenarioDisksWithoutFreeSpaceRestartSealReplayAndFree(t *testing.T) {
	runScript(t, makeFullDiskSettings(), func(c *Cluster) {
		failObjectStore(c, 6*time.Second)
		c.Sleep(2 * time.Second)
		for _, r := range c.Replicas {
			r.fillDisk(0)
		}
		c.Replicas[0].Crash(0)
		c.Sleep(time.Second)
		c.FindOwner(c.drawRange().Index).Crash(0)
		for _, r := range c.Replicas {
			waitUntilFreed(c, r)
		}
		restoreDiskSpace(c)
	})
}

func TestScenarioSmallDiskFillsWhileTheMajorityServes(t *testing.T) {
	runScript(t, makeFullDiskSettings(), func(c *Cluster) {
		failObjectStore(c, 8*time.Second)
		c.Replicas[0].fillDisk(4 << 10)
		c.Sleep(5 * time.Second)
		c.Replicas[0].Crash(0)
		c.WaitUntilServing()
		c.Sleep(3 * time.Second)
		restoreDiskSpace(c)
	})
}

func TestScenarioNodesFlushForTheSmallestDiskOfTheirGroup(t *testing.T) {
	settings := makeFullDiskSettings()
	settings.NodeCount, settings.Node.FlushInterval = 1, 20*time.Second
	settings.WriteInterval = 50 * time.Millisecond
	settings.Replica.SpaceReserveBytes = -1
	runScript(t, settings, func(c *Cluster) {
		c.Replicas[0].fillDisk(minQuotaFreeBytes + 16<<10)
		waitForFlushes(c)
		firstFlushTime := c.Now()
		waitForFlushes(c)
		if gap := c.Now() - firstFlushTime; gap < 8*time.Second || gap > 15*time.Second {
			c.Fail("the small disk causes a flush every 10 s", "the gap is %v", gap)
		}
		restoreDiskSpace(c)
	})
}

func TestScenarioReplicaStartsOnADiskThatFillsJustAfterItsLastRecordIsFreed(t *testing.T) {
	runScript(t, makeFullDiskSettings(), func(c *Cluster) {
		// A majority without a quota makes the nodes flush, and refuse further writes.
		c.Replicas[1].fillDisk(minAppendFreeBytes)
		c.Replicas[2].fillDisk(minAppendFreeBytes)
		emptied := c.Replicas[0]
		c.requireWithin(reclamationTimeout, checkReclamation, func() string {
			if status := emptied.getStatus(); status.Usage.UsedBytes > 0 || status.LogBytes > 0 {
				return emptied.Name + " has not deleted its log"
			}
			return ""
		})
		c.Sleep(time.Second)
		emptied.fillDisk(0)
		emptied.Crash(0)
		c.Sleep(3 * time.Second)
		restoreDiskSpace(c)
	})
}

func TestScenarioDisksFillAtRandomDuringCrashes(t *testing.T) {
	runScript(t, makeFullDiskSettings(), func(c *Cluster) {
		for range 12 {
			freeBytes := choose[int64](c.random, 0, 0, minRewriteFreeBytes, minAppendFreeBytes, minQuotaFreeBytes, memfs.DefaultCapacity)
			c.drawReplica().fillDisk(max(freeBytes-c.Settings.Replica.SpaceReserveBytes/2, 0) + c.random.Int64N(4<<10))
			if c.loop.DrawChance(0.3) {
				c.crashServer(choose(c.random, c.drawNode().Server, c.Replicas[0].Server), 0.3)
			}
			c.Sleep(c.loop.DrawDuration(0, time.Second))
		}
		restoreDiskSpace(c)
	})
}

// runWithoutSpaceReserve returns the violation of script, on disks that have no free byte and no space reserve.
func runWithoutSpaceReserve(script func(*Cluster)) error {
	return findViolation(func(c *Cluster) {
		failObjectStore(c, 6*time.Second)
		c.Sleep(3 * time.Second)
		for _, r := range c.Replicas {
			r.disk.SetCapacity(0)
		}
		script(c)
		restoreDiskSpace(c)
	})
}

func TestScenarioReplicaStartsOnAFullDiskWithoutASpaceReserve(t *testing.T) {
	err := runWithoutSpaceReserve(func(c *Cluster) {
		c.Replicas[0].Crash(0)
		c.Sleep(5 * time.Second)
		if !c.Replicas[0].isCompleteMember() {
			c.Fail("the replica starts", "%s is not ready", c.Replicas[0].Name)
		}
	})
	require.NoError(t, err)
}

func TestKnownIssueFullDisksWithoutASpaceReserveStayFull(t *testing.T) {
	err := runWithoutSpaceReserve(func(c *Cluster) { waitUntilFreed(c, c.Replicas[0]) })
	expectedfailure.RequireFailure(t, err, "has not freed its records")
}
