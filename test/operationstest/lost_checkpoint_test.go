//go:build e2e

package operationstest

import (
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/dev/localcluster"
)

func TestReplicasWithDamagedCheckpointsDoNotServeAConfigStoreThatWentBackward(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 1, Restart: true})
	writes, replicas := startLoad(t, c.URL()), c.ListNames(localcluster.RoleJournal)
	c.waitUntilHealthy(coordinators...)
	oldDisks := c.snapshotDisks(coordinators...)
	writes.waitForFrames(20)
	c.flushAndWaitForCheckpoint(writes)
	c.Apply(c.Kill, c.ListNames()...)
	for name, oldDisk := range oldDisks {
		copyDirectory(t, oldDisk, c.GetProcess(name).DataDirectory)
	}
	for _, name := range replicas {
		require.NoError(t, os.Truncate(filepath.Join(c.GetProcess(name).DataDirectory, "checkpoint"), 100))
	}
	c.Apply(c.Restart, slices.Concat(coordinators, replicas)...)
	waitUntil(t, "a majority of the replicas waits", func() bool {
		isWaiting := func(name string) bool { return c.CountLogEntries(name, "has lost its checkpoint") > 0 }
		return len(slices.DeleteFunc(slices.Clone(replicas), isWaiting)) <= 1
	})
	_, err := c.runRestore("--replace", "--accept-data-loss")
	require.NoError(t, err)
	c.Apply(c.Restart, localcluster.NodeName(0))
	writes.verify()
}
