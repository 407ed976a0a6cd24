package query_test

import (
	"math"
	"math/cmplx"
	"net/http"
	"net/http/httptest"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/internal/pb"
	"github.com/phasordb/phasordb/series"
)

// writeRotatingAngle writes an angle in radians that has a point at each nanosecond, and wraps every 3,141 points.
func (f *fixture) writeRotatingAngle(pointCount int) (series.StreamID, []float64) {
	var points series.Points
	for index := range pointCount {
		points.Times = append(points.Times, int64(index))
		points.Values = append(points.Values, math.Remainder(0.002*float64(index), 2*math.Pi))
	}
	stream := series.Named("phase")
	stream.Tags = map[string]string{"unit": "Rads"}
	return f.write(stream, points), points.Values
}

func TestWindowsOfAnAngleHaveTheCircularMean(t *testing.T) {
	f := newFixture(t)
	id, angles := f.writeRotatingAngle(20_000)
	f.flush(t)
	interval := series.Interval{End: 17_290} // It cuts the window of the last wrap.
	for _, width := range []int{50, 2500} {
		circular, err := f.client.Windows(t.Context(), id, interval, time.Duration(width))
		require.NoError(t, err)
		arithmetic, err := f.client.WithArithmeticMeans().Windows(t.Context(), id, interval, time.Duration(width))
		require.NoError(t, err)
		for index, members := range slices.Collect(slices.Chunk(angles[:interval.End], width)) {
			var vectorSum complex128
			var sum float64
			for _, value := range members {
				vectorSum += cmplx.Rect(1, value)
				sum += value
			}
			require.InDelta(t, cmplx.Phase(vectorSum), circular[index].Mean, 1e-9, "width=%d index=%d", width, index)
			require.InDelta(t, sum/float64(len(members)), arithmetic[index].Mean, 1e-9, "width=%d index=%d", width, index)
		}
	}
}

func TestCircularMeanIsNaNAboveThePointLimit(t *testing.T) {
	f := newFixture(t)
	id, _ := f.writeRotatingAngle(300_000)
	f.flush(t)
	windows, err := f.client.WindowsMany(t.Context(), slices.Repeat([]series.StreamID{id}, 128), series.Interval{End: 1e9}, time.Second)
	require.NoError(t, err)
	require.True(t, math.IsNaN(windows[0][0].Mean))
}

func TestArithmeticMeansOfAnEarlierReleaseAreRefused(t *testing.T) {
	f := newFixture(t)
	id, _ := f.writeRotatingAngle(2000)
	f.setIntercept(func(response http.ResponseWriter, request *http.Request, next http.Handler) {
		recorder := httptest.NewRecorder()
		next.ServeHTTP(recorder, request)
		var message pb.QueryResponse
		assert.NoError(t, message.UnmarshalVT(recorder.Body.Bytes()))
		if windows := message.Pages[0].Windows; windows != nil {
			windows.SupportsCircularMeans = false
		}
		body, _ := message.MarshalVT()
		response.Header().Set("Content-Type", recorder.Header().Get("Content-Type"))
		_, _ = response.Write(body)
	})
	_, err := f.client.WithFlaggedSamples().Windows(t.Context(), id, series.Interval{End: 2000}, 1000)
	require.ErrorContains(t, err, "upgrade")
}
