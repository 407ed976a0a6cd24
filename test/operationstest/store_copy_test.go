//go:build e2e

package operationstest

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/cluster"
	"github.com/phasordb/phasordb/internal/control/checkpoint"
	"github.com/phasordb/phasordb/internal/control/configstore"
	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/internal/pb/pbconnect"
	"github.com/phasordb/phasordb/internal/platform/transport"
	"github.com/phasordb/phasordb/internal/storage/objectstore/directory"
	"github.com/phasordb/phasordb/test/clustertest"
)

func (c *testCluster) flushNodes() {
	c.t.Helper()
	for _, process := range c.Processes(localcluster.RoleNode) {
		service := transport.NewClient(transport.NewDialer(nil, ""), process.Address(), pbconnect.NewNodeServiceClient)
		_, err := service.Flush(c.t.Context(), &pb.FlushRequest{})
		require.NoError(c.t, err)
	}
}

// flushAndWaitForCheckpoint returns the number of frames that the object store alone then holds.
func (c *testCluster) flushAndWaitForCheckpoint(writes *load) int64 {
	c.t.Helper()
	frameCount := writes.frameCount.Load()
	c.waitUntilReady()
	c.flushNodes()
	flushed := c.LoadConfigStore(c.t.Context()).Snapshot()
	waitUntil(c.t, "a checkpoint has the flush", func() bool { return c.checkSavedFlushes(flushed) == nil })
	return frameCount
}

// checkSavedFlushes fails unless the newest checkpoint has the flushes of a state.
func (c *testCluster) checkSavedFlushes(flushed *cluster.State) error {
	objects, err := directory.Open(c.GetObjectDirectory())
	require.NoError(c.t, err)
	entries, _ := checkpoint.List(c.t.Context(), objects)
	newest, _ := checkpoint.FindNewest(entries)
	saved, err := checkpoint.Read(c.t.Context(), objects, newest)
	if err == nil && !slices.EqualFunc(saved.Ranges, flushed.Ranges, func(a, b *cluster.Range) bool { return !a.Flushed.Before(b.Flushed) }) {
		return errors.New("the newest checkpoint lacks a committed flush")
	}
	return err
}

// snapshotObjects returns a point-in-time copy of the object store.
func (c *testCluster) snapshotObjects() string {
	c.t.Helper()
	snapshot, nodes := filepath.Join(c.t.TempDir(), "objects"), c.ListNames(localcluster.RoleNode)
	c.Apply(c.Kill, nodes...)
	copyDirectory(c.t, c.GetObjectDirectory(), snapshot)
	c.Apply(c.Restart, nodes...)
	c.waitUntilReady()
	return snapshot
}

// requireFirstFrames requires that the cluster at url has at least the first frameCount frames.
func (l *load) requireFirstFrames(url string, frameCount int64) {
	l.t.Helper()
	for column, actual := range (&load{t: l.t, url: url, ids: l.ids}).readStreams() {
		require.GreaterOrEqual(l.t, int64(len(actual.Times)), frameCount, "stream %d", column)
		for timestamp := range frameCount {
			require.Equal(l.t, computeValue(column, timestamp), actual.Values[timestamp], "stream %d", column)
		}
	}
}

func TestNodeOnACopyOfTheObjectStoreIsRefused(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 1})
	writes, original := startLoad(t, c.URL()), localcluster.NodeName(0)
	flags := map[string]string{"--object-store": localcluster.FileURL(c.snapshotObjects())}
	writes.waitForFrames(10)
	c.flushNodes()
	c.Apply(c.Kill, original)
	c.startAdditional("outdated", original, flags)
	c.requireExit("outdated", "lacks the last flush")
	c.Apply(c.Restart, original)
	writes.verify()
	c.waitUntilReady() // Queries do not wait for the replay, whose flush would make the copy outdated.

	current := filepath.Join(t.TempDir(), "objects")
	waitUntil(t, "a copy meets no deletion", func() bool {
		return os.RemoveAll(current) == nil && os.CopyFS(current, os.DirFS(c.GetObjectDirectory())) == nil
	})
	c.startAdditional("current", original, map[string]string{"--object-store": localcluster.FileURL(current)})
	c.requireExit("current", "does not see an object that this node has written")
}

func TestInterruptedCopyWithTheNewestCheckpointIsRefused(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 1})
	writes, original := startLoad(t, c.URL()), localcluster.NodeName(0)
	writes.waitForFrames(10)
	c.flushAndWaitForCheckpoint(writes)
	store := c.LoadConfigStore(t.Context())
	waitUntil(t, "the location of the object store is recorded", func() bool {
		locations, err := store.ListStoreLocations(t.Context())
		return err == nil && len(locations) == 1
	})
	c.Apply(c.Kill, original)
	c.requireRefusalOfACopyWithoutRoots(t)
	c.Apply(c.Restart, original)
	writes.verify()
}

func TestInterruptedCopyIsRefusedAtTheFirstStartAfterARestore(t *testing.T) {
	requireRefusalAfterRestore(t, func(c *testCluster) (string, error) { return c.runRestore("--replace") })
}

func TestInterruptedCopyIsRefusedAfterAnAcceptedLossOfNoRoot(t *testing.T) {
	requireRefusalAfterRestore(t, func(c *testCluster) (string, error) {
		require.NoError(t, os.WriteFile(filepath.Join(c.GetObjectDirectory(), "unreported-loss"), []byte("damaged"), 0o600))
		output, err := c.runRestore("--replace", "--accept-data-loss")
		require.Contains(t, output, "Acknowledged writes may be missing")
		return output, err
	})
}

func requireRefusalAfterRestore(t *testing.T, runRestore func(*testCluster) (string, error)) {
	c := startCluster(t, localcluster.Config{NodeCount: 1, Restart: true})
	writes, original := startLoad(t, c.URL()), localcluster.NodeName(0)
	writes.waitForFrames(10)
	c.flushAndWaitForCheckpoint(writes)
	c.Apply(c.Kill, original)
	_, err := runRestore(c)
	require.NoError(t, err)
	c.requireRefusalOfACopyWithoutRoots(t)
	c.Apply(c.Restart, original)
	writes.verify()
}

func (c *testCluster) requireRefusalOfACopyWithoutRoots(t *testing.T) {
	state, err := c.LoadConfigStore(t.Context()).ReadState(t.Context())
	require.NoError(t, err)
	incomplete := t.TempDir()
	objects, err := directory.Open(incomplete)
	require.NoError(t, err)
	require.NoError(t, checkpoint.Save(t.Context(), objects, state))
	c.startAdditional("incomplete", localcluster.NodeName(0), map[string]string{"--object-store": localcluster.FileURL(incomplete)})
	c.requireExit("incomplete", "lacks the last flush")
}

func TestRestoreOpensAnOlderSnapshotOfTheObjectStore(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 2, Restart: true, ExtraArgs: frequentFlushes})
	writes, nodes := startLoad(t, c.URL()), c.ListNames(localcluster.RoleNode)
	frameCount := c.flushAndWaitForCheckpoint(writes)
	snapshot := c.snapshotObjects()
	writes.waitForFrames(200)
	c.Apply(c.Kill, nodes...)
	copyDirectory(t, snapshot, c.GetObjectDirectory())
	checkpoints := slices.DeleteFunc(c.listObjects("checkpoints/*"), func(path string) bool { return strings.Contains(filepath.Base(path), ".") })
	objects := c.listObjects("*/*")

	c.destroyCoordinators()
	c.requireRefusedRestore("lacks the last flushes")
	require.Equal(t, objects, c.listObjects("*/*"), "a refused restore changes no object")
	_, err := c.runRestore("--accept-data-loss")
	require.NoError(t, err)
	c.Apply(c.Restart, nodes...)
	writes.waitForFrames(10)
	c.flushAndWaitForCheckpoint(writes) // Garbage collection is suspended, and checkpoints are not.
	writes.requireFirstFrames(c.URL(), frameCount)
	require.Subset(t, c.listObjects("checkpoints/*"), checkpoints)
}

// startSpareConfigStore returns the address of an empty config store.
func (c *testCluster) startSpareConfigStore() string {
	c.t.Helper()
	c.startAdditional("spare", coordinators[0], nil)
	c.waitUntilHealthy("spare")
	args := c.GetProcess("spare").Args
	return args[slices.Index(args, "--etcd-listen")+1]
}

func TestOnlyACopyOfTheObjectStoreIsRestoredBesideTheRunningCluster(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 1, ExtraArgs: frequentFlushes})
	writes := startLoad(t, c.URL())
	frameCount := c.flushAndWaitForCheckpoint(writes)
	copyURL, spare := localcluster.FileURL(c.snapshotObjects()), c.startSpareConfigStore()
	restoreToSpare := func(storeURL string) (string, error) {
		output, err := exec.CommandContext(t.Context(), clustertest.Binary(t), "restore", "--etcd", spare, "--object-store", storeURL,
			"--replica-timeout", "3s", "--accept-data-loss").CombinedOutput()
		return string(output), err
	}
	output, err := restoreToSpare(localcluster.FileURL(c.GetObjectDirectory()))
	require.Error(t, err)
	require.Contains(t, output, "uses this object store with another config store")
	require.Empty(t, c.listObjects("checkpoints/*-0000000000000001-*"), "a fence would stop the garbage collection")

	output, err = restoreToSpare(copyURL)
	require.NoError(t, err, output)
	c.startAdditional("copy-node", localcluster.NodeName(0), map[string]string{"--etcd": spare, "--object-store": copyURL})
	c.waitForLogEntry("copy-node", `"ready"`)
	for _, name := range c.ListNames(localcluster.RoleJournal) {
		c.startAdditional("copy-"+name, name, map[string]string{"--etcd": spare})
	}
	writes.requireFirstFrames(c.GetProcess("copy-node").HTTPURL, frameCount)
	writes.verify()
}

func TestOpenedCopyChangesNeitherTheStoreNorTheBackupOfTheOriginal(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 1})
	writes := startLoad(t, c.URL())
	originalURL, backupURL := localcluster.FileURL(c.GetObjectDirectory()), localcluster.FileURL(t.TempDir())
	runCommand := func(args ...string) (string, error) {
		output, err := exec.CommandContext(t.Context(), clustertest.Binary(t), args...).CombinedOutput()
		return string(output), err
	}
	frameCount := c.flushAndWaitForCheckpoint(writes)
	output, err := runCommand("backup-data", "--url", c.URL(), backupURL)
	require.NoError(t, err, output)
	copyURL, spare := localcluster.FileURL(c.snapshotObjects()), c.startSpareConfigStore()
	restoreArgs := []string{"restore", "--etcd", spare, "--replace", "--replica-timeout", "3s", "--accept-data-loss", "--object-store"}
	output, err = runCommand(append(restoreArgs, copyURL)...)
	require.NoError(t, err, output)

	c.startAdditional("wrong-node", localcluster.NodeName(0), map[string]string{"--etcd": spare})
	c.requireExit("wrong-node", "has no checkpoint of generation 1")
	c.startAdditional("copy-node", localcluster.NodeName(0), map[string]string{"--etcd": spare, "--object-store": copyURL})
	c.waitForLogEntry("copy-node", `"ready"`)
	for _, name := range c.ListNames(localcluster.RoleJournal) {
		c.startAdditional("copy-"+name, name, map[string]string{"--etcd": spare})
	}
	writes.requireFirstFrames(c.GetProcess("copy-node").HTTPURL, frameCount)
	output, err = runCommand("backup-data", "--url", c.GetProcess("copy-node").HTTPURL, backupURL)
	require.Error(t, err)
	require.Contains(t, output, "does not continue")
	output, err = runCommand(append(restoreArgs, originalURL)...)
	require.Error(t, err)
	require.Contains(t, output, "uses this object store with another config store")

	output, err = runCommand("backup-data", "--url", c.GetProcess(localcluster.NodeName(0)).HTTPURL, backupURL)
	require.NoError(t, err, output)
	writes.verify()
}

func TestFlushWithoutACheckpointIsRestoredFromTheJournal(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 1})
	writes, node := startLoad(t, c.URL()), localcluster.NodeName(0)
	c.flushAndWaitForCheckpoint(writes)
	checkpoints := filepath.Join(c.GetObjectDirectory(), checkpoint.Prefix)
	require.NoError(t, os.Chmod(checkpoints, 0o550))
	withoutFlush := c.snapshotObjects()
	writes.waitForFrames(10)
	c.flushNodes()
	writes.waitForFrames(100) // A replica would have freed the flushed records by now.
	c.Apply(c.Kill, node)
	for _, directory := range []string{checkpoints, filepath.Join(withoutFlush, checkpoint.Prefix)} {
		require.NoError(t, os.Chmod(directory, 0o750))
	}
	require.ErrorContains(t, c.checkSavedFlushes(c.LoadConfigStore(t.Context()).Snapshot()), "lacks a committed flush")

	replicas := c.ListNames(localcluster.RoleJournal)
	c.Apply(c.Kill, replicas...)
	copyDirectory(t, withoutFlush, c.GetObjectDirectory())
	c.destroyCoordinators()
	c.requireRefusedRestore("did not answer", "--replica-timeout", "200ms") // The replicas then wait for the next restore.
	c.Apply(c.Restart, replicas...)
	c.requireCompleteRestore()
	c.Apply(c.Restart, node)
	writes.verify()
}

func TestRestoreOfAnOutdatedObjectStoreKeepsTheNewerBackup(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 1, Restart: true})
	outdated, destination := c.snapshotObjects(), localcluster.FileURL(t.TempDir())
	connection, configFile := c.ConnectClient(t.Context()), filepath.Join(t.TempDir(), "config")
	c.writeNoise(connection, "a", 0, 1000)
	_, err := connection.BackUpData(t.Context(), destination)
	require.NoError(t, err)
	state, err := c.LoadConfigStore(t.Context()).ReadState(t.Context())
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(configFile, configstore.EncodeCheckpoint(state), 0o600))
	c.Apply(c.Kill, localcluster.NodeName(0))
	copyDirectory(t, outdated, c.GetObjectDirectory())

	c.destroyCoordinators()
	output, err := c.runRestore("--accept-data-loss", "--backup", configFile)
	require.NoError(t, err)
	require.Contains(t, output, "lacks the last flushes")
	c.Apply(c.Restart, localcluster.NodeName(0))
	c.waitUntilReady()
	_, err = c.ConnectClient(t.Context()).BackUpData(t.Context(), destination)
	require.ErrorContains(t, err, "that this cluster does not continue")
}

func TestRestoreWithoutCheckpointsReusesNoGenerationOfASuccession(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 1})
	copied, configFile := c.snapshotObjects(), filepath.Join(t.TempDir(), "config")
	state, err := c.LoadConfigStore(t.Context()).ReadState(t.Context())
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(configFile, configstore.EncodeCheckpoint(state), 0o600))
	require.NoError(t, os.RemoveAll(filepath.Join(copied, checkpoint.Prefix)))
	objects, err := directory.Open(copied)
	require.NoError(t, err)
	successor := state.Clone()
	successor.Generation = 1
	require.NoError(t, checkpoint.RecordSuccession(t.Context(), objects, successor, state))

	output, err := exec.CommandContext(t.Context(), clustertest.Binary(t), "restore", "--etcd", c.startSpareConfigStore(),
		"--object-store", localcluster.FileURL(copied), "--backup", configFile, "--replica-timeout", "1s", "--accept-data-loss").CombinedOutput()
	require.NoError(t, err, string(output))
	require.Contains(t, string(output), "as generation 2,")
}

func TestReturnFromAnOutdatedObjectStoreKeepsTheNewerBackup(t *testing.T) {
	requireRefusedBackupAfterReturn(t, func(*testCluster, string) {})
}

func TestReturnToAnObjectStoreWithAnInterruptedRestoreKeepsTheNewerBackup(t *testing.T) {
	requireRefusedBackupAfterReturn(t, func(c *testCluster, originalDirectory string) {
		base, err := c.LoadConfigStore(t.Context()).ReadState(t.Context())
		require.NoError(t, err)
		objects, err := directory.Open(originalDirectory)
		require.NoError(t, err)
		interrupted := base.Clone()
		interrupted.Generation++
		require.NoError(t, checkpoint.RecordSuccession(t.Context(), objects, interrupted, base))
	})
}

// requireRefusedBackupAfterReturn restores onto an outdated object store, and then onto the original, which prepareOriginal can change.
func requireRefusedBackupAfterReturn(t *testing.T, prepareOriginal func(c *testCluster, originalDirectory string)) {
	c := startCluster(t, localcluster.Config{NodeCount: 1, Restart: true})
	outdated, destination := c.snapshotObjects(), localcluster.FileURL(t.TempDir())
	connection := c.ConnectClient(t.Context())
	c.writeNoise(connection, "a", 0, 1000)
	_, err := connection.BackUpData(t.Context(), destination)
	require.NoError(t, err)
	original := c.snapshotObjects()
	prepareOriginal(c, original)
	for _, objects := range []string{outdated, original} {
		c.Apply(c.Kill, localcluster.NodeName(0))
		copyDirectory(t, objects, c.GetObjectDirectory())
		c.destroyCoordinators()
		_, err = c.runRestore("--accept-data-loss")
		require.NoError(t, err)
		c.Apply(c.Restart, localcluster.NodeName(0))
		c.waitUntilReady()
	}
	_, err = c.ConnectClient(t.Context()).BackUpData(t.Context(), destination)
	require.ErrorContains(t, err, "that this cluster does not continue")
}

func TestRestoreRefusesACopyWithoutAnObjectBelowTheRoots(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 1, RangeCount: 1})
	connection := c.ConnectClient(t.Context())
	c.writeNoise(connection, "a", 0, 100_000)
	first := c.listFlushedObjects()
	c.writeNoise(connection, "b", 0, 100_000)
	flushed := c.LoadConfigStore(t.Context()).Snapshot()
	waitUntil(t, "a checkpoint has the flush", func() bool { return c.checkSavedFlushes(flushed) == nil })
	c.Apply(c.Kill, localcluster.NodeName(0))
	copied := c.snapshotObjects()
	for _, path := range first {
		require.NoError(t, os.RemoveAll(strings.Replace(path, c.GetObjectDirectory(), copied, 1)))
	}
	output, err := exec.CommandContext(t.Context(), clustertest.Binary(t), "restore", "--etcd", c.startSpareConfigStore(),
		"--object-store", localcluster.FileURL(copied), "--replica-timeout", "1s").CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "lacks objects of 1 ranges")
	require.NotContains(t, string(output), "lacks the roots")
}
