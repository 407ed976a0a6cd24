//go:build e2e

package main

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/parquet-go/parquet-go"
	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/clustertest"
)

type exportedPoint struct {
	Name  string  `parquet:"name"`
	Time  int64   `parquet:"time"`
	Value float64 `parquet:"value"`
}

func TestFleetCommands(t *testing.T) {
	const streamCount, pointCount = 90, 100_000 // That needs two partitions.
	runner := commandRunner{clustertest.Start(t, localcluster.Config{NodeCount: 1}), t.TempDir()}
	connection := runner.cluster.ConnectClient(t.Context())
	for device := range streamCount {
		run := client.Run{Stream: series.Named(fmt.Sprintf("pmu%02d::V", device))}
		run.Stream.Tags = map[string]string{"bus": fmt.Sprint(device)}
		for index := range int64(pointCount) {
			run.Points.Times, run.Points.Values = append(run.Points.Times, exportStartTime+index), append(run.Points.Values, float64(device))
		}
		writeRuns(t, connection, run)
	}
	t.Run("Questions", func(t *testing.T) {
		first := []string{"--prefix=pmu", "--time-format=ns", fmt.Sprint("--start=", exportStartTime), fmt.Sprint("--end=", exportStartTime+1)}
		require.Contains(t, runner.runCommand(t, append([]string{"query", "aggregate"}, first...)...), ",90,0,44.5,44.5,89,89\n")
		require.Regexp(t, `pmu89::V.*\n.*pmu88::V.*\n$`, runner.runCommand(t, append([]string{"query", "events", "--above=87"}, first...)...))
		require.Contains(t, runner.runCommand(t, "query", "quality", "--prefix=pmu", "--rate=1", "--limit=1"), "\npmu00::V,stopped,1,")
	})
	t.Run("PartitionedExportResumes", func(t *testing.T) {
		arguments := []string{"export", "-o", "event/"}
		runner.runCommand(t, arguments...)
		paths, _ := filepath.Glob(filepath.Join(runner.directory, "event/points/*"))
		require.Len(t, paths, 2)
		kept, err := os.Stat(paths[0])
		require.NoError(t, err)
		require.NoError(t, os.Rename(paths[1], paths[1]+".partial-1"))
		runner.runCommand(t, arguments...)

		resumedPaths, _ := filepath.Glob(filepath.Join(runner.directory, "event/points/*"))
		require.Equal(t, paths, resumedPaths)
		resumed, err := os.Stat(paths[0])
		require.NoError(t, err)
		require.True(t, os.SameFile(kept, resumed))
		var rowCount int64
		for _, path := range paths {
			file, err := os.Open(path)
			require.NoError(t, err)
			defer file.Close()
			reader, points := parquet.NewGenericReader[exportedPoint](file), make([]exportedPoint, 1)
			rowCount += reader.NumRows()
			_, err = reader.Read(points)
			require.NoError(t, err)
			require.Equal(t, exportedPoint{fmt.Sprintf("pmu%02.0f::V", points[0].Value), exportStartTime, points[0].Value}, points[0])
		}
		require.EqualValues(t, streamCount*pointCount, rowCount)
		tags, err := parquet.ReadFile[struct {
			Name string `parquet:"name,optional"`
			Bus  string `parquet:"bus,optional"`
		}](filepath.Join(runner.directory, "event/streams.parquet"))
		require.NoError(t, err)
		require.Equal(t, "pmu07::V 7", tags[7].Name+" "+tags[7].Bus)
		_, err = runner.tryCommand(t, "export", "--prefix=pmu0", "-o", "event")
		require.ErrorContains(t, err, "has an export with other parameters")
	})
	t.Run("ExportDoesNotResumeFromAnotherSnapshot", func(t *testing.T) {
		arguments := []string{"export", "--prefix=pmu00", "--snapshot=report", "-o", "report/"}
		_, err := connection.CreateSnapshot(t.Context(), "report", series.SnapshotSelection{})
		require.NoError(t, err)
		for range 2 {
			runner.runCommand(t, arguments...)
			require.NoError(t, os.Remove(filepath.Join(runner.directory, "report/points/part-00000.parquet")))
		}
		require.NoError(t, connection.DeleteSnapshot(t.Context(), "report"))
		_, err = connection.CreateSnapshot(t.Context(), "report", series.SnapshotSelection{})
		require.NoError(t, err)
		_, err = runner.tryCommand(t, arguments...)
		require.ErrorContains(t, err, "its snapshot was deleted")
	})
}
