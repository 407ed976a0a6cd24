//go:build e2e

package client_test

import (
	"log"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/clustertest"
)

func TestMain(m *testing.M) { clustertest.Main(m) }

// The test is not parallel, because it redirects the default logger.
func TestJoinLogsUncertainFlags(t *testing.T) {
	ctx := t.Context()
	connection := clustertest.Start(t, localcluster.Config{NodeCount: 1}).ConnectClient(ctx)
	writer, voltage := connection.NewWriter(client.WriterOptions{}), series.Named("pmu/V")
	defer writer.Close()
	_, err := writer.Write(ctx,
		client.Run{Stream: voltage, Points: series.Points{Times: []int64{1, 2}, Values: []float64{230, 0}}},
		client.Run{Stream: series.Named("pmu/status"), Points: series.Points{Times: []int64{1}, Values: []float64{0}}})
	require.NoError(t, err)
	require.NoError(t, writer.Flush(ctx))

	logFile, err := os.Create(filepath.Join(t.TempDir(), "client.log"))
	require.NoError(t, err)
	defer logFile.Close()
	defer log.SetOutput(log.Writer())
	log.SetOutput(logFile)
	client.ResetWarningLogs()
	require.NoError(t, getLastError(connection.WithoutFlaggedSamples().Join(ctx, []series.StreamID{voltage.ID}, series.AllTime, 0)))
	actual, err := os.ReadFile(logFile.Name())
	require.NoError(t, err)
	require.Contains(t, string(actual), "code=flagged_samples")
}
