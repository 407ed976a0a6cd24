//go:build e2e

package operationstest

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/clustertest"
)

var channels = []series.Stream{series.Named("pmu/magnitude"), series.Named("pmu/angle"), series.Named("pmu/frequency")}

// makeFrames returns the points of each channel at the times [start, end). Only the last channel does not depend on offset.
func makeFrames(start, end int64, offset float64) []series.Points {
	columns := make([]series.Points, len(channels))
	for time := start; time < end; time++ {
		for index, value := range []float64{offset + float64(time), offset, 60} {
			columns[index].Times, columns[index].Values = append(columns[index].Times, time), append(columns[index].Values, value)
		}
	}
	return columns
}

func writeFrames(t *testing.T, connection *client.Client, run series.RunID, columns []series.Points) {
	writer := connection.NewWriter(client.WriterOptions{})
	defer writer.Close()
	set, err := writer.NewStreamSet(channels)
	require.NoError(t, err)
	for frame, time := range columns[0].Times {
		_, err := set.WriteRun(t.Context(), run, []int64{time}, []float64{columns[0].Values[frame], columns[1].Values[frame], columns[2].Values[frame]})
		require.NoError(t, err)
	}
	require.NoError(t, writer.Flush(t.Context()))
}

func TestRunsSurviveTakeoversPreferencesAndBackups(t *testing.T) {
	c := startCluster(t, localcluster.Config{NodeCount: 3, RangeCount: 8})
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	connection, ids := c.ConnectClient(ctx), []series.StreamID{channels[0].ID, channels[1].ID, channels[2].ID}
	first, second := series.MakeRunID(1, 1), series.MakeRunID(2, 2)
	written := map[series.RunID][]series.Points{first: makeFrames(0, 2000, 1), second: makeFrames(1000, 3000, 2)}
	overlap := series.Interval{Start: 1000, End: 2000}
	checkRuns := func(connection *client.Client, preferredOffset float64) {
		t.Helper()
		for run, expected := range written {
			actual, err := connection.WithRun(run).RawMany(ctx, ids, series.AllTime)
			require.NoError(t, err)
			require.Equal(t, expected, actual, "run %s", run)
		}
		actual, err := connection.RawMany(ctx, ids, overlap)
		require.NoError(t, err)
		require.Equal(t, makeFrames(overlap.Start, overlap.End, preferredOffset), actual)
		hasConflicts, err := connection.HasConflicts(ctx, ids, series.AllTime)
		require.NoError(t, err)
		require.Equal(t, []bool{true, true, false}, hasConflicts)
	}
	subscription, err := connection.Subscribe(ctx, client.SubscribeOptions{IDs: ids[1:2]})
	require.NoError(t, err)
	defer subscription.Close()

	writeFrames(t, connection, second, written[second])
	c.Apply(c.Kill, connection.OwnerOf(ids[0]).Node)
	writeFrames(t, connection, first, written[first])
	checkRuns(connection, 1)
	snapshot, err := connection.CreateSnapshot(ctx, "before", series.SnapshotSelection{})
	require.NoError(t, err)

	for _, preference := range []struct {
		run    series.RunID
		offset float64
	}{{second, 2}, {first, 1}, {second, 2}} {
		pointCount, err := connection.PreferRun(ctx, ids, series.AllTime, preference.run)
		require.NoError(t, err)
		require.EqualValues(t, 1000*len(ids), pointCount)
		checkRuns(connection, preference.offset)
	}
	c.Apply(c.Kill, connection.OwnerOf(ids[1]).Node)
	checkRuns(connection, 2)
	checkRuns(connection.WithSnapshot(snapshot), 1)

	writeFrames(t, connection, first, makeFrames(overlap.Start, overlap.End, 1)) // A repetition loses to the preference.
	writeFrames(t, connection, series.RunID{}, makeFrames(-1, 0, 9))
	received := map[int64]float64{}
	for received[-1] == 0 || len(received) < 3001 {
		batch, err := subscription.Next(ctx)
		require.NoError(t, err)
		for _, change := range batch.Changes {
			for frame, time := range change.Times {
				received[time] = change.Values[frame]
			}
		}
	}
	require.Equal(t, []float64{1, 2, 2}, []float64{received[999], received[1000], received[1999]})

	destination := localcluster.FileURL(t.TempDir())
	_, err = connection.BackUpData(ctx, destination)
	require.NoError(t, err)
	opened := clustertest.Start(t, localcluster.Config{NodeCount: 1, ObjectStoreURL: destination, OpensBackup: true}).ConnectClient(ctx)
	checkRuns(opened, 2)
	verification, err := opened.Verify(ctx, client.VerifyOptions{})
	require.NoError(t, err)
	require.Empty(t, verification.Damages)
}
