//go:build e2e

package operationstest

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/control/configstore"
	"github.com/phasordb/phasordb/internal/control/configstore/etcdclient"
	"github.com/phasordb/phasordb/internal/control/snapshot"
	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/internal/platform/task"
	"github.com/phasordb/phasordb/internal/storage/tree/treeformat"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/clustertest"
)

func TestBackupOfADamagedLeafFailsUntilItIsRepaired(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 1})
	writes, connection, destination := startLoad(t, c.URL()), c.ConnectClient(t.Context()), t.TempDir()
	_, err := connection.BackUpData(t.Context(), localcluster.FileURL(destination))
	require.NoError(t, err)
	previousObjects, err := filepath.Glob(filepath.Join(destination, "*", "*"))
	require.NoError(t, err)
	writes.waitForFrames(20)
	writes.stop()
	c.flushNodes()
	intactObjects := map[string][]byte{}
	for _, path := range c.listFlushedObjects() {
		_, err := os.Stat(filepath.Join(destination, filepath.Base(filepath.Dir(path)), filepath.Base(path)))
		if hasLeaves := strings.HasSuffix(path, "-0"); err == nil || !hasLeaves {
			continue
		}
		intactObjects[path], err = os.ReadFile(path)
		require.NoError(t, err)
		damaged := bytes.Clone(intactObjects[path])
		damaged[treeformat.ObjectHeaderBytes+1] ^= 1
		require.NoError(t, os.WriteFile(path, damaged, 0o600))
	}

	_, err = connection.BackUpData(t.Context(), localcluster.FileURL(destination))
	require.True(t, series.HasCode(err, series.CodeDataLoss), "err=%v", err)
	require.ErrorContains(t, err, "the backup was not replaced")
	for _, path := range previousObjects {
		_, err := os.Stat(path)
		require.NoError(t, err)
	}

	for path, data := range intactObjects {
		require.NoError(t, os.WriteFile(path, data, 0o600))
	}
	_, err = connection.BackUpData(t.Context(), localcluster.FileURL(destination))
	require.NoError(t, err)
	require.NoError(t, c.KillAll())
	config := localcluster.Config{DataDirectory: t.TempDir(), NodeCount: 1, ObjectStoreURL: localcluster.FileURL(destination), OpensBackup: true}
	for range 2 { // The second start repeats the command line of the first.
		opened := clustertest.Start(t, config)
		writes.requireFirstFrames(opened.URL(), writes.frameCount.Load())
		require.NoError(t, opened.Stop())
	}
}

func TestBackupOverwritesNoObjectThatThePreviousOneNeeds(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 1})
	connection, destination := c.ConnectClient(t.Context()), t.TempDir()
	backUpData := func() error {
		_, err := connection.BackUpData(t.Context(), localcluster.FileURL(destination))
		return err
	}
	writePoints := func(value float64) {
		run := client.Run{Stream: series.Named("a")}
		for timestamp := range int64(2000) {
			run.Points.Times, run.Points.Values = append(run.Points.Times, timestamp), append(run.Points.Values, value/float64(timestamp+1))
		}
		ack, err := connection.NewWriter(client.WriterOptions{}).Write(t.Context(), run)
		require.NoError(t, err)
		require.NoError(t, ack.Wait(t.Context()))
	}
	flipBit := func(path string, offset int) []byte {
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		data[treeformat.ObjectHeaderBytes+offset] ^= 1
		require.NoError(t, os.WriteFile(path, data, 0o600))
		return data
	}
	writePoints(1)
	require.NoError(t, backUpData())
	leafObjects := c.listObjects(clustertest.JournalDirectoryPattern + "/*-0")
	require.Len(t, leafObjects, 1)
	sourcePath := leafObjects[0]
	copyPath := filepath.Join(destination, filepath.Base(filepath.Dir(sourcePath)), filepath.Base(sourcePath))
	// The next backup reads the old leaf back, because only the snapshot reaches it.
	_, err := connection.CreateSnapshot(t.Context(), "report", series.SnapshotSelection{})
	require.NoError(t, err)
	writePoints(2)
	c.flushNodes()
	expected := flipBit(copyPath, 1)
	flipBit(sourcePath, 1000)

	require.ErrorContains(t, backUpData(), "the backup was not replaced, because object")
	actual, err := os.ReadFile(copyPath)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual), "the damage of the source has reached %s", copyPath)

	expected = flipBit(sourcePath, 1000)
	require.NoError(t, backUpData())
	actual, err = os.ReadFile(copyPath)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual), "the intact source has not replaced %s", copyPath)
}

// writeNoise stores the times from start to start+count-1 in the stream name, and flushes them.
func (c *testCluster) writeNoise(connection *client.Client, name string, start, count int64) {
	run := client.Run{Stream: series.Named(name)}
	for timestamp := start; timestamp < start+count; timestamp++ {
		run.Points.Times, run.Points.Values = append(run.Points.Times, timestamp), append(run.Points.Values, 1/float64(timestamp+1))
	}
	ack, err := connection.NewWriter(client.WriterOptions{}).Write(c.t.Context(), run)
	require.NoError(c.t, err)
	require.NoError(c.t, ack.Wait(c.t.Context()))
	c.flushNodes()
}

// openBackup replaces the cluster by one that is opened from destination.
func (c *testCluster) openBackup(destination string) *client.Client {
	require.NoError(c.t, c.KillAll())
	config := localcluster.Config{NodeCount: 1, ObjectStoreURL: localcluster.FileURL(destination), OpensBackup: true}
	return clustertest.Start(c.t, config).ConnectClient(c.t.Context())
}

func requirePointCount(t *testing.T, connection *client.Client, name string, expected int) {
	t.Helper()
	points, err := connection.Raw(t.Context(), series.IDFromName(name), series.AllTime)
	require.NoError(t, err)
	require.Len(t, points.Times, expected)
}

func TestDamageThatOnlyThePreviousBackupHasBlocksNoBackup(t *testing.T) {
	const pointCount = 50_000
	c := startCluster(t, localcluster.Config{NodeCount: 1})
	connection, destination := c.ConnectClient(t.Context()), t.TempDir()
	c.writeNoise(connection, "a", 0, pointCount)
	_, err := connection.BackUpData(t.Context(), localcluster.FileURL(destination))
	require.NoError(t, err)
	paths, err := filepath.Glob(filepath.Join(destination, clustertest.JournalDirectoryPattern, "*-[1-9]"))
	require.NoError(t, err)
	require.Len(t, paths, 2, "two objects have the copies of the catalog and the right edge, which the next flush replaces")
	for _, path := range paths {
		require.NoError(t, os.Remove(path))
	}

	c.writeNoise(connection, "a", pointCount, pointCount)
	_, err = connection.BackUpData(t.Context(), localcluster.FileURL(destination))
	require.NoError(t, err)
	requirePointCount(t, c.openBackup(destination), "a", 2*pointCount)
}

func (c *testCluster) deleteAndFlush(connection *client.Client, name string) {
	ack, err := connection.NewWriter(client.WriterOptions{}).DeleteStream(c.t.Context(), series.Named(name))
	require.NoError(c.t, err)
	require.NoError(c.t, ack.Wait(c.t.Context()))
	c.flushNodes()
}

// readRoot returns the root of the range of the stream name.
func (c *testCluster) readRoot(name string) treeformat.RangeRoot {
	store, err := configstore.Open(task.System, etcdclient.NewConnector(c.EtcdEndpoints(), nil))
	require.NoError(c.t, err)
	defer store.Close()
	state, err := store.ReadState(c.t.Context())
	require.NoError(c.t, err)
	root, err := treeformat.ParseRoot(state.Ranges[series.RangeOf(series.IDFromName(name), len(state.Ranges))].Root)
	require.NoError(c.t, err)
	return root
}

// hideUndoLog deletes the stream name, and removes the objects of that flush which only the undo needs until restore is called.
func (c *testCluster) hideUndoLog(connection *client.Client, name string) (restore func()) {
	c.deleteAndFlush(connection, name)
	paths, hiddenPath := c.listObjects(c.readRoot(name).UndoLog.Directory.Object), filepath.Join(c.t.TempDir(), "object")
	require.Len(c.t, paths, 1)
	require.NoError(c.t, os.Rename(paths[0], hiddenPath))
	return func() { require.NoError(c.t, os.Rename(hiddenPath, paths[0])) }
}

func undoAllDeletions(t *testing.T, connection *client.Client) {
	t.Helper()
	deletions, err := connection.ListDeletions(t.Context(), series.DeletionFilter{})
	require.NoError(t, err)
	require.NoError(t, connection.UndoDeletions(t.Context(), deletions))
}

func TestBackupGainsAnUndoLogThatThePreviousOneOmitted(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 1})
	connection, destination := c.ConnectClient(t.Context()), t.TempDir()
	c.writeNoise(connection, "a", 0, 1000)
	restore := c.hideUndoLog(connection, "a")
	_, err := connection.BackUpData(t.Context(), localcluster.FileURL(destination))
	require.NoError(t, err)
	restore()
	_, err = connection.BackUpData(t.Context(), localcluster.FileURL(destination))
	require.NoError(t, err)
	opened := c.openBackup(destination)
	undoAllDeletions(t, opened)
	requirePointCount(t, opened, "a", 1000)
}

func TestDeletionsCanBeUndoneAsSoonAsTheirLogIsRestored(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 1, RangeCount: 1})
	connection := c.ConnectClient(t.Context())
	c.writeNoise(connection, "a", 0, 1000)
	c.writeNoise(connection, "b", 0, 1000)
	restore := c.hideUndoLog(connection, "a")
	c.deleteAndFlush(connection, "b")
	restore()
	undoAllDeletions(t, connection)
	requirePointCount(t, connection, "a", 1000)
	requirePointCount(t, connection, "b", 1000)
}

func TestLossOfTheSecondCopyOfACatalogBlocksNoBackup(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 1})
	connection, destination := c.ConnectClient(t.Context()), t.TempDir()
	c.writeNoise(connection, "a", 0, 1000)
	paths := c.listObjects(c.readRoot("a").CatalogCopy.Object)
	require.Len(t, paths, 1)
	require.NoError(t, os.Remove(paths[0]))
	_, err := connection.BackUpData(t.Context(), localcluster.FileURL(destination))
	require.NoError(t, err)
	requirePointCount(t, c.openBackup(destination), "a", 1000)
}

func TestLaterBackupAddsAnOmittedCopyOfACatalog(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 1, RangeCount: 1})
	connection, destination := c.ConnectClient(t.Context()), t.TempDir()
	c.writeNoise(connection, "a", 0, 1000)
	objectName := c.readRoot("a").CatalogCopy.Object
	paths, hiddenPath := c.listObjects(objectName), filepath.Join(t.TempDir(), "hidden")
	require.Len(t, paths, 1)
	require.NoError(t, os.Rename(paths[0], hiddenPath))
	_, err := connection.BackUpData(t.Context(), localcluster.FileURL(destination))
	require.NoError(t, err)
	require.NoError(t, os.Rename(hiddenPath, paths[0]))
	_, err = connection.BackUpData(t.Context(), localcluster.FileURL(destination))
	require.NoError(t, err)
	verification, err := connection.Verify(t.Context(), client.VerifyOptions{})
	require.NoError(t, err)
	require.Empty(t, verification.Damages, "the source is intact")

	opened := c.openBackup(destination)
	verification, err = opened.Verify(t.Context(), client.VerifyOptions{})
	require.NoError(t, err)
	requirePointCount(t, opened, "a", 1000)
	require.Empty(t, verification.Damages)
}

func TestLossOfTheFirstCopyOfACatalogBlocksABackupOnlyIfATreeIsMissing(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 1})
	connection, destination := c.ConnectClient(t.Context()), t.TempDir()
	backUpWithoutFirstCopy := func() error {
		paths, hiddenPath := c.listObjects(c.readRoot("a").Catalog.Object), filepath.Join(t.TempDir(), "hidden")
		require.Len(t, paths, 1)
		require.NoError(t, os.Rename(paths[0], hiddenPath))
		_, err := connection.BackUpData(t.Context(), localcluster.FileURL(destination))
		require.NoError(t, os.Rename(hiddenPath, paths[0]))
		return err
	}
	c.writeNoise(connection, "a", 0, 1000)
	err := backUpWithoutFirstCopy()
	require.True(t, series.HasCode(err, series.CodeDataLoss), "err=%v", err)

	require.NoError(t, connection.UpdateTags(t.Context(), []series.StreamID{series.IDFromName("a")}, map[string]string{"bay": "1"}))
	c.flushNodes()
	require.NoError(t, backUpWithoutFirstCopy())
	requirePointCount(t, c.openBackup(destination), "a", 1000)
}

func flipObjectBit(t *testing.T, path string, offset int) {
	t.Helper()
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	data[offset] ^= 1
	require.NoError(t, os.WriteFile(path, data, 0o600))
}

func TestBackupRegainsDeletedPointsAfterTheirRepair(t *testing.T) {
	const pointCount, firstLeafOffset, laterLeafOffset = 20_000, treeformat.ObjectHeaderBytes + 1, 50_000
	c := startCluster(t, localcluster.Config{NodeCount: 1})
	connection, destination := c.ConnectClient(t.Context()), t.TempDir()
	c.writeNoise(connection, "a", 0, pointCount)
	paths := c.listObjects(clustertest.JournalDirectoryPattern + "/*-0")
	require.Len(t, paths, 1)
	c.deleteAndFlush(connection, "a")
	// The damage lasts for two backups. The last one must not copy the new damage of another leaf.
	for _, offsets := range [][]int{{firstLeafOffset}, nil, {firstLeafOffset, laterLeafOffset}} {
		for _, offset := range offsets {
			flipObjectBit(t, paths[0], offset)
		}
		_, err := connection.BackUpData(t.Context(), localcluster.FileURL(destination))
		require.NoError(t, err)
	}
	opened := c.openBackup(destination)
	undoAllDeletions(t, opened)
	requirePointCount(t, opened, "a", pointCount)
}

func TestBackupReplacesADamagedSnapshotManifest(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 1})
	connection, destination := c.ConnectClient(t.Context()), t.TempDir()
	c.writeNoise(connection, "a", 0, 1000)
	created, err := connection.CreateSnapshot(t.Context(), "report", series.SnapshotSelection{})
	require.NoError(t, err)
	path := filepath.Join(destination, snapshot.FormatManifestName(created.ID))
	backUpManifest := func() []byte {
		_, err := connection.BackUpData(t.Context(), localcluster.FileURL(destination))
		require.NoError(t, err)
		data, err := os.ReadFile(path)
		require.NoError(t, err)
		return data
	}
	expected := backUpManifest()
	flipObjectBit(t, path, len(expected)/2)
	require.Equal(t, expected, backUpManifest())
	require.NoError(t, os.Remove(path))
	require.Equal(t, expected, backUpManifest())
}

func TestBackupReplacesOnlyTheDamagedCopyOfAnUndoLog(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 1})
	connection, destination := c.ConnectClient(t.Context()), t.TempDir()
	c.writeNoise(connection, "a", 0, 1000)
	c.deleteAndFlush(connection, "a")
	first := c.readRoot("a").UndoLog.Directory
	paths := c.listObjects(first.Object)
	require.Len(t, paths, 1)
	expected, err := os.ReadFile(paths[0])
	require.NoError(t, err)
	// The source has a damaged second copy in one backup, and a damaged first copy in the next.
	firstOffset, secondOffset := int(first.Offset), int(first.GetEnd())
	for _, offsets := range [][]int{{secondOffset}, {secondOffset, firstOffset}} {
		for _, offset := range offsets {
			flipObjectBit(t, paths[0], offset)
		}
		_, err := connection.BackUpData(t.Context(), localcluster.FileURL(destination))
		require.NoError(t, err)
	}
	actual, err := os.ReadFile(filepath.Join(destination, first.Object))
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual), "object %q is damaged in the destination", first.Object)
}
