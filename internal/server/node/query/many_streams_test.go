package query_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/series"
)

func TestSharedFirstRound(t *testing.T) {
	f := newFixture(t)
	var ids []series.StreamID
	var expected []series.Points
	for index := range pb.MaxBatchTargets + 100 {
		count := index % 4
		if index%1000 == 70 { // It needs further pages.
			count = 30_000
		}
		expected = append(expected, generatePoints(uint64(index), count, 10))
		ids = append(ids, f.write(series.Named(fmt.Sprint(index)), expected[index]))
	}
	f.flush(t)
	actual, err := f.client.RawMany(t.Context(), ids, series.AllTime)
	require.NoError(t, err)
	for index := range ids {
		checkPoints(t, actual[index], expected[index])
	}
}

func TestBatchedSearch(t *testing.T) {
	const pointCount, denseIndex = 150_000, 4
	f, interval := newFixture(t), series.Interval{Start: 3000, End: pointCount - 3000}
	times := generatePoints(0, pointCount, 1).Times
	var ids []series.StreamID
	var expected [][]series.Excursion
	for device := range 7 {
		values, statuses := slices.Repeat([]float64{1}, pointCount), make([]float64, pointCount)
		sagTimes := []int64{interval.Start - 1, interval.End}
		switch device {
		case 0: // It has sags only outside the interval.
		case denseIndex: // It exceeds the memory of the batch.
			for time := interval.Start + 1; time < interval.End-1; time += 2 {
				sagTimes = append(sagTimes, time)
			}
		default:
			sagTimes = append(sagTimes, 5000, 9000)
			statuses[9000] = float64(device % 2 * 0x8000)
		}
		var excursions []series.Excursion
		for _, time := range sagTimes {
			if values[time] = 0; time >= interval.Start && time < interval.End && statuses[time] == 0 {
				excursions = append(excursions, series.Excursion{First: time, Last: time, Count: 1})
			}
		}
		f.write(series.Named(fmt.Sprintf("pmu%d/status", device)), series.Points{Times: times, Values: statuses})
		ids = append(ids, f.write(series.Named(fmt.Sprintf("pmu%d/voltage", device)), series.Points{Times: times, Values: values}))
		expected = append(expected, excursions)
	}
	f.flush(t)
	actual, err := f.client.Excursions(t.Context(), ids, interval, series.Threshold{Value: 0.5, Below: true})
	require.NoError(t, err)
	for index := range ids {
		require.True(t, slices.Equal(expected[index], actual[index]), "stream %d has %d excursions, expected %d", index, len(actual[index]), len(expected[index]))
	}
}
