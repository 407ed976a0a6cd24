//go:build e2e

package simulation

import (
	"bytes"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/control/configstore"
	"github.com/phasordb/phasordb/internal/journal/diskid"
	"github.com/phasordb/phasordb/internal/platform/vfs"
	"github.com/phasordb/phasordb/internal/platform/vfs/memfs"
	"github.com/phasordb/phasordb/test/expectedfailure"
)

// revertAndEmptyDisks kills the nodes after writes that only the first two replicas have. The first returns
// with a copy of its disk from before its last start, and the second with an empty disk.
func revertAndEmptyDisks(c *Cluster) (original *memfs.Disk) {
	reverted, emptied, lagging := c.Replicas[0], c.Replicas[1], c.Replicas[2]
	c.Sleep(time.Second)
	reverted.oldDisk = reverted.disk.Clone()
	reverted.Crash(0)
	c.Sleep(2 * time.Second)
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
		original, reverted := revertAndEmptyDisks(c), c.Replicas[0]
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

// readDurableState returns all that outlasts a crash of every server: the replicas' files, the objects and the config store.
func readDurableState(t *testing.T, c *Cluster) map[string][]byte {
	state := map[string][]byte{"config store": configstore.EncodeCheckpoint(c.GetState())}
	for _, r := range c.Replicas {
		directory, err := r.disk.Clone().Open()
		require.NoError(t, err)
		files, err := directory.List()
		require.NoError(t, err)
		for _, name := range files {
			state[r.Name+"/"+name], err = vfs.ReadFile(directory, name)
			require.NoError(t, err)
		}
	}
	for object, err := range c.Bucket.Objects.List(t.Context(), "") {
		require.NoError(t, err)
		state[object.Name], err = c.Bucket.Objects.ReadAt(t.Context(), object.Name, 0, int(object.Size))
		require.NoError(t, err)
	}
	return state
}

// Two histories leave the same bytes. In one, a single disk fails, so the takeover must end. In the other, a second
// disk returns as a copy, so that takeover loses writes. See journal/decisions/reverted-majority.md.
func TestKnownIssueLostDiskAndACopyFromTheLastStartLookLikeOneLostDisk(t *testing.T) {
	t.Parallel()
	var copyDelay time.Duration
	runHistory := func(writesAfterCopy bool) (state map[string][]byte, hasNewWrite bool, violation error) {
		violation = findViolation(func(c *Cluster) {
			copied, emptied, lagging := c.Replicas[0], c.Replicas[1], c.Replicas[2]
			c.Sleep(time.Second)
			c.workload.isIngestStopped = true
			c.Sleep(time.Second)
			lagging.Crash(15 * time.Second)
			c.Sleep(12*time.Second + copyDelay)
			failObjectStore(c, time.Second)
			copied.oldDisk, c.workload.isIngestStopped = copied.disk.Clone(), !writesAfterCopy
			previousCount := c.counts["acknowledged writes"]
			c.Sleep(100 * time.Millisecond)
			hasNewWrite = c.counts["acknowledged writes"] > previousCount
			for _, node := range c.Nodes {
				node.Crash(time.Second)
			}
			copied.Crash(time.Second)
			emptied.Crash(time.Second)
			if emptied.EmptyDisk(); writesAfterCopy {
				copied.revertDisk()
			}
			state, c.workload.isIngestStopped = readDurableState(t, c), false
			c.Sleep(8 * time.Second)
		})
		return state, hasNewWrite, violation
	}
	actual, hasNewWrite, violation := runHistory(true)
	for !hasNewWrite && copyDelay < time.Second { // The producers write at random times, so 100 ms can pass without a write.
		copyDelay += 100 * time.Millisecond
		actual, hasNewWrite, violation = runHistory(true)
	}
	require.True(t, hasNewWrite)
	expectedfailure.RequireFailure(t, violation, checkEnd)
	expected, hasNewWrite, violation := runHistory(false)
	require.False(t, hasNewWrite)
	require.NoError(t, violation)
	require.Equal(t, slices.Sorted(maps.Keys(expected)), slices.Sorted(maps.Keys(actual)))
	for name := range expected {
		require.True(t, bytes.Equal(expected[name], actual[name]), "the histories differ in %s", name)
	}
}

// The nodes keep running, but have discarded the writes that only the two lost disks had. See journal/decisions/spilled-buffers.md.
func TestKnownIssueSpilledWritesAreLostWithAMajorityOfTheDisks(t *testing.T) {
	t.Parallel()
	expectedfailure.RequireFailure(t, findScriptViolation(makeSpillSettings(), func(c *Cluster) {
		const outageTime = 15 * time.Second
		waitForFlushes(c)
		c.Replicas[2].Crash(outageTime)
		c.degradeStoreOnAllHosts(storeOutages["requests fail"], outageTime)
		c.Sleep(outageTime - time.Second)
		for _, replica := range c.Replicas[:2] {
			replica.Crash(time.Second)
			replica.EmptyDisk()
		}
		c.Sleep(10 * time.Second)
	}), checkProgress)
}
