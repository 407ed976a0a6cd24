package ingest

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRecentRateFollowsTheStartAndTheEndOfALoad(t *testing.T) {
	var meter rateMeter
	var actual []float64
	for second, pointCount := range []int64{0, 0, 0, 0, 300, 600, 900, 1200, 1200, 1200, 1200} {
		now := time.Unix(int64(second), 0)
		meter.addSample(now, pointCount)
		actual = append(actual, meter.getRate(now, pointCount))
	}
	require.Equal(t, []float64{0, 0, 0, 0, 100, 200, 300, 300, 200, 100, 0}, actual)
}

func TestRangeRate(t *testing.T) {
	var meter loadMeter
	advance := func(tickCount, pointCount int) float32 {
		for range tickCount {
			meter.pointCount += pointCount
			meter.advance()
		}
		return meter.getRate()
	}
	require.EqualValues(t, -1, advance(3, 0), "a new range")
	require.EqualValues(t, 0, advance(1, 0), "an idle range")
	require.EqualValues(t, -1, advance(2, 9000), "a backlog")
	require.EqualValues(t, 100, advance(2, 100), "the provisional rate")
	require.EqualValues(t, 100, advance(8, 100), "the first window")
	require.EqualValues(t, 100, advance(50, 9000), "a short backfill")
	require.EqualValues(t, 9000, advance(10, 9000), "a lasting rise")
	require.EqualValues(t, 8100, advance(1, 0), "the first tick without writes")
	require.EqualValues(t, 0, advance(9, 0), "the end of the writes")
	require.EqualValues(t, 500, advance(4, 500), "their restart")
}
