package query_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/series"
)

func TestExtentCoversFlushedAndBufferedPointsOfAllStreams(t *testing.T) {
	f, absent := newFixture(t), series.IDFromName("absent")
	flushed := f.write(series.Named("flushed"), series.Points{Times: []int64{-5, 20}, Values: []float64{1, 2}})
	f.flush(t)
	buffered := f.write(series.Named("buffered"), series.Points{Times: []int64{10, 30}, Values: []float64{3, 4}})

	actual, hasPoints, err := f.client.Extent(t.Context(), []series.StreamID{buffered, absent, flushed})
	require.NoError(t, err)
	require.True(t, hasPoints)
	require.Equal(t, series.Interval{Start: -5, End: 31}, actual)

	_, hasPoints, err = f.client.Extent(t.Context(), []series.StreamID{absent})
	require.NoError(t, err)
	require.False(t, hasPoints)
}
