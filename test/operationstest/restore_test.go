//go:build e2e

package operationstest

import (
	"context"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/phasordb/phasordb/internal/control/checkpoint"
	"github.com/phasordb/phasordb/internal/control/configstore"
	"github.com/phasordb/phasordb/internal/control/configstore/etcdclient"
	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/internal/journal/segment"
	"github.com/phasordb/phasordb/internal/journal/store"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/platform/vfs"
	"github.com/phasordb/phasordb/internal/storage/objectstore/directory"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/clustertest"
)

const completeMessage = "Every acknowledged write is accounted for"

func (c *testCluster) blockFlushes() (unblock func()) {
	return clustertest.BlockFlushes(c.t, c.GetObjectDirectory())
}

func (c *testCluster) listFlushedObjects() []string {
	return c.listObjects(clustertest.JournalDirectoryPattern + "/*")
}

// snapshotDisks returns the path of a copy of each named process's data directory.
func (c *testCluster) snapshotDisks(names ...string) map[string]string {
	snapshots := map[string]string{}
	for _, name := range names {
		snapshots[name] = c.snapshotDisk(name)
	}
	return snapshots
}

// rollBackCheckpoints replaces the checkpoint of each stopped replica by the one in its snapshot.
func (c *testCluster) rollBackCheckpoints(snapshots map[string]string, replicas ...string) {
	for _, name := range replicas {
		currentPath := filepath.Join(c.GetProcess(name).DataDirectory, "checkpoint")
		require.NoError(c.t, os.Rename(filepath.Join(snapshots[name], "checkpoint"), currentPath))
	}
}

// clearFreeingStates keeps the freed spans of each stopped replica, but not the state by which it freed them. While flushes
// are blocked, a replica still frees segments without a write, and a restore would refuse a checkpoint from before that.
func (c *testCluster) clearFreeingStates(replicas ...string) {
	for _, name := range replicas {
		directory, err := vfs.OpenDirectory(c.GetProcess(name).DataDirectory)
		require.NoError(c.t, err)
		freed, err := store.ReadFreedSpans(directory)
		require.NoError(c.t, err)
		c.t.Logf("%s has freed %v", name, freed)
		freed.FreedBy = nil
		require.NoError(c.t, vfs.PublishDurably(directory, "freed", segment.EncodeEnvelope("PHFR", freed)))
		require.NoError(c.t, directory.Close())
	}
}

func (c *testCluster) runRestore(args ...string) (string, error) {
	return c.runCommand(append([]string{"restore", "--object-store", localcluster.FileURL(c.GetObjectDirectory())}, args...)...)
}

func (c *testCluster) requireCompleteRestore(args ...string) {
	c.t.Helper()
	if output, err := c.runRestore(args...); err != nil || !strings.Contains(output, completeMessage) {
		c.t.Fatalf("restore returned %v and %q, expected %q", err, output, completeMessage)
	}
}

func (c *testCluster) requireRefusedRestore(expected string, args ...string) {
	c.t.Helper()
	if output, err := c.runRestore(args...); err == nil || !strings.Contains(output, expected) {
		c.t.Fatalf("restore returned %v and %q, expected an error with %q", err, output, expected)
	}
}

func (c *testCluster) createBackup() string {
	c.t.Helper()
	path := filepath.Join(c.t.TempDir(), "backup")
	_, err := c.runCommand("backup", path)
	require.NoError(c.t, err)
	return path
}

func (c *testCluster) destroyCoordinators() {
	c.t.Helper()
	c.Apply(c.Wipe, coordinators...)
	c.Apply(c.Restart, coordinators...)
}

func (c *testCluster) listObjects(pattern string) []string {
	paths, _ := filepath.Glob(filepath.Join(c.GetObjectDirectory(), pattern))
	return paths
}

// The client stays connected throughout, and the second restore has no backup.
func TestRestoreFromOldBackupLosesNothing(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 3, Restart: true, ExtraArgs: frequentFlushes})
	writes := startLoad(t, c.URL())
	backup := c.createBackup()
	c.requireRefusedRestore("--replace", "--backup", backup)
	c.Apply(c.Kill, localcluster.NodeName(0))
	writes.waitForFrames(200)

	c.destroyCoordinators()
	c.waitForLogEntry(localcluster.JournalName(0, 0), "phasordb restore")
	c.waitForLogEntry(localcluster.NodeName(1), "phasordb restore")
	if c.CountLogEntries(localcluster.NodeName(1), "without a complete drain") > 0 {
		t.Error("the node attempted a drain on the replaced config store, expected an immediate exit")
	}
	c.requireCompleteRestore("--backup", backup)
	writes.waitForFrames(200)

	c.destroyCoordinators()
	c.requireCompleteRestore()
	writes.waitForFrames(200)
	writes.verify()
	if suspended := c.listObjects("clusters/config-restored"); len(suspended) > 0 {
		t.Errorf("%v exists, expected garbage collection to continue", suspended)
	}
}

// No checkpoint knows the last two takeovers, nor the journal that holds the last writes.
func TestRestoreFindsEpochsAndJournalsThatNoCheckpointKnows(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 2})
	unblockFlushes := c.blockFlushes() // No write is released, so the old checkpoints stay valid.
	writes := startLoad(t, c.URL())
	replicas := c.ListNames(localcluster.RoleJournal)
	oldDisks := c.snapshotDisks(replicas...)
	c.Apply(c.Kill, localcluster.NodeName(0))
	writes.waitForFrames(50)
	c.Apply(c.Restart, localcluster.NodeName(0))
	c.Apply(c.Kill, localcluster.NodeName(1))
	writes.waitForFrames(50)

	c.Apply(c.Kill, c.ListNames()...)
	require.Empty(t, c.listFlushedObjects())
	unblockFlushes()
	c.rollBackCheckpoints(oldDisks, replicas[1:]...)
	c.clearFreeingStates(replicas[1:]...)
	// One replica is replaced too, and first joins the empty cluster.
	c.Apply(c.Wipe, replicas[0])
	c.destroyCoordinators()
	c.Apply(c.Restart, replicas[0])
	c.waitUntilHealthy(replicas[0])
	c.requireRefusedRestore("did not answer", "--replica-timeout", "200ms")
	c.Apply(c.Kill, replicas[0])
	c.Apply(c.Restart, c.ListNames()...)
	c.requireCompleteRestore()
	writes.verify()
}

func TestRestoreWithoutTheJournalsNeedsAcceptanceAndKeepsFlushedData(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 2, ExtraArgs: frequentFlushes})
	writes := startLoad(t, c.URL())
	backup := c.createBackup()
	writes.waitForFrames(50)
	flushedCount := writes.frameCount.Load()
	// Each checkpoint follows a flush, and a node flushes every 60 frames or sooner.
	writes.waitForFrames(400)
	replicas := c.ListNames(localcluster.RoleJournal)
	c.Apply(c.Kill, c.ListNames()...)
	c.Apply(c.Wipe, replicas...)
	c.destroyCoordinators()
	c.requireRefusedRestore("did not answer", "--backup", backup, "--replica-timeout", "200ms")
	c.Apply(c.Restart, c.ListNames()...)
	c.requireRefusedRestore("a majority of journal group group-0 lost its disks", "--backup", backup)
	if c.IsHealthy(localcluster.NodeName(0)) {
		t.Fatal("a node serves after a refused restore")
	}
	output, err := c.runRestore("--backup", backup, "--accept-data-loss")
	if err != nil || !strings.Contains(output, "may be missing") || len(c.listObjects("clusters/config-restored")) == 0 {
		t.Fatalf("restore returned %v and %q, expected a warning and the suspension of garbage collection", err, output)
	}
	writes.waitForFrames(10)
	c.waitUntilReady()
	for column, actual := range writes.readStreams() {
		if int64(len(actual.Times)) < flushedCount || actual.Times[flushedCount-1] != flushedCount-1 {
			t.Fatalf("stream %d has %d points, expected at least the first %d", column, len(actual.Times), flushedCount)
		}
	}
}

// This is what a restore of etcd's own snapshot does, too.
func TestServersRefuseConfigStoreThatWentBackward(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 2, Restart: true, ExtraArgs: frequentFlushes})
	writes := startLoad(t, c.URL())
	oldDisks := map[string]string{}
	for _, name := range coordinators {
		oldDisks[name] = c.snapshotDisk(name)
	}
	writes.waitForFrames(300)
	c.Apply(c.Kill, coordinators...)
	for name, oldDisk := range oldDisks {
		copyDirectory(t, oldDisk, c.GetProcess(name).DataDirectory)
	}
	c.Apply(c.Restart, coordinators...)
	c.waitForLogEntry(localcluster.JournalName(0, 0), "went backward")
	c.requireCompleteRestore("--replace")
	writes.verify()
}

// The remaining replica happens to have every record, but nothing can prove that.
func TestRestoreUnblocksGroupWhoseMajorityLostItsDisks(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 2, Restart: true})
	writes := startLoad(t, c.URL())
	replicas, nodes := c.ListNames(localcluster.RoleJournal), c.ListNames(localcluster.RoleNode)
	c.Apply(c.Kill, replicas[0])
	writes.waitForFrames(20)         // Each of these needs the last replica.
	c.Apply(c.Wipe, replicas[:2]...) // Before the nodes die, or their seals could finish.
	c.Apply(c.Kill, nodes...)
	c.Apply(c.Restart, slices.Concat(replicas[:2], nodes)...)
	c.waitForLogEntry(coordinators[0], "a seal is blocked")
	c.requireRefusedRestore("lost its disks", "--replace")
	_, err := c.runRestore("--replace", "--accept-data-loss")
	require.NoError(t, err)
	writes.verify()
}

// Every coordinator returns to a state that is as new as the replicas' checkpoints, but lacks a takeover.
func TestReplicaRefusesAConfigStoreThatLacksTheEpochOfAStoredWrite(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 2})
	unblockFlushes := c.blockFlushes() // No write is released, so the old checkpoints stay valid.
	writes := startLoad(t, c.URL())
	c.waitUntilHealthy(coordinators...)
	replicas := c.ListNames(localcluster.RoleJournal)
	oldDisks := c.snapshotDisks(slices.Concat(replicas, coordinators)...)
	c.Apply(c.Kill, localcluster.NodeName(0))
	writes.waitForFrames(50)

	c.Apply(c.Kill, c.ListNames()...)
	require.Empty(t, c.listFlushedObjects())
	unblockFlushes()
	c.rollBackCheckpoints(oldDisks, replicas...)
	c.clearFreeingStates(replicas...)
	for _, name := range coordinators {
		copyDirectory(t, oldDisks[name], c.GetProcess(name).DataDirectory)
	}
	c.Apply(c.Restart, slices.Concat(coordinators, replicas)...)
	for _, name := range replicas {
		c.waitForLogEntry(name, "this replica has writes")
	}

	c.Apply(c.Kill, replicas...)
	c.requireRefusedRestore("did not answer", "--replace", "--replica-timeout", "200ms")
	c.Apply(c.Kill, coordinators...)
	c.Apply(c.Restart, coordinators...)
	// Nothing restarts a server here, and one that starts before the restore has begun exits again.
	var output string
	var restore errgroup.Group
	restore.Go(func() (err error) {
		output, err = c.runRestore("--replace")
		return err
	})
	c.waitUntilRestoreBegins()
	c.Apply(c.Restart, c.ListNames(localcluster.RoleJournal, localcluster.RoleNode)...)
	require.NoError(t, restore.Wait())
	require.Contains(t, output, completeMessage)
	writes.verify()
}

// Every checkpoint precedes a replay, whose records the replicas have freed.
func TestRestoreRefusesCheckpointsThatPrecedeFreedRecords(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 1})
	unblockFlushes := c.blockFlushes()
	startLoad(t, c.URL()).stop()
	replicas := c.ListNames(localcluster.RoleJournal)
	oldDisks := c.snapshotDisks(replicas...)
	c.Apply(c.Kill, localcluster.NodeName(0))
	checkpointDirectory, oldCheckpoints := filepath.Join(c.GetObjectDirectory(), checkpoint.Prefix), t.TempDir()
	copyDirectory(t, checkpointDirectory, oldCheckpoints)
	c.Apply(c.Restart, localcluster.NodeName(0))
	for _, name := range replicas {
		waitUntil(t, name+" has a segment file", func() bool { return c.hasSegmentFile(name) })
	}
	unblockFlushes()
	for _, name := range replicas {
		waitUntil(t, name+" has freed its segments", func() bool { return !c.hasSegmentFile(name) })
	}

	c.Apply(c.Kill, c.ListNames()...)
	c.rollBackCheckpoints(oldDisks, replicas...)
	copyDirectory(t, oldCheckpoints, checkpointDirectory)
	c.destroyCoordinators()
	c.requireRefusedRestore("did not answer", "--replica-timeout", "200ms") // The replicas then wait for the next restore.
	c.Apply(c.Restart, replicas...)
	c.requireRefusedRestore("has freed records")
}

func (c *testCluster) hasSegmentFile(replica string) bool {
	paths, _ := filepath.Glob(filepath.Join(c.GetProcess(replica).DataDirectory, "segment-*[0-9]"))
	return len(paths) > 0
}

func (c *testCluster) waitUntilRestoreBegins() {
	c.t.Helper()
	store, err := configstore.Open(task.System, etcdclient.NewConnector(c.EtcdEndpoints(), nil))
	require.NoError(c.t, err)
	defer store.Close()
	ctx, cancel := context.WithTimeout(c.t.Context(), waitTimeout)
	defer cancel()
	waitUntil(c.t, "a restore has begun", func() bool {
		restoreID, err := store.ReadRestoreID(ctx)
		return err == nil && restoreID != 0
	})
}

func TestNodeThatIsDownIsStillListedAfterARestore(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 2, Restart: true, ExtraArgs: frequentFlushes})
	running, crashed := localcluster.NodeName(0), localcluster.NodeName(1)
	objects, err := directory.Open(c.GetObjectDirectory())
	require.NoError(t, err)
	waitUntil(t, "both nodes are saved", func() bool {
		nodes, _ := checkpoint.ReadNodes(t.Context(), objects)
		return len(nodes) == 2
	})
	c.Apply(c.Kill, running, crashed)
	c.destroyCoordinators()
	c.requireCompleteRestore()
	c.Apply(c.Restart, running)
	waitForStatus(t, c.getFirstNodeURL(), "only the crashed node is down", func(status *series.ClusterStatus) bool {
		return len(status.DownNodes) == 1 && status.DownNodes[0].Name == crashed
	})
}
