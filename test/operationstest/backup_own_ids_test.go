//go:build e2e

package operationstest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/control/checkpoint"
	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/internal/storage/objectstore/backends"
	"github.com/phasordb/phasordb/series"
)

// A cluster that lacks the set accepts a write to the former name until it has listed all streams.
func TestDataBackupHasTheIDsThatStreamsHaveTakenFromOtherNames(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 1})
	connection, destination := c.ConnectClient(t.Context()), localcluster.FileURL(t.TempDir())
	renamed := series.Stream{ID: series.IDFromName("former"), Name: "present"}
	ack, err := connection.NewWriter(client.WriterOptions{}).Write(t.Context(), client.Run{Stream: renamed, Points: series.Points{Times: []int64{1}, Values: []float64{1}}})
	require.NoError(t, err)
	require.NoError(t, ack.Wait(t.Context()))
	_, err = connection.BackUpData(t.Context(), destination)
	require.NoError(t, err)

	objects, err := backends.Open(t.Context(), destination)
	require.NoError(t, err)
	entries, err := checkpoint.List(t.Context(), objects)
	require.NoError(t, err)
	newest, _ := checkpoint.FindNewest(entries)
	backup, err := checkpoint.Read(t.Context(), objects, newest)
	require.NoError(t, err)
	require.True(t, backup.Settings.OwnIDs.IsComplete())
	require.True(t, backup.Settings.OwnIDs.MayContain(renamed.ID))
}
