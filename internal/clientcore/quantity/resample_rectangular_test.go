package quantity

import (
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/expectedfailure"
)

func TestResamplingKeepsThePowerOfAReversingCurrent(t *testing.T) {
	computeCurrent := func(nanoseconds int64) float64 { return 100 * math.Sin(math.Pi*float64(nanoseconds)/2e9+0.3) }
	source := memorySource{batchRowCount: 500, values: map[series.StreamID]map[int64]float64{}, streams: map[series.StreamID]series.Stream{}}
	for nanoseconds := int64(0); nanoseconds < 60e9; nanoseconds += 20e6 {
		for name, value := range map[string]float64{"V.real": 1, "V.imaginary": 0, "I.real": computeCurrent(nanoseconds), "I.imaginary": 5} {
			id := series.IDFromName(name)
			if source.values[id] == nil {
				source.streams[id], source.values[id] = series.Stream{Name: name}, map[int64]float64{}
			}
			source.values[id][nanoseconds] = value
		}
	}
	reader := Reader{Source: source, Resampling: &Resampling{Rate: Rate{1, 1e9}}}
	power, err := Parse(t.Context(), source, `real_power("V", "I")`)
	require.NoError(t, err)
	require.NoError(t, reader.Resampling.PrepareQuantities(t.Context(), source, []*Quantity{power}))
	maxError, rowCount := 0.0, 0
	for points, err := range reader.ScanPoints(t.Context(), power, series.Interval{Start: 15e9, End: 45e9}) {
		require.NoError(t, err)
		for index, rowTime := range points.Times {
			maxError = max(maxError, math.Abs(points.Values[index]-computeCurrent(rowTime)))
			rowCount++
		}
	}
	require.Equal(t, 30, rowCount)
	if !(maxError <= 1) {
		err = fmt.Errorf("the power has an error of %.1f%% of its amplitude", maxError)
	}
	expectedfailure.RequireFailure(t, err, "the power has an error")
}
