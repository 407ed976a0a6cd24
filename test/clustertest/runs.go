package clustertest

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/series"
)

// WriteRun stores points of one stream in run, as a collector does.
func WriteRun(t testing.TB, connection *client.Client, run series.RunID, name string, times []int64, values []float64) {
	t.Helper()
	writer := connection.NewWriter(client.WriterOptions{})
	defer writer.Close()
	set, err := writer.NewStreamSet([]series.Stream{series.Named(name)})
	require.NoError(t, err)
	_, err = set.WriteRun(t.Context(), run, times, values)
	require.NoError(t, err)
	require.NoError(t, writer.Flush(t.Context()))
}
