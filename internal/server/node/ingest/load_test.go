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
