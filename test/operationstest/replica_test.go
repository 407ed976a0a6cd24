//go:build e2e

package operationstest

import (
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/checkpoint"
	"github.com/phasordb/phasordb/internal/dev/localcluster"
)

func (c *testCluster) startAdditional(name, template string, flags map[string]string) {
	c.t.Helper()
	require.NoError(c.t, c.StartAdditional(name, template, flags))
}

// requireExit waits until the named process has exited with text in its log, and keeps it down.
func (c *testCluster) requireExit(name, text string) {
	c.t.Helper()
	c.waitForLogEntry(name, text)
	waitUntil(c.t, name+" has exited", func() bool { return c.GetProcess(name).PID == 0 })
	c.Apply(c.Kill, name)
}

func (c *testCluster) waitUntilRebuilt(names ...string) {
	c.t.Helper()
	store := c.LoadConfigStore(c.t.Context())
	for _, name := range names {
		address := c.GetProcess(name).Address()
		waitUntil(c.t, name+" is rebuilt", func() bool {
			return slices.ContainsFunc(store.Snapshot().ListMembers("group-0"), func(member *cluster.Replica) bool {
				return member.Address == address && !member.Rebuilding
			})
		})
	}
}

// All replacements start at once, and the writes are only in the journals.
func TestReplacingEveryRunningReplicaLosesNothing(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 2})
	writes := startLoad(t, c.URL())
	replaced := c.ListNames(localcluster.RoleJournal)
	for _, name := range replaced {
		c.startAdditional(name+"-new", name, nil)
	}
	for _, name := range replaced {
		c.requireExit(name, cluster.ErrSuperseded.Error())
		c.waitUntilRebuilt(name + "-new")
	}
	writes.waitForFrames(20)
	c.Apply(c.Kill, localcluster.NodeName(1))
	writes.verify()
}

func TestReplacedReplicaThatStartsAgainIsRefused(t *testing.T) {
	t.Parallel()
	for name, keepsData := range map[string]bool{"empty replacement": false, "copied directory": true} {
		t.Run(name, func(t *testing.T) {
			c := startCluster(t, localcluster.Config{NodeCount: 2})
			writes := startLoad(t, c.URL())
			replaced := localcluster.JournalName(0, 0)
			c.Apply(c.Kill, replaced)
			if keepsData {
				copyDirectory(t, c.GetProcess(replaced).DataDirectory, filepath.Join(c.Directory, "replacement"))
			}
			c.startAdditional("replacement", replaced, nil)
			c.waitUntilRebuilt("replacement")
			c.Apply(c.Restart, replaced)
			c.requireExit(replaced, cluster.ErrSuperseded.Error())

			c.Apply(c.Kill, localcluster.JournalName(0, 1))
			writes.waitForFrames(20) // Each of these needs the replacement.
			c.Apply(c.Kill, localcluster.NodeName(1))
			writes.verify()
		})
	}
}

// The copies lack the later writes, which are only in the journals of the running replicas.
func TestStartingCopiesOfEveryRunningReplicaLosesNothing(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 2})
	writes := startLoad(t, c.URL())
	replaced := c.ListNames(localcluster.RoleJournal)
	for _, name := range replaced {
		c.Apply(c.Pause, name)
		copyDirectory(t, c.GetProcess(name).DataDirectory, filepath.Join(c.Directory, name+"-copy"))
		c.Apply(c.Resume, name)
	}
	writes.waitForFrames(50)
	for _, name := range replaced {
		c.startAdditional(name+"-copy", name, nil)
	}
	for _, name := range replaced {
		c.requireExit(name, cluster.ErrSuperseded.Error())
		c.waitUntilRebuilt(name + "-copy")
	}
	writes.waitForFrames(20)
	c.Apply(c.Kill, localcluster.NodeName(1))
	writes.verify()
}

// The object store's checkpoint names only the replaced disks, and a supervisor still restarts those.
func TestRestoreRightAfterReplacementsFindsTheNewDisks(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 2, Restart: true})
	writes := startLoad(t, c.URL())
	checkpoints, oldCheckpoints := filepath.Join(c.GetObjectDirectory(), checkpoint.Prefix), t.TempDir()
	copyDirectory(t, checkpoints, oldCheckpoints)
	for _, name := range c.ListNames(localcluster.RoleJournal) {
		c.startAdditional(name+"-new", name, nil)
		c.waitUntilRebuilt(name + "-new")
	}
	writes.waitForFrames(20)
	c.destroyCoordinators()
	copyDirectory(t, oldCheckpoints, checkpoints)
	c.requireCompleteRestore()
	writes.verify()
}

func TestRestoreDoesNotWaitForTheAddressOfAReplacedDisk(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 2, Restart: true})
	writes := startLoad(t, c.URL())
	checkpoints, oldCheckpoints := filepath.Join(c.GetObjectDirectory(), checkpoint.Prefix), t.TempDir()
	copyDirectory(t, checkpoints, oldCheckpoints)
	require.NoError(t, c.ReplaceReplica(t.Context(), localcluster.JournalName(0, 0)))
	c.waitUntilRebuilt(localcluster.ReplacementName(localcluster.JournalName(0, 0)))
	c.destroyCoordinators()
	copyDirectory(t, oldCheckpoints, checkpoints)
	c.requireCompleteRestore("--replica-timeout", "1h")
	writes.verify()
}
