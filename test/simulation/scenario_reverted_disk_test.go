//go:build e2e

package simulation

import (
	"testing"
	"time"

	"github.com/phasordb/phasordb/internal/journal/diskid"
	"github.com/phasordb/phasordb/internal/platform/vfs/memfs"
	"github.com/phasordb/phasordb/test/expectedfailure"
)

// revertAndEmptyDisks kills the nodes after writes that only the first two replicas have. The first returns
// with a copy of its disk from before those writes, and the second with an empty disk.
func revertAndEmptyDisks(c *Cluster, restartsAfterCopy bool) (original *memfs.Disk) {
	reverted, emptied, lagging := c.Replicas[0], c.Replicas[1], c.Replicas[2]
	c.Sleep(time.Second)
	reverted.oldDisk = reverted.disk.Clone()
	if restartsAfterCopy {
		reverted.Crash(0)
		c.Sleep(2 * time.Second)
	}
	c.WaitUntilServing()
	lagging.Crash(3 * time.Second)
	failObjectStore(c, 2*time.Second)
	c.Sleep(time.Second)
	for _, node := range c.Nodes {
		node.Crash(time.Second)
	}
	reverted.Crash(c.loop.DrawDuration(0, time.Second))
	emptied.Crash(c.loop.DrawDuration(0, time.Second))
	original = reverted.disk
	reverted.revertDisk()
	emptied.EmptyDisk()
	c.Sleep(8 * time.Second)
	return original
}

func TestScenarioTakeoverWaitsWithALostDiskAndACopyFromAnEarlierStart(t *testing.T) {
	runScript(t, MakeDefaultSettings(), func(c *Cluster) {
		original, reverted := revertAndEmptyDisks(c, true), c.Replicas[0]
		directory, err := original.Open()
		c.requireNoError(err)
		c.requireNoError(diskid.Remove(directory))
		c.requireNoError(directory.Close())
		reverted.Crash(0)
		reverted.disk = original
		c.Sleep(3 * time.Second)
		_, err = reverted.component.Attest(t.Context(), nil)
		c.requireNoError(err)
	})
}

func TestScenarioTakeoverWaitsWithALostDiskAndACopyFromTheLastStart(t *testing.T) {
	t.Parallel()
	expectedfailure.RequireFailure(t, findViolation(func(c *Cluster) { revertAndEmptyDisks(c, false) }), checkEnd)
}
