//go:build e2e

package httpapi

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/client"
	"github.com/phasordb/phasordb/internal/dev/localcluster"
	"github.com/phasordb/phasordb/series"
)

// One large stream is overwritten after the snapshot, while others receive as many new points.
func TestListedSnapshotSizeIsExact(t *testing.T) {
	const appendedCount, streamStride = int64(140_000), 80
	const streamCount, listLength = 2000, 26
	s, ctx := startTestServer(t, localcluster.Config{NodeCount: 1, RangeCount: 16}), t.Context()
	writer := s.client.NewWriter(client.WriterOptions{})
	defer writer.Close()
	var snapshots []series.Snapshot
	for version := range 2 {
		runs := make([]client.Run, streamCount)
		for index := range runs {
			runs[index] = client.Run{Stream: series.Named(fmt.Sprint(index)), Points: series.Points{Times: []int64{0}, Values: []float64{float64(version)}}}
		}
		for index := 1; index < streamCount && version == 1; index += streamStride {
			small := &runs[index].Points
			for time := range appendedCount {
				small.Times, small.Values = append(small.Times, time+1), append(small.Values, 1)
			}
		}
		large := &runs[0].Points
		for index := int64(1); index < 200_000; index++ {
			large.Times, large.Values = append(large.Times, index), append(large.Values, math.Sin(float64(index+int64(version))))
		}
		_, err := writer.Write(ctx, runs...)
		require.NoError(t, err)
		require.NoError(t, writer.Flush(ctx))
		name := fmt.Sprint("version-", version)
		_, err = s.client.CreateSnapshot(ctx, name, series.SnapshotSelection{})
		require.NoError(t, err)
		snapshot, err := s.client.GetSnapshot(ctx, name)
		require.NoError(t, err)
		snapshots = append(snapshots, snapshot)
	}
	expected, err := s.client.MeasureSnapshot(ctx, snapshots[0])
	require.NoError(t, err)
	listed, err := s.client.MeasureSnapshots(ctx, slices.Repeat(snapshots[:1], listLength))
	require.NoError(t, err)
	require.Equal(t, expected, listed[0].Cost)
}
