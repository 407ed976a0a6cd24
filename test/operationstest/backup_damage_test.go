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
	"github.com/phasordb/phasordb/internal/dev/localcluster"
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
	opened := clustertest.Start(t, localcluster.Config{NodeCount: 1, ObjectStoreURL: localcluster.FileURL(destination), OpensBackup: true})
	writes.requireFirstFrames(opened.URL(), writes.frameCount.Load())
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

	require.ErrorContains(t, backUpData(), "the backup was not replaced")
	actual, err := os.ReadFile(copyPath)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, actual), "the damage of the source has reached %s", copyPath)

	flipBit(sourcePath, 1000)
	require.ErrorContains(t, backUpData(), "delete that object in the destination")
	require.NoError(t, os.Remove(copyPath))
	require.NoError(t, backUpData())
}
