package quantity

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/phasordb/phasordb/series"
	"github.com/phasordb/phasordb/test/expectedfailure"
)

func TestGapsOfSomeStreamsDoNotLimitAResampledJoin(t *testing.T) {
	source, random := newEmptySource(50), rand.New(rand.NewPCG(1, 2))
	for name, hasFrame := range map[string]func(frame int) bool{
		"steady": func(int) bool { return true }, "stops": func(frame int) bool { return frame < 120 }, "slow": func(frame int) bool { return frame%480 == 0 },
		"pauses": func(frame int) bool { return frame%1300 < 120 }, "returns": func(frame int) bool { return frame < 50 || frame > 2000 },
	} {
		values := map[int64]float64{}
		for frame := range 25 * 120 {
			if hasFrame(frame) {
				values[roundFrameTime(frame, 120, 1)] = float64(frame*frame%97 + len(name))
			}
		}
		source.addStream(name, nil, values)
	}
	statuses := map[int64]float64{}
	for range 50 {
		statuses[roundFrameTime(random.IntN(25*120), 120, 1)] = 0x8000
	}
	source.addStream("status", nil, statuses)
	parseQuantities := func(texts ...string) (quantities []*Quantity) {
		for _, text := range texts {
			quantities = append(quantities, parseQuantity(t, source, text))
		}
		return quantities
	}
	quantities := parseQuantities(`"steady"`, `"stops"`, `"slow"`, `"pauses"`, `"returns"`, `"steady" - "pauses"`)
	for _, resampling := range []Resampling{{}, {Method: MethodLowPass}, {Method: MethodPrevious, MaxGap: time.Minute}} {
		for _, tolerance := range []time.Duration{0, time.Millisecond} {
			resampling.Rate, resampling.maxPendingCount = Rate{60, 1e9}, 0
			reader, interval := Reader{Source: source, StatusMask: series.BadStatusMask, Tolerance: tolerance, Resampling: &resampling}, series.Interval{End: 22e9}
			expected := collectColumns(t, reader, interval, quantities...)
			resampling.maxPendingCount = 200
			require.Equal(t, expected, collectColumns(t, reader, interval, quantities...), "method=%d tolerance=%v", resampling.Method, tolerance)
		}
	}
	resampling := Resampling{Rate: Rate{60, 1e9}}
	reader, texts := Reader{Source: source, Resampling: &resampling}, []string{`"steady"`, `unwrap(deg("stops" * 7))`, `unwrap(deg("pauses" * 7))`, `unwrap(deg("slow" * 7))`}
	expected := collectColumns(t, reader, series.AllTime, parseQuantities(texts...)...)
	resampling.maxPendingCount = 200
	require.Equal(t, expected, collectColumns(t, reader, series.AllTime, parseQuantities(texts...)...))

	t.Run("KnownIssueUnwrapWithATolerance", func(t *testing.T) {
		var lastError error
		reader.Tolerance = time.Millisecond
		for _, err := range reader.ScanRows(t.Context(), parseQuantities(texts...), series.AllTime) {
			lastError = err
		}
		expectedfailure.RequireFailure(t, lastError, "which has unwrap()")
		require.True(t, series.HasCode(lastError, series.CodeTooLarge), "err=%v", lastError)
	})
}
